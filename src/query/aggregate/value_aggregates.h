// The aggregates that need every value: distinct counts and sums, percentiles and the mode.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/column.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/merge/partial.h"

namespace shellcube::query {

// The error of a percentile whose rank is in one of its bag's gaps.
inline constexpr std::string_view kRankInGap = "XX000";

bool NeedsValues(const pb::Aggregate& aggregate);
bool IsPercentile(const pb::Aggregate& aggregate);

// These two require NeedsValues(aggregate).
bool IgnoresRepeats(const pb::Aggregate& aggregate);
// What nodes collect: the argument, or an integer that sorts as it does.
const pb::Expr& CollectedValue(const pb::Aggregate& aggregate);

// A bag for each of `groups`, where values[i] occurs counts[i] times in group ids[i]. Empty counts
// mean once each.
WorkVector<ValueBag> FillBags(std::size_t groups, std::span<const std::uint32_t> ids,
                              const Column& values, std::span<const std::int64_t> counts);

// Makes the merged bags of a VALUES aggregate smaller. If they are large, and there is more than
// one thread, it also does the sorting that AggregateValues would.
void CompactBags(const pb::Aggregate& values, std::span<ValueBag> bags, std::size_t threads);

// A bag for each of `groups`, where bags[i] goes into that of ids[i].
WorkVector<ValueBag> RollUpBags(std::span<const ValueBag> bags, std::span<const std::uint32_t> ids,
                                std::size_t groups);

// Gives SUM_DISTINCT as SUM's states, and the others in States.column. It rearranges the bags.
// Requires: they have gaps only for a percentile.
Result<States> AggregateValues(const pb::Aggregate& aggregate, std::span<ValueBag> bags);

}  // namespace shellcube::query
