// One feed: chunks of facts or of cubes, on their way to the nodes that will build from them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>

#include "base/error.h"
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
  // With no `drop`, it decides for itself. Requires: `peers` and `targets` outlive it.
  Stager(Peers& peers, std::uint64_t change, const Targets& targets, DropBuilder drop = {});
  Stager(const Stager&) = delete;
  Stager& operator=(const Stager&) = delete;
  ~Stager();

  // Waits while too much is in flight. Requires: rows > 0.
  Status Add(std::size_t target, std::uint64_t rows, std::string_view bytes);

  // Requires: every Add has returned.
  Result<pb::FeedReceipt> Finish();

 private:
  class Impl;
  std::shared_ptr<Impl> impl_;
};

}  // namespace shellcube::cluster
