// One pass over a slice: prunes fragments, filters the rest a block at a time, and hands on the
// rows that remain.
#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "proto/cuboid.pb.h"
#include "query/scan/accumulate/aggregator.h"
#include "query/scan/filter/condition.h"
#include "query/scan/selection.h"

namespace shellcube::query::scan {

// Immutable, and shared by all threads. It points into its own cuboid, so it can't move.
struct PassPlan {
  explicit PassPlan(pb::Cuboid request);
  PassPlan(const PassPlan&) = delete;
  PassPlan& operator=(const PassPlan&) = delete;

  pb::Cuboid cuboid;
  std::vector<ColumnId> columns;    // The levels and measures that it reads.
  std::vector<ColumnId> filtered;   // Those that its filter reads.
  std::vector<ColumnId> consumed;   // Those that are read of the rows that pass.
  std::vector<ColumnId> only_keys;  // Those that no filter or aggregate reads.
  Condition filter;
  AggregatePlan aggregates;
};

// The levels and measures that it reads, apart from those of its entity aggregates and steps.
std::vector<ColumnId> ColumnsOf(const pb::Cuboid& cuboid);

struct Consumer {
  // Called before a source's first rows, and not at all if it has none.
  std::function<void(Source&)> bind;
  // Returns whether it wants more. Requires: the selection isn't empty.
  std::function<Result<bool>(Selection&)> take;
};

std::unexpected<Error> OutOfMemory(std::size_t limit_bytes);

Status RunPass(const PassPlan& plan, const Entities& entities, const std::atomic<bool>& cancelled,
               const Consumer& consumer, ScanStats& stats);
// The same for the facts of one of the slice's runs. Returns whether the consumer wants more.
Result<bool> RunPart(const PassPlan& plan, const Entities& entities, const Slice::Part& part,
                     const std::atomic<bool>& cancelled, const Consumer& consumer,
                     ScanStats& stats);

}  // namespace shellcube::query::scan
