// Decides which nodes should hold a shard while some of its homes can't. No I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "controller/liveness.h"
#include "proto/state.pb.h"

namespace shellcube::controller {

bool Serves(std::uint32_t node, const pb::File& file, const Liveness& liveness);
bool ServesAll(std::uint32_t node, const pb::Shard& shard, const Liveness& liveness);

// It shares the stand-ins' work evenly between the nodes. Asked about a state's shards in their
// order, it gives the same answers however much has been copied.
// Requires: `state` and `liveness` outlive it. Thread-safety: one owner at a time.
class Targets {
 public:
  using Nodes = std::vector<std::uint32_t>;

  Targets(const pb::State& state, const Liveness& liveness);

  // The live nodes that should hold the whole shard. A home that is full, slow or lost has a
  // stand-in. One that has been silent only briefly has none, unless the shard has a last copy.
  Nodes Of(const pb::Shard& shard);

 private:
  [[nodiscard]] bool IsAway(std::uint32_t node) const;
  [[nodiscard]] bool IsApart(std::uint32_t node, const Nodes& others) const;
  std::optional<std::uint32_t> StandIn(const pb::Shard& shard, std::uint32_t home,
                                       const Nodes& others);
  std::optional<std::uint32_t> Enlist(std::uint32_t home, const Nodes& others, std::uint64_t way);

  const pb::State& state_;
  const Liveness& liveness_;
  absl::flat_hash_map<std::uint32_t, const pb::Node*> nodes_;
  absl::flat_hash_map<std::uint32_t, int> places_;  // In the ring.
  int ways_ = 1;  // Among so many stand-ins are the shards of one set of homes scattered.
  absl::flat_hash_map<std::uint32_t, int> burdens_;  // What each must send and receive.
  absl::flat_hash_map<std::tuple<std::uint32_t, Nodes, std::uint64_t>, std::optional<std::uint32_t>>
      enlisted_;
};

}  // namespace shellcube::controller
