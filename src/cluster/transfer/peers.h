// Requests to nodes that may rightly take minutes, and yet must fail in seconds if a node stops.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "base/error.h"
#include "net/rpc.h"
#include "proto/node.pb.h"
#include "proto/state.pb.h"

namespace shellcube::cluster {

using Nodes = google::protobuf::RepeatedPtrField<pb::Node>;

// Among this many nodes, one is likely enough to fail during a build to name reserve builders.
inline constexpr int kManyNodes = 32;

// While a request is open its node is probed, and a silent node fails all its requests with
// code::kUnavailable. One that turns slow fails those that stage or build. Errors name the node.
// Thread-safety: any thread.
class Peers {
 public:
  Peers(net::Network& network, Nodes nodes);
  Peers(const Peers&) = delete;
  Peers& operator=(const Peers&) = delete;
  ~Peers();

  // As Network::Send.
  template <class Response>
  std::function<void()> Send(std::uint32_t node, const google::protobuf::Message& request,
                             Bytes attachment, std::chrono::milliseconds timeout,
                             std::function<void(Result<net::Reply<Response>>)> done) {
    const auto watch = WatchOf(node);
    if (!watch) {
      done(std::unexpected(Unknown(node)));
      return [] {};
    }
    const std::uint64_t ticket = Open(watch, IsPartOfBuild(request));
    auto cancel = network_.Send<Response>(
        net::NodeAt(Find(node)->address(), node), request, std::move(attachment), timeout,
        [watch, ticket, done = std::move(done)](Result<net::Reply<Response>> reply) {
          Close(*watch, ticket, reply ? nullptr : &reply.error());
          done(std::move(reply));
        });
    Attach(*watch, ticket, cancel);
    return cancel;
  }

  // The nodes to build on: those that answer a probe now and have a working disk. As far as three
  // are left, it omits any that can't reach the others, and any whose disks are all full. It marks
  // `is_slow` those that the controller has found so, and doesn't wait for the last few: they are
  // listed, and marked too.
  Nodes Answering();

  // Whether it was given as slow.
  [[nodiscard]] bool IsSlow(std::uint32_t node) const;

  // Whether its last request failed for want of an answer.
  [[nodiscard]] bool Suspect(std::uint32_t node) const;

  // Whether it has been given up as slow, or as silent to another node too.
  [[nodiscard]] bool IsHopeless(std::uint32_t node) const;

  // Whether it was last given up for being slow.
  [[nodiscard]] bool WasOnlySlow(std::uint32_t node) const;
  // From now on it is waited for, however slow.
  void BearWith(std::uint32_t node);

  [[nodiscard]] const pb::Node* Find(std::uint32_t node) const;
  [[nodiscard]] const Nodes& nodes() const { return nodes_; }

 private:
  // Short work can't wait seconds for the controller's verdict, so it goes by a node's own. Among
  // many nodes a second builder races instead, and all must agree on whom they give up.
  struct Haste {
    [[nodiscard]] std::chrono::milliseconds Patience() const;
    [[nodiscard]] bool FindsSlow(const pb::NodeStatus& status) const;

    bool has_few_nodes = false;
    std::chrono::steady_clock::time_point began = std::chrono::steady_clock::now();
  };
  struct Watch;
  std::set<std::uint32_t> CutOffAmong(const std::vector<std::uint32_t>& nodes);
  std::shared_ptr<Watch> WatchOf(std::uint32_t node);
  static Error Unknown(std::uint32_t node);
  static bool IsPartOfBuild(const google::protobuf::Message& request);
  static std::uint64_t Open(const std::shared_ptr<Watch>& watch, bool needs_speed);
  static void Attach(Watch& watch, std::uint64_t ticket, std::function<void()> cancel);
  static void Close(Watch& watch, std::uint64_t ticket, Error* error);

  net::Network& network_;
  const Nodes nodes_;
  const std::chrono::milliseconds silence_;
  const Haste haste_;
  absl::flat_hash_map<std::uint32_t, const pb::Node*> by_id_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<std::uint32_t, std::shared_ptr<Watch>> watches_;
};

// Requests whose replies one thread takes as they come. Those still open at the end are cancelled.
template <class Response>
class Replies {
 public:
  struct Arrival {
    std::uint32_t node = 0;
    std::size_t index = 0;  // Counts the calls of Send, from 0.
    Result<net::Reply<Response>> reply;
  };

  explicit Replies(Peers& peers) : peers_(peers) {}
  Replies(const Replies&) = delete;
  Replies& operator=(const Replies&) = delete;
  ~Replies() {
    for (const auto& [index, cancel] : open_) cancel();
  }

  void Send(std::uint32_t node, const google::protobuf::Message& request, Bytes attachment,
            std::chrono::milliseconds timeout) {
    const std::size_t index = sent_++;
    open_[index] =
        peers_.Send<Response>(node, request, std::move(attachment), timeout,
                              [inbox = inbox_, node, index](Result<net::Reply<Response>> reply) {
                                const std::scoped_lock lock(inbox->mutex);
                                inbox->arrivals.push_back({node, index, std::move(reply)});
                                inbox->arrived.notify_one();
                              });
  }

  // Its reply still arrives, as code::kCancelled unless it was on its way.
  void Cancel(std::size_t index) {
    if (const auto found = open_.find(index); found != open_.end()) found->second();
  }

  [[nodiscard]] std::size_t open() const { return open_.size(); }

  // Nothing, if no request is open or no reply comes within `patience`.
  std::optional<Arrival> Next(std::chrono::milliseconds patience = std::chrono::days(365)) {
    std::unique_lock lock(inbox_->mutex);
    const auto any = [this] { return !inbox_->arrivals.empty(); };
    if (open_.empty() || !inbox_->arrived.wait_for(lock, patience, any)) return std::nullopt;
    Arrival arrival = std::move(inbox_->arrivals.front());
    inbox_->arrivals.pop_front();
    open_.erase(arrival.index);
    return arrival;
  }

 private:
  struct Inbox {
    std::mutex mutex;
    std::condition_variable arrived;
    std::deque<Arrival> arrivals;
  };

  Peers& peers_;
  std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  absl::flat_hash_map<std::size_t, std::function<void()>> open_;
  std::size_t sent_ = 0;
};

}  // namespace shellcube::cluster
