#include "query/relation/operators.h"

#include "query/relation/sorted_rows.h"

namespace shellcube::query::relation {
namespace {

using pb::Step;

// Of rows that are sorted, with `from_second` telling the inputs apart. Equal rows of the first
// input come before those of the second.
Indexes KeptOfSet(const Step::SetOperation& set, const Classes& equal, const Flags& from_second) {
  const Ranges ranges = equal.ranges;
  if (set.kind() == Step::SetOperation::UNION) return ranges.begins;
  WorkVector<std::uint32_t> seconds(equal.count());
  for (std::size_t row = 0; row < from_second.size(); ++row) {
    seconds[equal.of_row[row]] += from_second[row];
  }
  return Where(from_second.size(), [&](std::uint32_t row) {
    const std::uint32_t number = equal.of_row[row];
    const std::uint32_t before = row - ranges.begins[number];
    return from_second[row] == 0 && (set.keeps_repeats() || before == 0) &&
           (before < seconds[number]) == (set.kind() == Step::SetOperation::INTERSECT);
  });
}

}  // namespace

Result<Rows> RunFilter(const StepPlan& step, Scope& scope) {
  const pb::Expr& condition = step.message->filter().condition();
  if (scope.IsShared(step.input(0))) {
    // As in a correlated subquery. Only the rows that pass are repeated for their owners.
    const Rows outer{.owners = Iota(scope.owners())};
    Rows input;
    Pairs pairs;
    if (scope.CanSearch(step, step.input(0))) {
      const auto [sorted, of_owner] = SC_TRY(scope.Search(step, step.input(0)));
      input = sorted->right();
      pairs = SC_TRY(sorted->Find(outer, of_owner, condition, Wanted::kAll, scope));
    } else {
      const Scope::Shared shared = SC_TRY(scope.Share(step.input(0)));
      input = shared.rows;
      pairs = SC_TRY(Match(outer, input, {shared.of_owner}, &condition, Wanted::kAll, step, scope));
    }
    Rows rows = Take({.columns = input.columns}, pairs.right, step.needed);
    rows.owners = pairs.left;
    return rows;
  }
  const Rows input = SC_TRY(scope.Run(step.input(0)));
  const Indexes kept = SC_TRY(scope.Select(condition, input));
  return Take(input, kept.size() == input.size() ? Indexes() : kept, step.needed);
}

Result<Rows> RunProject(const StepPlan& step, Scope& scope) {
  const Rows input = SC_TRY(scope.Run(step.input(0)));
  Rows rows{.owners = input.owners};
  for (const pb::Expr& expr : step.message->project().columns()) {
    const bool is_needed = step.needed[rows.columns.size()];
    rows.columns.push_back(is_needed ? SC_TRY(scope.Evaluate(expr, input)) : Field());
  }
  return rows;
}

Result<Rows> RunSeries(const StepPlan& step, Scope& scope) {
  const Step::Series& series = step.message->series();
  const Rows input = SC_TRY(scope.Run(step.input(0)));
  const Field start = SC_TRY(scope.Evaluate(series.start(), input));
  const Field stop = SC_TRY(scope.Evaluate(series.stop(), input));
  const auto stride = static_cast<std::uint64_t>(series.step());
  const bool ascends = series.step() > 0;
  const Ranges ranges{Indexes(input.size(), 0), Indexes(input.size(), 0)};
  for (std::size_t row = 0; row < input.size(); ++row) {
    const std::int64_t low = (ascends ? start : stop).values[row];
    const std::int64_t high = (ascends ? stop : start).values[row];
    if (start.IsNull(row) || stop.IsNull(row) || high < low) continue;
    const std::uint64_t span = static_cast<std::uint64_t>(high) - static_cast<std::uint64_t>(low);
    ranges.ends[row] = std::min(span / (ascends ? stride : -stride), kMostRows) + 1;
  }
  const std::uint64_t total = ranges.TotalRows();
  SC_TRY(scope.Admit(total, step));
  const Pairs pairs = Pairs::Of(ranges, total);
  Rows rows = Take(input, pairs.left, step.needed);
  Field& numbers = rows.columns.emplace_back();
  if (!step.needed.back()) return rows;
  numbers.values = Take(start.values, pairs.left);
  for (std::size_t row = 0; row < total; ++row) {
    numbers.values[row] =
        static_cast<std::int64_t>(numbers.values[row] + pairs.right[row] * stride);
  }
  return rows;
}

Result<Rows> RunLimit(const StepPlan& step, Scope& scope) {
  const Step::Limit& limit = step.message->limit();
  const Rows input = SC_TRY(scope.Run(step.input(0)));
  const Sorted sorted =
      Sort(input.owners, SC_TRY(KeysOf(limit, input, scope)), limit.partition_size());
  const std::size_t offset = std::min(limit.offset(), kMostRows);
  const std::size_t count = limit.has_count() ? std::min(limit.count(), kMostRows) : kMostRows;
  const Ranges all = sorted.partitions.ranges;
  const Ranges peers = limit.with_ties() ? sorted.peers.ranges : Ranges();
  const Ranges kept{Indexes(all.size()), Indexes(all.size())};
  for (std::size_t i = 0; i < all.size(); ++i) {
    kept.begins[i] = std::min<std::size_t>(all.begins[i] + offset, all.ends[i]);
    kept.ends[i] = std::min<std::size_t>(kept.begins[i] + count, all.ends[i]);
    if (limit.with_ties() && kept.ends[i] > kept.begins[i]) {
      kept.ends[i] = peers.ends[sorted.peers.of_row[kept.ends[i] - 1]];
    }
  }
  const Indexes places = Pairs::Of(kept, kept.TotalRows()).right;
  return Take(input, sorted.RowsAt(places), step.needed);
}

Result<Rows> RunSetOperation(const StepPlan& step, Scope& scope) {
  const Step::SetOperation& set = step.message->set_operation();
  const bool only_appends = set.kind() == Step::SetOperation::UNION && set.keeps_repeats();
  const std::vector<bool> kept_columns = only_appends ? step.needed : std::vector(step.width, true);
  Rows all;
  std::size_t firsts = 0;
  for (int i = 0; i < step.message->inputs_size(); ++i) {
    const Rows input = SC_TRY(scope.Run(step.input(i)));
    SC_TRY(scope.Admit(all.size() + input.size(), step));
    all.Append(Take(input, {}, kept_columns));
    if (i == 0) firsts = input.size();
  }
  const Indexes by_owner = OrderOf(all.owners, scope.owners());
  if (only_appends) return Take(all, by_owner, step.needed);

  std::vector<Key> keys;
  for (const Field& column : all.columns) {
    const bool is_double = std::ranges::contains(set.doubles(), keys.size());
    keys.push_back({WithOneZero(Take(column, by_owner), is_double)});
  }
  const Sorted sorted = Sort(Take(all.owners, by_owner), keys, keys.size());
  const Indexes order = Take(by_owner, sorted.order);
  const Flags from_second(order.size());
  std::ranges::transform(order, from_second.begin(), [&](auto row) { return row >= firsts; });
  return Take(all, Take(order, KeptOfSet(set, sorted.peers, from_second)), step.needed);
}

}  // namespace shellcube::query::relation
