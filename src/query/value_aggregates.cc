#include "query/value_aggregates.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "query/expression.h"
#include "query/grouping.h"
#include "query/states.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;

struct Counted {
  std::int64_t value = 0;
  std::int64_t count = 0;
};

std::int64_t CountAt(const ValueCounts& input, std::size_t row) {
  if (input.values->nulls[row] != 0) return 0;
  return input.counts.empty() ? 1 : input.counts[row];
}

// Calls visit(group, counted) once for each value that occurs in a group.
template <class Visit>
void ForEachDistinct(const ValueCounts& input, bool is_double, Visit visit) {
  const std::int64_t negative_zero = EncodeDouble(-0.0);
  const bool has_two_zeros =
      is_double && std::ranges::contains(input.values->values, negative_zero);
  if (!input.may_repeat && !has_two_zeros) {
    for (std::size_t row = 0; row < input.ids.size(); ++row) {
      const std::int64_t count = CountAt(input, row);
      if (count > 0) visit(input.ids[row], Counted{input.values->values[row], count});
    }
    return;
  }
  Column values = *input.values;
  if (has_two_zeros) std::ranges::replace(values.values, negative_zero, 0);
  const Column groups{.values = {input.ids.begin(), input.ids.end()},
                      .nulls = std::vector<std::uint8_t>(input.ids.size())};
  const Grouping pairs = GroupRows(std::array{&groups, &std::as_const(values)}, input.ids.size());
  std::vector<std::int64_t> counts(pairs.groups());
  for (std::size_t row = 0; row < input.ids.size(); ++row) {
    counts[pairs.ids[row]] += CountAt(input, row);
  }
  for (std::size_t pair = 0; pair < counts.size(); ++pair) {
    const std::uint32_t row = pairs.firsts[pair];
    if (counts[pair] > 0) visit(input.ids[row], Counted{values.values[row], counts[pair]});
  }
}

States CountDistinct(const ValueCounts& input, bool is_double) {
  States states = EmptyStates(StateKind::kCount, input.groups);
  ForEachDistinct(input, is_double,
                  [&](std::uint32_t group, Counted /*unused*/) { ++states.column.values[group]; });
  return states;
}

States SumDistinct(const ValueCounts& input, bool is_double) {
  States states = EmptyStates(is_double ? StateKind::kExact : StateKind::kSum, input.groups);
  ForEachDistinct(input, is_double, [&](std::uint32_t group, Counted counted) {
    states.column.nulls[group] = 0;
    if (is_double) {
      states.exact[group].Add(DecodeDouble(counted.value));
    } else {
      states.sums[group] += counted.value;
    }
  });
  return states;
}

// Of equally frequent values, the first in the sort order wins.
States Mode(const ValueCounts& input, bool is_double, bool descending) {
  States states = EmptyStates(StateKind::kMin, input.groups);
  std::vector<std::int64_t> best_counts(input.groups);
  ForEachDistinct(input, is_double, [&](std::uint32_t group, Counted counted) {
    std::int64_t& best = states.column.values[group];
    if (counted.count > best_counts[group] ||
        (counted.count == best_counts[group] && (counted.value > best) == descending)) {
      best = counted.value;
      best_counts[group] = counted.count;
      states.column.nulls[group] = 0;
    }
  });
  return states;
}

std::int64_t TotalCount(std::span<const Counted> values) {
  std::int64_t total = 0;
  for (const Counted& counted : values) total += counted.count;
  return total;
}

// The value that `rank` others come before, counting repeats. It reorders `values`.
// Each round keeps one of 256 equal parts of their range, so there are at most eight.
std::int64_t ValueAtRank(std::span<Counted> values, std::int64_t rank) {
  constexpr int kRadixBits = 8;
  constexpr std::size_t kFew = 24;
  while (values.size() > kFew) {
    const auto [low, high] = std::ranges::minmax(values, {}, &Counted::value);
    if (low.value == high.value) return low.value;
    const auto excess = [base = static_cast<std::uint64_t>(low.value)](const Counted& counted) {
      return static_cast<std::uint64_t>(counted.value) - base;
    };
    const int shift = std::max(0, std::bit_width(excess(high)) - kRadixBits);
    std::array<std::int64_t, 1 << kRadixBits> counts{};
    for (const Counted& counted : values) counts[excess(counted) >> shift] += counted.count;
    std::uint64_t part = 0;
    for (; rank >= counts[part]; ++part) rank -= counts[part];
    std::size_t kept = 0;
    for (Counted& counted : values) {
      if (excess(counted) >> shift == part) std::swap(counted, values[kept++]);
    }
    values = values.first(kept);
  }
  std::ranges::sort(values, {}, &Counted::value);
  std::size_t at = 0;
  for (; rank >= values[at].count; ++at) rank -= values[at].count;
  return values[at].value;
}

