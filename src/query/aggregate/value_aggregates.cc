#include "query/aggregate/value_aggregates.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <vector>

#include "base/parallel.h"
#include "base/work.h"
#include "query/aggregate/states.h"
#include "query/expression/expression.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;

// If a separated bag of doubles has both zeros, a copy where they count as +0. The bag keeps them
// apart, since a percentile may read it too.
std::optional<ValueBag> WithOneZero(ValueBag& bag) {
  const std::int64_t negative = EncodeDouble(-0.0);
  if (bag.tally.Covers(negative) || bag.tally.Covers(0)) bag.Sort();
  const auto at = std::ranges::lower_bound(bag.values, negative) - bag.values.begin();
  if (at + 1 >= std::ssize(bag.values) || bag.values[at] != negative || bag.values[at + 1] != 0) {
    return std::nullopt;
  }
  ValueBag joined = bag;
  joined.counts[at + 1] += joined.counts[at];
  joined.values.erase(joined.values.begin() + at);
  joined.counts.erase(joined.counts.begin() + at);
  return joined;
}

States SumDistinct(std::span<ValueBag> bags, bool is_double) {
  States states = EmptyStates(is_double ? StateKind::kExact : StateKind::kSum, bags.size());
  for (std::size_t group = 0; group < bags.size(); ++group) {
    CheckpointNowAndThen();
    bags[group].Sort();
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

// Of a separated bag.
std::int64_t ModeFrequency(const ValueBag& bag) {
  std::uint8_t greatest = 0;
  for (const std::uint8_t count : bag.tally.bytes) greatest = std::max(greatest, count);
  return std::ranges::fold_left(bag.counts, std::int64_t{greatest}, std::ranges::max);
}

// Of equally frequent values, the first in the sort order wins.
Value Mode(const ValueBag& bag, bool descending) {
  const std::int64_t frequency = ModeFrequency(bag);
  if (frequency == 0) return std::nullopt;
  Value best;
  const auto consider = [&](const auto& counts, auto value_at) {
    const auto found = descending ? std::ranges::find_last(counts, frequency).begin()
                                  : std::ranges::find(counts, frequency);
    if (found == counts.end()) return;
    const std::int64_t value = value_at(found - counts.begin());
    if (!best || (descending ? value > *best : value < *best)) best = value;
  };
  consider(bag.counts, [&](std::ptrdiff_t at) { return bag.values[at]; });
  consider(bag.tally.bytes, [&](std::ptrdiff_t at) { return bag.tally.first + at; });
  return best;
}

// The arithmetic is PostgreSQL's, step for step, so it rounds the same way.
Result<Value> Percentile(const Aggregate& aggregate, const ValueBag& bag) {
  const std::int64_t total = bag.total();
  if (total == 0) return Value();
  const auto at = [&](double position) -> Result<std::int64_t> {
    const auto rank = static_cast<std::int64_t>(position);
    const Value value = bag.AtRank(aggregate.descending() ? total - 1 - rank : rank);
    if (!value) return Fail(kRankInGap, "a percentile is not among the values that were kept");
    return *value;
  };
  if (aggregate.function() == Aggregate::PERCENTILE_DISC) {
    return at(std::max(1.0, std::ceil(aggregate.fraction() * static_cast<double>(total))) - 1);
  }
  const pb::Expr& arg = aggregate.args(0);
  const auto to_double = [&](std::int64_t value) {
    return arg.op() == pb::Expr::TO_DOUBLE ? ScaledToDouble(value, static_cast<int>(arg.value()))
                                           : DecodeDouble(value);
  };
  const double position = aggregate.fraction() * static_cast<double>(total - 1);
  const double before = std::floor(position);
  const double first = to_double(SC_TRY(at(before)));
  if (before == position) return EncodeDouble(first);
  const double second = to_double(SC_TRY(at(before + 1)));
  return EncodeDouble(first + ((position - before) * (second - first)));
}

Result<Value> AggregateBag(const Aggregate& aggregate, ValueBag& bag) {
  CheckpointNowAndThen();
  if (IsPercentile(aggregate)) {
    bag.Sort();
    return Percentile(aggregate, bag);
  }
  bag.Separate();
  std::optional<ValueBag> joined;
  if (aggregate.args(0).is_double()) joined = WithOneZero(bag);
  const ValueBag& distinct = joined ? *joined : bag;
  if (aggregate.function() == Aggregate::MODE) return Mode(distinct, aggregate.descending());
  if (aggregate.function() == Aggregate::MODE_FREQUENCY) return ModeFrequency(distinct);
  return static_cast<std::int64_t>(distinct.values.size() + distinct.tally.Used());
}

// Each Add rewrites the whole of `into`, so many bags are added by halves.
void AddBags(std::span<const ValueBag> bags, std::span<const std::uint32_t> rows, ValueBag& into) {
  CheckpointNowAndThen();
  if (rows.size() <= 2) {
    for (const std::uint32_t row : rows) into.Add(bags[row]);
    return;
  }
  ValueBag rest;
  AddBags(bags, rows.first(rows.size() / 2), into);
  AddBags(bags, rows.subspan(rows.size() / 2), rest);
  into.Add(rest);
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
         aggregate.function() == Aggregate::MODE ||
         aggregate.function() == Aggregate::MODE_FREQUENCY;
}

const pb::Expr& CollectedValue(const Aggregate& aggregate) {
  const pb::Expr& arg = aggregate.args(0);
  return aggregate.function() == Aggregate::PERCENTILE_CONT && arg.op() == pb::Expr::TO_DOUBLE
             ? arg.args(0)
             : arg;
}

WorkVector<ValueBag> FillBags(std::size_t groups, std::span<const std::uint32_t> ids,
                              const Column& values, std::span<const std::int64_t> counts) {
  WorkVector<std::uint32_t> rows(ids.size());
  std::ranges::iota(rows, 0U);
  std::ranges::sort(rows, {}, [&](std::uint32_t row) { return values.values[row]; });
  WorkVector<ValueBag> bags(groups);
  for (const std::uint32_t row : rows) {
    CheckpointNowAndThen();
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

void CompactBags(const Aggregate& values, std::span<ValueBag> bags, std::size_t threads) {
  // Fewer values aren't worth starting a thread for.
  constexpr std::size_t kLooseForAThread = 100'000;
  std::size_t loose = 0;
  for (const ValueBag& bag : bags) loose += bag.loose.size();
  threads = std::clamp<std::size_t>(loose / kLooseForAThread, 1, threads);
  std::ignore = ParallelFor(bags.size(), threads, [&](std::size_t group) {
    ValueBag& bag = bags[group];
    if (bag.tally.empty()) bag.tally.of_bits = values.ignores_repeats();
    threads == 1 ? bag.Compact() : bag.Separate();
    return Status();
  });
}

WorkVector<ValueBag> RollUpBags(std::span<const ValueBag> bags, std::span<const std::uint32_t> ids,
                                std::size_t groups) {
  std::vector<WorkVector<std::uint32_t>> rows_of(groups);
  InStretches(ids.size(), [&](std::uint32_t row) { rows_of[ids[row]].push_back(row); });
  WorkVector<ValueBag> rolled_up(groups);
  for (std::size_t group = 0; group < groups; ++group) {
    AddBags(bags, rows_of[group], rolled_up[group]);
  }
  return rolled_up;
}

Result<States> AggregateValues(const Aggregate& aggregate, std::span<ValueBag> bags) {
  if (aggregate.function() == Aggregate::SUM_DISTINCT) {
    return SumDistinct(bags, aggregate.args(0).is_double());
  }
  States states;
  for (ValueBag& bag : bags) states.column.push_back(SC_TRY(AggregateBag(aggregate, bag)));
  return states;
}

}  // namespace shellcube::query
