// One TLS connection, which carries any number of requests in one direction, and the thread that
// serves it. Only src/net includes this.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <chrono>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "net/frames.h"
#include "net/rpc.h"
#include "net/tls.h"

namespace shellcube::net {

using Clock = std::chrono::steady_clock;

struct Method {
  std::vector<Role> allowed;
  RawHandler handler;
};
using Methods = absl::flat_hash_map<std::string, Method>;

// Splits host:port, where an IPv6 host is in brackets.
std::pair<std::string, std::string> SplitAddress(const std::string& address);

// Everything but Post is for the loop's own thread.
struct Loop {
  // Once the loop is stopped, returns false and leaves `task` as it was.
  template <class Task>
  bool Post(Task&& task) {
    const std::scoped_lock lock(mutex);
    if (!stopped) asio::post(io, std::forward<Task>(task));
    return !stopped;
  }

  asio::io_context io{1};
  asio::executor_work_guard<asio::io_context::executor_type> work = asio::make_work_guard(io);
  absl::flat_hash_map<std::pair<std::string, Role>, std::shared_ptr<Connection>> clients;
  absl::flat_hash_set<std::shared_ptr<Connection>> connections;
  absl::flat_hash_map<std::uint64_t, std::unique_ptr<asio::steady_timer>> timers;
  std::string plaintext;  // Scratch.

  std::mutex mutex;
  bool stopped = false;
};

// Thread-safety: the loop's thread only.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(std::shared_ptr<Loop> loop, asio::ip::tcp::socket socket, SSL_CTX& context,
             std::optional<Peer> server);

  void Serve(const Methods& methods);
  void Answer(Outgoing reply);

  void Connect();
  void Request(Outgoing request, Clock::time_point deadline, RawCallback done);
  void Abandon(std::uint64_t id, const Error& why);

  void Close(const Error& why);
  [[nodiscard]] Loop& loop() const { return *loop_; }

 private:
  struct Pending {
    Clock::time_point deadline;
    RawCallback done;
  };

  void Begin();
  void Read();
  Status Receive(std::string_view ciphertext);
  void OnRequest(Incoming request);
  void OnReply(Incoming reply);
  void Enqueue(Outgoing message);
  void Flush();
  void WakeBy(Clock::time_point time);
  void OnTimer();
  [[nodiscard]] Error Unreachable(std::string_view why, std::string remedy = {}) const;

  const std::shared_ptr<Loop> loop_;
  asio::ip::tcp::socket socket_;
  asio::steady_timer timer_;
  Clock::time_point wake_at_ = Clock::time_point::max();
  TlsSession tls_;
  Outbox outbox_;
  Inbox inbox_;
  std::string received_;
  std::string sending_;
  bool flushing_ = false;  // A flush is posted, or a write is under way.
  bool closed_ = false;
  const Clock::time_point created_ = Clock::now();

  const std::optional<Peer> server_;  // Set in a client.
  absl::flat_hash_map<std::uint64_t, Pending> pending_;
  Clock::time_point last_request_ = created_;

  const Methods* methods_ = nullptr;  // Set in a server.
  absl::flat_hash_map<std::uint64_t, std::weak_ptr<Call>> calls_;
};

}  // namespace shellcube::net
