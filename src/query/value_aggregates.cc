#include "query/value_aggregates.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "query/expression.h"
#include "query/states.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;

// Calls visit(value, count) in ascending order. Where a bag has both zeros, they count as +0.
template <class Visit>
void ForEachDistinct(const ValueBag& bag, bool is_double, Visit visit) {
  const std::int64_t negative_zero = EncodeDouble(-0.0);
  for (std::size_t at = 0; at < bag.values.size(); ++at) {
    std::int64_t count = bag.counts[at];
    if (is_double && bag.values[at] == negative_zero && at + 1 < bag.values.size() &&
        bag.values[at + 1] == 0) {
      count += bag.counts[++at];
    }
    visit(bag.values[at], count);
  }
}

States SumDistinct(std::span<const ValueBag> bags, bool is_double) {
  States states = EmptyStates(is_double ? StateKind::kExact : StateKind::kSum, bags.size());
  for (std::size_t group = 0; group < bags.size(); ++group) {
    states.column.nulls[group] = bags[group].values.empty() ? 1 : 0;
    for (const std::int64_t value : bags[group].values) {
      if (is_double) {
        states.exact[group].Add(DecodeDouble(value));
      } else {
        states.sums[group] += value;
      }
    }
  }
  return states;
}

Value CountDistinct(const ValueBag& bag, bool is_double) {
  std::int64_t distinct = 0;
  ForEachDistinct(bag, is_double, [&](std::int64_t, std::int64_t) { ++distinct; });
  return distinct;
}

// Of equally frequent values, the first in the sort order wins.
Value Mode(const ValueBag& bag, bool is_double, bool descending) {
  Value best;
  std::int64_t best_count = 0;
  ForEachDistinct(bag, is_double, [&](std::int64_t value, std::int64_t count) {
    if (count > best_count || (count == best_count && descending)) {
      best = value;
      best_count = count;
    }
  });
  return best;
}

// The arithmetic is PostgreSQL's, step for step, so it rounds the same way.
Value Percentile(const Aggregate& aggregate, const ValueBag& bag) {
  const std::int64_t total = bag.total();
  if (total == 0) return std::nullopt;
  const auto at = [&](double position) {
    const auto rank = static_cast<std::int64_t>(position);
    const Value value = bag.AtRank(aggregate.descending() ? total - 1 - rank : rank);
    SC_CHECK(value);
    return value.value_or(0);
  };
  if (aggregate.function() == Aggregate::PERCENTILE_DISC) {
    return at(std::max(1.0, std::ceil(aggregate.fraction() * static_cast<double>(total))) - 1);
  }
  const pb::Expr& arg = aggregate.args(0);
  const auto double_at = [&](double position) {
    const std::int64_t value = at(position);
    return arg.op() == pb::Expr::TO_DOUBLE ? ScaledToDouble(value, static_cast<int>(arg.value()))
                                           : DecodeDouble(value);
  };
  const double position = aggregate.fraction() * static_cast<double>(total - 1);
  const double before = std::floor(position);
  const double first = double_at(before);
  if (before == position) return EncodeDouble(first);
  return EncodeDouble(first + ((position - before) * (double_at(before + 1) - first)));
}

}  // namespace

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

std::vector<ValueBag> FillBags(std::size_t groups, std::span<const std::uint32_t> ids,
                               const Column& values, std::span<const std::int64_t> counts) {
  std::vector<std::uint32_t> rows(ids.size());
  std::ranges::iota(rows, 0U);
  std::ranges::sort(rows, {}, [&](std::uint32_t row) { return values.values[row]; });
  std::vector<ValueBag> bags(groups);
  for (const std::uint32_t row : rows) {
    const std::int64_t count = counts.empty() ? 1 : counts[row];
    if (values.nulls[row] != 0 || count == 0) continue;
    ValueBag& bag = bags[ids[row]];
    if (bag.values.empty() || bag.values.back() != values.values[row]) {
      bag.values.push_back(values.values[row]);
      bag.counts.push_back(0);
    }
    bag.counts.back() += count;
  }
  return bags;
}

States AggregateValues(const Aggregate& aggregate, std::span<const ValueBag> bags) {
  const bool is_double = aggregate.args(0).is_double();
  if (aggregate.function() == Aggregate::SUM_DISTINCT) return SumDistinct(bags, is_double);
  States states;
  for (const ValueBag& bag : bags) {
    states.column.push_back(IsPercentile(aggregate) ? Percentile(aggregate, bag)
                            : aggregate.function() == Aggregate::MODE
                                ? Mode(bag, is_double, aggregate.descending())
                                : CountDistinct(bag, is_double));
  }
  return states;
}

}  // namespace shellcube::query
