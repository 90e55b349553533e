// Decides whether one mini-cube answers a query.
#pragma once

#include <cstdint>
#include <optional>

#include "proto/cuboid.pb.h"
#include "proto/state.pb.h"

namespace shellcube::cube {

struct CubeRoute {
  std::uint32_t fragment = 0;  // The ShardKey.id of the SHARD_KIND_CUBE shard to ask.
  std::uint32_t group = 0;     // Into Layout.groups. Pass it to Answer.
};

// Gives nothing if no group covers the cuboid, if its fragment has no files, or if scanning the
// slices would cost less. Requires: `cuboid` came from query::Lower.
std::optional<CubeRoute> Route(const pb::Table& table, const pb::Cuboid& cuboid);

}  // namespace shellcube::cube
