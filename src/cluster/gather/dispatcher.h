// Gathers partial answers from nodes: it carries out what Gather and NodeTracker decide.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "cluster/broadcast/broadcast.h"
#include "cluster/broadcast/trees.h"
#include "cluster/gather/routes.h"
#include "net/rpc.h"
#include "query/merge/partial.h"

namespace shellcube::cluster {

// The error of passing a request's `most_merge_bytes`. It never reaches a user.
inline constexpr std::string_view kTooLargeToMerge = "53201";

struct Errand {
  std::shared_ptr<const Routes> routes;
  pb::ScanRequest request;  // What all the requests have in common.
  Payload cuboid;
  // The nodes that pass on a long request, if more than the routes'. With the same ones for each of
  // a statement's errands, the same two fetch it from here.
  std::shared_ptr<const Routes> relays;
  Duration patience{};
  // A node gathers it for a gateway's statement, and passes on only that gateway's silent nodes.
  bool is_relayed = false;
  bool is_branch = false;  // If other errands have the memory, another merger should take it.
  std::optional<std::uint64_t> enough_rows;  // Ends the errand early, for ungrouped rows.
  std::function<std::string(std::uint32_t part)> describe;  // For the error when it is stuck.
  std::function<void(NodeId)> on_unprepared;                // Must not block.
};

// Covers each part exactly once, unless it has enough rows.
struct Gathered {
  std::vector<Bytes> partials;
  std::uint64_t bytes = 0;  // Of those.
  pb::WorkStats work;
  std::vector<pb::Stay>
      last_stays;             // Of the last reply, of the last that it waited for, and so on.
  bool is_cut_short = false;  // It had enough rows before every part had answered.

  [[nodiscard]] Result<query::Partial> Merge(const pb::Cuboid& cuboid, std::size_t threads) const;
};

void AddWork(pb::WorkStats& total, const pb::WorkStats& part);

std::uint64_t DecodedBytes(const query::Partial& partial);
// The attachment of a reply with that partial, whose sizes it puts in `reply`.
Bytes EncodeForReply(const query::Partial& partial, pb::ScanReply& reply);

// Thread-safety: all methods, from any thread.
class Dispatcher {
 public:
  // An errand fails with code::kOutOfMemory when merging what it has gathered would take more than
  // the budget, and with kCrowded when the process has no room for it now. Its `most_merge_bytes`
  // is held to half of the budget. Requires: `network` stops before this goes, and `broadcast`
  // outlives it.
  Dispatcher(net::Network& network, Broadcast& broadcast, std::uint64_t memory_budget_bytes);

  // Calls `done` once, on any thread, and it must not block. code::kUnavailable means that a part
  // was unreachable for longer than the patience. The returned function cancels. If the
  // thread is inside a Work, the requests are its owner's, and are at least as old as it.
  std::function<void()> Start(Errand errand, std::function<void(Result<Gathered>)> done);

  [[nodiscard]] std::vector<NodeId> SilentNodes() const;
  // These two are as in NodeTracker.
  [[nodiscard]] std::vector<NodeId> SlowNodes() const;
  [[nodiscard]] std::vector<NodeId> Rumours() const;
  [[nodiscard]] std::size_t ParcelsInFlight(NodeId node) const;
  // Errands that have taken many times as long as is typical. Nodes fit them in around the others.
  [[nodiscard]] std::size_t long_errands() const { return long_errands_; }
  [[nodiscard]] Duration typical_latency() const;  // Of a request to a node.

 private:
  struct Run;
  struct Times {
    Time asked;  // When its statement began.
    Time due;
  };
  using RunPtr = std::shared_ptr<Run>;
  using Lock = std::unique_lock<std::mutex>;

  void Advance(const RunPtr& run, Lock lock);
  void Send(const RunPtr& run, const Gather::Send& send, const pb::ScanRequest& request);
  void OnReply(const RunPtr& run, std::uint32_t attempt, NodeId node,
               Result<net::Reply<pb::ScanReply>> reply);
  void Accept(Run& run, std::uint32_t attempt, NodeId node, net::Reply<pb::ScanReply> reply) const;
  void HearRumours(const Routes& routes, const google::protobuf::RepeatedField<std::uint32_t>& ids);
  [[nodiscard]] pb::ScanRequest NewsOf(const pb::Branch& branch, Time now) const;
  [[nodiscard]] std::shared_ptr<const Routes> WithStuckMergersLast(Routes routes) const;
  [[nodiscard]] ChunkTrees TreesOf(const Errand& errand) const;
  void TickSoon();
  void Tick(Time due);
  void NoteSilentNodes();

  net::Network& network_;
  Broadcast& broadcast_;
  const std::uint64_t memory_budget_bytes_;
  const std::uint64_t most_merge_bytes_;  // Of decoded replies, whose merge takes half the budget.
  std::atomic<std::size_t> long_errands_ = 0;  // As of the last tick.

  mutable std::mutex mutex_;
  NodeTracker tracker_;
  absl::flat_hash_set<NodeId> silent_;  // As of the last tick.
  absl::flat_hash_map<NodeId, std::string> addresses_;
  absl::flat_hash_map<NodeId, Time> last_stuck_;
  std::uint64_t changes_seen_ = 0;
  absl::flat_hash_map<RunPtr, Times> runs_;
  std::uint64_t seed_;
  bool ticking_ = false;
};

}  // namespace shellcube::cluster
