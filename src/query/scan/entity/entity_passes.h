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

  // At the grain ENTITY_PARTS, each of the result's entities is a part of one. It fails once those
  // need more than the limit. Without a `finder`, it uses no cells.
  Result<Entities> Run(const Slice& slice, std::size_t memory_limit_bytes, cells::Finder* finder,
                       const std::atomic<bool>& cancelled, ScanStats& stats) const;

 private:
  Result<Entities> Split(Entities whole, std::size_t memory_limit_bytes,
                         const std::atomic<bool>& cancelled, ScanStats& stats) const;

  std::size_t whole_aggregates_ = 0;  // Those before any PARTS.
  std::deque<PassPlan> passes_;
  std::vector<std::optional<cells::Question>> questions_;  // Of each pass.
  std::vector<std::vector<std::size_t>> positions_;  // In the cuboid, of each pass's aggregates.
  std::optional<PassPlan> parts_;
  // For each aggregate after PARTS, its column among the keys and then the aggregates of `parts_`.
  std::vector<std::size_t> part_columns_;
};

// The cuboid that the last pass runs, given entities from EntityPasses.
pb::Cuboid OverEntityParts(pb::Cuboid cuboid);

}  // namespace shellcube::query::scan
