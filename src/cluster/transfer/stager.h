// One feed: chunks of facts or of cubes, on their way to the nodes that will build from them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "base/error.h"
#include "base/random_id.h"
#include "cluster/erasure/marks.h"
#include "cluster/transfer/dropped_builders.h"
#include "cluster/transfer/peers.h"
#include "proto/build.pb.h"

namespace shellcube::cluster {

using Targets = google::protobuf::RepeatedPtrField<pb::BuildTarget>;

// Its key and homes, with no file.
inline pb::Shard ShardFor(const pb::BuildTarget& target) {
  pb::Shard shard;
  *shard.mutable_key() = target.key();
  *shard.mutable_homes() = target.homes();
  return shard;
}

inline bool DropsRows(const pb::BuildRequest& request) { return !IsEmpty(request.drop()); }

// The room that a chunk takes in a request's attachment.
constexpr std::uint64_t PaddedSize(std::uint64_t bytes) { return (bytes + 7) / 8 * 8; }

// Batches chunks by node. It gives up on a builder that fails, and itself fails only once some
// target has no builder left. Thread-safety: any number of threads may Add at once.
class Stager {
 public:
  struct Chunk {
    std::size_t target = 0;
    std::uint64_t number = 0;
    std::uint64_t rows = 0;
    std::string_view bytes;
  };

  // With no `drop`, it decides for itself. Only one that repeats an earlier one's chunks is given
  // a `feed`. Requires: `peers` and `targets` outlive it.
  Stager(Peers& peers, std::uint64_t change, const Targets& targets, DropBuilder drop = {},
         std::uint64_t feed = RandomId());
  // For lists of cells, to the plan's cubes and its pool. Requires: as above, for `plan`.
  Stager(Peers& peers, const pb::BuildPlan& plan);
  Stager(const Stager&) = delete;
  Stager& operator=(const Stager&) = delete;
  ~Stager();

  // Gives it a number, and counts it in the receipt. Requires: rows > 0.
  Chunk Enter(std::size_t target, std::uint64_t rows, std::string_view bytes);
  // Waits while too much is in flight. Requires: they are among its target's builders.
  Status SendTo(std::span<const std::uint32_t> builders, const Chunk& chunk);
  // Both, for all the target's builders.
  Status Add(std::size_t target, std::uint64_t rows, std::string_view bytes);

  // From now on only so many of the target's first builders count as left.
  Status Narrow(std::size_t target, int builders);

  // Whatever waits, now or later, fails with code::kCancelled.
  void Abandon();

  // Requires: every other call has returned.
  Result<pb::FeedReceipt> Finish();

 private:
  class Impl;
  std::shared_ptr<Impl> impl_;
};

}  // namespace shellcube::cluster
