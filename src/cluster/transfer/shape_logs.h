// Reaches the gateways' logs of queries, from which cuboids are chosen: see
// docs/internals/cubes.md.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "cluster/runtime/config.h"
#include "net/rpc.h"
#include "proto/backup.pb.h"
#include "proto/shapes.pb.h"

namespace shellcube::cluster {

struct CollectedShapes {
  pb::Shapes shapes;
  std::vector<std::string> silent_gateways;
};

// The logs of all the gateways that answer, merged.
CollectedShapes CollectShapes(const Config& config, net::Network& network, TableId table);

// A log only steers choices, so these two do without whichever gateways are silent.

// Adds the commonest forms of each of the backup's tables.
void BackUpShapes(const Config& config, net::Network& network, pb::Backup& backup);
// Gives them to one gateway, under the ids that the tables were restored with.
void RestoreShapes(const Config& config, net::Network& network, const pb::Backup& backup,
                   const std::function<TableId(std::uint32_t saved)>& new_id);

}  // namespace shellcube::cluster