// The arithmetic here and in Interpolate is PostgreSQL's, step for step, so it rounds the same way.
Neighbours FindNeighbours(const Aggregate& aggregate, std::span<Counted> values) {
  const std::int64_t total = TotalCount(values);
  const auto at = [&](double position) {
    const auto rank = static_cast<std::int64_t>(position);
    return ValueAtRank(values, aggregate.descending() ? total - 1 - rank : rank);
  };
  const double position =
      aggregate.function() == Aggregate::PERCENTILE_DISC
          ? std::max(1.0, std::ceil(aggregate.fraction() * static_cast<double>(total))) - 1
          : aggregate.fraction() * static_cast<double>(total - 1);
  const double before = std::floor(position);
  const std::int64_t first = at(before);
  return {.first = first,
          .second = before == position ? first : at(before + 1),
          .share = position - before};
}

std::int64_t Interpolate(const Aggregate& aggregate, const Neighbours& neighbours) {
  if (aggregate.function() == Aggregate::PERCENTILE_DISC) return neighbours.first;
  const pb::Expr& arg = aggregate.args(0);
  const auto decode = [&](std::int64_t value) {
    return arg.op() == pb::Expr::TO_DOUBLE ? ScaledToDouble(value, static_cast<int>(arg.value()))
                                           : DecodeDouble(value);
  };
  const double first = decode(neighbours.first);
  if (neighbours.share == 0) return EncodeDouble(first);
  return EncodeDouble(first + (neighbours.share * (decode(neighbours.second) - first)));
}

States Percentiles(const Aggregate& aggregate, const ValueCounts& input) {
  States states;
  for (const std::optional<Neighbours>& neighbours : NeighboursByGroup(aggregate, input)) {
    states.column.push_back(neighbours ? Interpolate(aggregate, *neighbours) : Value());
  }
  return states;
}

}  // namespace

std::vector<std::optional<Neighbours>> NeighboursByGroup(const Aggregate& aggregate,
                                                         const ValueCounts& input) {
  std::vector<std::size_t> ends(input.groups + 1);
  for (std::size_t row = 0; row < input.ids.size(); ++row) {
    ends[input.ids[row] + 1] += CountAt(input, row) > 0 ? 1 : 0;
  }
  std::partial_sum(ends.begin(), ends.end(), ends.begin());
  std::vector<Counted> by_group(ends.back());
  for (std::size_t row = 0; row < input.ids.size(); ++row) {
    const std::int64_t count = CountAt(input, row);
    if (count > 0) by_group[ends[input.ids[row]]++] = {input.values->values[row], count};
  }

  std::vector<std::optional<Neighbours>> all(input.groups);
  for (std::size_t group = 0, start = 0; group < input.groups; start = ends[group++]) {
    if (start == ends[group]) continue;
    all[group] = FindNeighbours(aggregate, std::span(by_group).subspan(start, ends[group] - start));
  }
  return all;
}

bool IsPercentile(const Aggregate& aggregate) {
  return aggregate.function() == Aggregate::PERCENTILE_DISC ||
         aggregate.function() == Aggregate::PERCENTILE_CONT;
}

bool IgnoresRepeats(const Aggregate& aggregate) {
  return aggregate.function() == Aggregate::COUNT_DISTINCT ||
         aggregate.function() == Aggregate::SUM_DISTINCT;
}

bool NeedsValues(const Aggregate& aggregate) {
  return IgnoresRepeats(aggregate) || IsPercentile(aggregate) ||
         aggregate.function() == Aggregate::MODE;
}

const pb::Expr& CollectedValue(const Aggregate& aggregate) {
  const pb::Expr& arg = aggregate.args(0);
  return aggregate.function() == Aggregate::PERCENTILE_CONT && arg.op() == pb::Expr::TO_DOUBLE
             ? arg.args(0)
             : arg;
}

States AggregateValues(const Aggregate& aggregate, const ValueCounts& input) {
  const bool is_double = aggregate.args(0).is_double();
  switch (aggregate.function()) {
    case Aggregate::COUNT_DISTINCT:
      return CountDistinct(input, is_double);
    case Aggregate::SUM_DISTINCT:
      return SumDistinct(input, is_double);
    case Aggregate::MODE:
      return Mode(input, is_double, aggregate.descending());
    default:
      return Percentiles(aggregate, input);
  }
}

}  // namespace shellcube::query
