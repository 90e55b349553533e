// Gives a table the cuboids that its queries have asked for: see docs/cubes.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "cluster/catalog/change.h"
#include "cluster/runtime/config.h"
#include "proto/shapes.pb.h"

namespace shellcube::cluster {

struct CollectedShapes {
  pb::Shapes shapes;
  std::vector<std::string> silent_gateways;
};

// The logs of all the gateways that answer, merged.
CollectedShapes CollectShapes(const Config& config, net::Network& network, TableId table);

enum class Urgency : std::uint8_t {
  kNow,  // Whatever the budgets allow, in one change.
  // Only what would have paid for itself already, and only if that saves a telling share of the
  // scans. It works in several short changes, so that a load waits for no more than one.
  kBackground,
};

struct Optimized {
  std::size_t added = 0;
  std::size_t dropped = 0;
  pb::Layout layout;
  double saved = 0;  // The share of the log's scanning that cubes are now expected to spare.
};

// Each change commits a new layout of the same epoch. It does nothing to a table that is empty, or
// that has a pending erasure. Requires: `options` has a table and TABLE_LOCK_APPEND.
Result<Optimized> Optimize(Cluster& cluster, const ChangeOptions& options, const pb::Shapes& shapes,
                           Urgency urgency);

}  // namespace shellcube::cluster
