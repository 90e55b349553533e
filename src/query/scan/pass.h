// One pass over a slice: prunes fragments, filters the rest, and hands on the rows that remain a
// block at a time.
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
  Condition filter;
  AggregatePlan aggregates;
  std::vector<ColumnId> columns;  // As ColumnsOf, which lists the filter's first.
  std::size_t filter_columns;
  bool counts_distinct;  // Its rows then come in bands of a few tiles.
};

// The levels and measures that it reads, apart from those of its entity aggregates and steps.
std::vector<ColumnId> ColumnsOf(const pb::Cuboid& cuboid);

struct Consumer {
  // Called before the first rows, and not at all if there are none.
  std::function<void(Source&)> bind;
  // Returns whether it wants more. Requires: the selection isn't empty.
  std::function<Result<bool>(Selection&)> take;
};

std::unexpected<Error> OutOfMemory(std::size_t limit_bytes);

// It leaves out the slice's parts before `first_part`.
Status RunPass(const PassPlan& plan, const Entities& entities, const std::atomic<bool>& cancelled,
               const Consumer& consumer, ScanStats& stats, std::size_t first_part = 0);

// Each asks `has_parts`, unless that is null, and fails as a pass does if the answer is no. The
// first asks about what that pass would read, and the second about all of these columns.
Status AwaitPass(const PassPlan& plan, const Entities& entities);
Status AwaitColumns(std::vector<ColumnId> columns, const Entities& entities);

}  // namespace shellcube::query::scan
