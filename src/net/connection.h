// One TLS connection, which carries any number of requests in one direction, and the thread that
// serves it. Only src/net includes this.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <array>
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

#include "net/directory.h"
#include "net/frames.h"
#include "net/rpc.h"
#include "net/tls.h"
#include "net/turns.h"

namespace shellcube::net {

using Clock = std::chrono::steady_clock;

struct Method {
  std::vector<Role> allowed;
  RawHandler handler;
};
using Methods = absl::flat_hash_map<std::string, Method>;

// A network thread.
struct Loop {
  Loop(std::shared_ptr<InboxRoom> room, std::shared_ptr<Directory> nodes)
      : inbox_room(std::move(room)), directory(std::move(nodes)) {}

  // The calling thread's, or null.
  static Loop*& Current() {
    thread_local Loop* current = nullptr;
    return current;
  }

  // From any thread. Once the loop is stopped, returns false and leaves `task` as it was.
  template <class Task>
  bool Post(Task&& task) {
    const std::scoped_lock lock(mutex);
    if (!stopped) asio::post(io, std::forward<Task>(task));
    return !stopped;
  }

  // From any thread. Null if there is no connection to that server.
  std::shared_ptr<Connection> FindClient(const Peer& server);

  const std::shared_ptr<InboxRoom> inbox_room;  // The same for all of a network's loops.
  const std::shared_ptr<Directory> directory;   // Likewise.
  // Of clients. By default, a merge tree's connections outlast a quiet night.
  std::atomic<Clock::duration> idle_timeout{std::chrono::days(1)};
  asio::io_context io{1};
  asio::executor_work_guard<asio::io_context::executor_type> work = asio::make_work_guard(io);

  // For its own thread.
  absl::flat_hash_set<std::shared_ptr<Connection>> connections;
  Turns handshakes{io};
  std::string long_read;  // Its connections use this in turn, so that an idle one holds little.

  std::mutex mutex;  // Guards the rest.
  absl::flat_hash_map<Peer, std::shared_ptr<Connection>> clients;
  bool stopped = false;
};

// The loop does the reading, the waiting, and the writing of long messages. Short ones may be sent
// by the thread that has them. Thread-safety: the loop's thread only, except where stated.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  struct Pending {
    Clock::time_point deadline;
    RawCallback done;
  };

  Connection(std::shared_ptr<Loop> loop, asio::ip::tcp::socket socket, SSL_CTX& context,
             std::optional<Peer> server, std::optional<std::uint32_t> server_id);

  void Serve(const Methods& methods);
  void Answer(Outgoing reply);  // From any thread.

  void Connect();
  // Requires: it is among its loop's clients.
  void Request(Outgoing request, Pending pending);
  // From any thread. Takes the arguments, unless it gives false because only the loop can.
  [[nodiscard]] bool TryRequest(Outgoing& request, Pending& pending);
  void Abandon(std::uint64_t id, const Error& why);

  void Close(const Error& why);
  [[nodiscard]] Clock::time_point last_heard() const { return last_heard_; }  // From any thread.

 private:
  using Lock = std::unique_lock<std::mutex>;
  using Arrivals = absl::InlinedVector<Incoming, 4>;

  void Enlist();
  void Begin();
  void Read();
  void OnRead(std::size_t bytes);
  [[nodiscard]] std::string_view WithWhatFollows(std::string_view first);
  Status Receive(std::string_view ciphertext);
  Status Decrypt(std::string_view ciphertext, Arrivals& arrived);
  void OnRequest(Incoming request);
  void OnCancel(std::uint64_t id);
  void OnReply(Incoming reply);
  void OnTimer();
  [[nodiscard]] Error Unreachable(std::string_view why, std::string remedy = {}) const;

  // These need the lock.
  void Enqueue(Outgoing message, Lock lock);
  void FlushAt(Clock::time_point time);
  void WakeBy(Clock::time_point time);

  // For the one thread that has set `flushing_`, until Seal finds nothing to send.
  void Flush();
  [[nodiscard]] bool Seal();
  void WriteRest();

  const std::shared_ptr<Loop> loop_;
  const std::optional<Peer> server_;  // Set in a client.
  const std::string address_;         // At which a client seeks it.
  bool has_begun_handshake_ = false;
  bool has_shaken_hands_ = false;
  const Methods* methods_ = nullptr;  // Set in a server.
  const Clock::time_point created_ = Clock::now();
  asio::steady_timer timer_;
  std::atomic<Clock::time_point> last_heard_ = Clock::time_point::min();
  std::array<char, 4096> received_{};  // Enough for most requests, and for a handshake's step.
  Inbox inbox_;
  std::string sending_;  // Goes with `flushing_`.

  std::mutex closing_;  // Keeps the socket open while another thread sends.
  asio::ip::tcp::socket socket_;

  // Guards the rest. Only the loop changes the first three, so it reads them freely.
  std::mutex mutex_;
  bool closed_ = false;
  std::optional<Role> role_;  // The peer's, once it may be sent messages.
  Clock::time_point wake_at_ = Clock::time_point::max();
  TlsSession tls_;
  Outbox outbox_;
  bool flushing_ = false;
  Clock::time_point last_flush_;
  asio::steady_timer linger_timer_;
  Clock::time_point flush_at_ = Clock::time_point::max();  // When that timer expires.
  absl::flat_hash_map<std::uint64_t, Pending> pending_;
  Clock::time_point last_request_ = created_;
  absl::flat_hash_map<std::uint64_t, std::weak_ptr<Call>> calls_;
};

}  // namespace shellcube::net
