// The aggregates that need every value: distinct counts and sums, percentiles and the mode.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/column.h"
#include "base/error.h"
#include "proto/cuboid.pb.h"
#include "query/partial.h"

namespace shellcube::query {

bool NeedsValues(const pb::Aggregate& aggregate);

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

}  // namespace shellcube::query
