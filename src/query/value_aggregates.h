// The aggregates that need every value: distinct counts and sums, percentiles and the mode.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/column.h"
#include "base/error.h"
#include "proto/cuboid.pb.h"
#include "query/partial.h"

namespace shellcube::query {

bool NeedsValues(const pb::Aggregate& aggregate);
bool IsPercentile(const pb::Aggregate& aggregate);

// These two require NeedsValues(aggregate).
bool IgnoresRepeats(const pb::Aggregate& aggregate);
// What nodes group by: the argument, or an integer that sorts as it does.
const pb::Expr& CollectedValue(const pb::Aggregate& aggregate);

// Row i says that values[i] occurs counts[i] times in group ids[i].
struct ValueCounts {
  std::size_t groups = 0;
  std::span<const std::uint32_t> ids;
  const Column* values = nullptr;
  std::span<const std::int64_t> counts;  // Empty means once each.
  bool may_repeat = false;               // Whether two rows can have the same group and value.
};

// Gives SUM_DISTINCT as SUM's states, and the others in States.column.
States AggregateValues(const pb::Aggregate& aggregate, const ValueCounts& input);

// The values that a percentile lies between, and how far it is from the first to the second.
struct Neighbours {
  std::int64_t first = 0;
  std::int64_t second = 0;
  double share = 0;
};

// Gives nothing for a group with no values. Requires: IsPercentile(aggregate).
std::vector<std::optional<Neighbours>> NeighboursByGroup(const pb::Aggregate& aggregate,
                                                         const ValueCounts& input);

}  // namespace shellcube::query
