// Gives a table the cuboids that its queries have asked for: see docs/internals/cubes.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "cluster/commit/change.h"
#include "proto/shapes.pb.h"

namespace shellcube::cluster {

// Whether some file lacks a copy that repair is making, or will make unless its node returns.
bool NeedsRepair(const pb::Health& health);

enum class Urgency : std::uint8_t {
  kNow,  // Whatever the budgets allow.
  // No more than the cuboids would have saved the log's requests, and only if that saves a telling
  // share of the scans. Each round gives way to a load that is under way.
  kBackground,
};

// Counts of cuboids.
struct OptimizeProgress {
  std::size_t built = 0;
  std::size_t given_up = 0;
  std::size_t dropped = 0;
  std::size_t left = 0;
};

struct OptimizeOptions {
  ChangeOptions change;  // With a table, and TABLE_LOCK_LEARN.
  Urgency urgency = Urgency::kNow;
  std::function<bool()> needs_repair;
  std::function<void(const OptimizeProgress&)> on_round;  // Once it is committed.
};

struct Optimized {
  pb::Layout layout;
  double saved = 0;  // The share of the log's scanning that cubes are now expected to spare.
};

// Works in rounds, each of which commits a new layout of the same epoch and adds to `progress`. A
// failure keeps those that have ended. It is code::kUnavailable if one is due while the cluster
// needs repair. It does nothing to a table that is empty, or that has a pending erasure.
Result<Optimized> Optimize(Cluster& cluster, const OptimizeOptions& options,
                           const pb::Shapes& shapes, OptimizeProgress& progress);

}  // namespace shellcube::cluster
