#include "query/solve.h"

#include <algorithm>
#include <bit>

#include "query/building.h"
#include "query/expression.h"
#include "query/finish.h"
#include "query/narrowing.h"

namespace shellcube::query {
namespace {

// Below these a second scan costs more than the groups that it saves.
constexpr double kManyGroups = 200'000;
constexpr double kManyValues = 4000;
// The first scan's groups must be few, and a top's must be a small share of the buckets.
constexpr double kMaxPercentileGroups = 2000;
constexpr std::uint64_t kMaxLimit = 1000;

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

// More buckets bound each group more tightly, but every node sends them all.
std::int64_t BucketsFor(const pb::Layout& layout) {
  constexpr std::uint64_t kRowsPerBucket = 512;
  return static_cast<std::int64_t>(std::bit_ceil(
      std::clamp<std::uint64_t>(layout.planned_rows() / kRowsPerBucket, 4096, kMaxBuckets)));
}

bool HasManyValues(const pb::Cuboid& cuboid, PercentileTable table, const pb::Layout& layout) {
  const double values = ValuesOf(cuboid.keys(static_cast<int>(table.value_key)), layout);
  double groups = 1;
  for (const std::uint32_t key : cuboid.sets(static_cast<int>(table.table)).keys()) {
    if (key != table.value_key) groups *= ValuesOf(cuboid.keys(static_cast<int>(key)), layout);
  }
  return values >= kManyValues && groups <= kMaxPercentileGroups &&
         std::min(groups * values, static_cast<double>(layout.planned_rows())) >= kManyGroups;
}

}  // namespace

pb::Expr BucketOf(const pb::Cuboid& cuboid, const pb::GroupingSet& set, std::int64_t buckets) {
  pb::Expr bucket = Node(pb::Expr::BUCKET, false);
  bucket.set_value(buckets);
  for (const std::uint32_t key : set.keys())
    *bucket.add_args() = cuboid.keys(static_cast<int>(key));
  return bucket;
}

pb::Expr IsAmong(const pb::Expr& bucket, std::vector<std::int64_t> wanted) {
  std::ranges::sort(wanted);
  pb::Expr test = Node(pb::Expr::IN_SET, false, {&bucket});
  auto& bounds = *test.mutable_set()->mutable_bounds();
  for (const std::int64_t value : wanted) {
    if (bounds.empty() || *bounds.rbegin() + 1 < value) bounds.resize(bounds.size() + 2, value);
    *bounds.rbegin() = value;
  }
  return test;
}

Result<Answer> Solve(const Lowered& lowered, const pb::Layout& layout, const ScanAll& scan) {
  if (HasBoundedTop(lowered) && lowered.request.top().limit() <= kMaxLimit &&
      GroupsOf(lowered, layout) >= kManyGroups) {
    return SolveTop(lowered, BucketsFor(layout), scan);
  }
  std::vector<PercentileTable> tables = PercentileTables(lowered);
  std::erase_if(tables, [&](auto table) { return !HasManyValues(lowered.cuboid, table, layout); });
  if (!tables.empty()) return SolvePercentiles(lowered, tables, scan);
  return Finish(lowered, SC_TRY(scan(lowered.cuboid)));
}

}  // namespace shellcube::query
