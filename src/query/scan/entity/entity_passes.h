// Computes a cuboid's entity aggregates over a slice.
#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <vector>

#include "proto/cuboid.pb.h"
#include "query/cells/finder.h"
#include "query/scan/pass.h"

namespace shellcube::query::scan {

// Aggregates that have the same filter share a pass. Immutable, and shared by all threads.
class EntityPasses {
 public:
  // Requires: `cuboid` passed Validate.
  explicit EntityPasses(const pb::Cuboid& cuboid);

  // Sets their aggregates. Without a `finder`, it uses no cells.
  Status Run(Entities& entities, cells::Finder* finder, const std::atomic<bool>& cancelled,
             ScanStats& stats) const;

 private:
  std::size_t aggregates_ = 0;
  std::deque<PassPlan> passes_;
  std::vector<std::optional<cells::Question>> questions_;  // Of each pass.
  std::vector<std::vector<std::size_t>> positions_;  // In the cuboid, of each pass's aggregates.
};

}  // namespace shellcube::query::scan
