#include "query/plan/solve.h"

#include <algorithm>
#include <bit>

#include "query/aggregate/value_aggregates.h"
#include "query/cuboid/building.h"
#include "query/expression/expression.h"
#include "query/merge/finish.h"
#include "query/plan/narrowing.h"
#include "query/plan/solve_values.h"

namespace shellcube::query {
namespace {

// Below this a second scan costs more than the groups that it saves.
constexpr double kManyGroups = 200'000;

// More buckets bound each group more tightly, but every node sends them all.
std::int64_t BucketsFor(const pb::Layout& layout) {
  constexpr std::uint64_t kRowsPerBucket = 512;
  return static_cast<std::int64_t>(std::bit_ceil(
      std::clamp<std::uint64_t>(layout.planned_rows() / kRowsPerBucket, 4096, kMaxBuckets)));
}

}  // namespace

double ValuesOf(const pb::Expr& expr, const pb::Layout& layout) {
  if (IsEntity(expr)) return static_cast<double>(layout.planned_rows());
  if (expr.op() == pb::Expr::COLUMN && expr.value() < layout.values_size()) {
    return std::max(1U, layout.values(static_cast<int>(expr.value())));
  }
  if (expr.op() >= pb::Expr::IN_SET && expr.op() <= pb::Expr::LESS_OR_EQUAL) return 2;
  double values = 1;
  for (const pb::Expr& arg : expr.args()) values *= ValuesOf(arg, layout);
  // Rounding and dividing are how analysts make a few bins.
  constexpr double kBins = 100;
  const bool bins = expr.op() == pb::Expr::FLOOR || expr.op() == pb::Expr::CEILING ||
                    expr.op() == pb::Expr::ROUND || expr.op() == pb::Expr::FLOOR_DIVIDE;
  return bins ? std::min(values, kBins) : values;
}

double GroupsOf(const Lowered& lowered, const pb::Layout& layout) {
  double groups = 1;
  for (const std::uint32_t key : lowered.request.sets(0).keys()) {
    groups *= ValuesOf(lowered.cuboid.keys(static_cast<int>(lowered.key_of[key])), layout);
  }
  return std::min(groups, static_cast<double>(layout.planned_rows()));
}

pb::Cuboid SameRows(const Lowered& lowered, const pb::Expr* key) {
  pb::Cuboid cuboid;
  cuboid.set_grain(lowered.cuboid.grain());
  if (lowered.cuboid.has_filter()) *cuboid.mutable_filter() = lowered.cuboid.filter();
  *cuboid.mutable_entity_aggregates() = lowered.cuboid.entity_aggregates();
  pb::GroupingSet& set = *cuboid.add_sets();
  if (key != nullptr) {
    *cuboid.add_keys() = *key;
    set.add_keys(0);
  }
  return cuboid;
}

std::size_t AddAggregate(const pb::Aggregate& aggregate, pb::Cuboid& cuboid, int set) {
  auto& listed = *cuboid.mutable_sets(set)->mutable_aggregates();
  const auto same = std::ranges::find_if(listed, [&](int index) {
    const pb::Aggregate& other = cuboid.aggregates(index);
    return other.function() == aggregate.function() && SameInputs(other, aggregate);
  });
  if (same != listed.end()) return same - listed.begin();
  listed.Add(cuboid.aggregates_size());
  *cuboid.add_aggregates() = aggregate;
  return listed.size() - 1;
}

Result<Answer> SolveAll(const Lowered& lowered, const pb::Layout& layout, const ScanAll& scan) {
  if (std::ranges::any_of(lowered.request.aggregates(), NeedsValues)) {
    return SolveValues(lowered, layout, scan);
  }
  return Finish(lowered, SC_TRY(scan(lowered.cuboid)));
}

Result<Answer> Solve(const Lowered& lowered, const pb::Layout& layout, const ScanAll& scan) {
  if (DropsGroups(lowered.request) && !DropsGroups(lowered.cuboid) &&
      GroupsOf(lowered, layout) >= kManyGroups) {
    std::optional<Answer> answer = SC_TRY(SolveByFirstValues(lowered, layout, scan));
    if (!answer) answer = SC_TRY(SolveByBuckets(lowered, layout, BucketsFor(layout), scan));
    if (answer) return *std::move(answer);
  }
  return SolveAll(lowered, layout, scan);
}

}  // namespace shellcube::query
