// Groups are hashed into buckets, whose totals bound theirs. Only the rows of the fullest buckets
// are then grouped, and the answer stands if its last group beats every bucket that was left out.
#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>

#include "query/building.h"
#include "query/finish.h"
#include "query/narrowing.h"
#include "query/top.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;

constexpr double kInfinity = std::numeric_limits<double>::infinity();
// Far more than the rounding of the few steps that work out a bound.
constexpr double kSlack = 1e-9;

const pb::TopN::Order& FirstOrder(const Lowered& lowered) { return lowered.request.top().order(0); }

const Aggregate& Ranked(const Lowered& lowered) {
  return lowered.request.aggregates(static_cast<int>(FirstOrder(lowered).index()));
}

// The positions of what the first scan computes for each bucket.
enum Total : std::uint8_t { kRanked, kRows, kValues, kMinimum };

pb::Cuboid BucketRequest(const Lowered& lowered, const pb::Expr& bucket) {
  const pb::Cuboid& cuboid = lowered.cuboid;
  pb::Cuboid request;
  request.set_grain(cuboid.grain());
  if (cuboid.has_filter()) *request.mutable_filter() = cuboid.filter();
  *request.mutable_entity_aggregates() = cuboid.entity_aggregates();
  *request.add_keys() = bucket;
  pb::GroupingSet& set = *request.add_sets();
  set.add_keys(0);
  const auto add = [&](Aggregate::Function function) {
    set.add_aggregates(static_cast<std::uint32_t>(request.aggregates_size()));
    Aggregate& aggregate = *request.add_aggregates() = Ranked(lowered);
    aggregate.set_function(function);
    return &aggregate;
  };
  const Aggregate::Function function = Ranked(lowered).function();
  add(function);
  if (function == Aggregate::SUM || function == Aggregate::MAX) {
    Aggregate* rows = add(Aggregate::COUNT);
    rows->clear_args();
    rows->clear_filter();
    add(Aggregate::COUNT);
    add(Aggregate::MIN);
  }
  return request;
}

// NaN sorts above every number.
double Ordered(double value) { return std::isnan(value) ? kInfinity : value; }

// For each bucket, more than any of its groups has.
std::vector<double> Bounds(const Lowered& lowered, const pb::Cuboid& request,
                           const AnswerTable& buckets) {
  const auto total = [&](Total which) {
    return FinalValues(request, request.sets(0), buckets, which);
  };
  const FinalValues ranked = total(kRanked);
  std::vector<double> bounds(buckets.rows);
  for (std::uint32_t row = 0; row < buckets.rows; ++row) {
    const double value = ranked.AsDouble(row);
    bounds[row] = ranked.IsNull(row) ? -kInfinity : Ordered(value + (kSlack * std::fabs(value)));
  }
  if (request.aggregates_size() == 1) return bounds;

  const FinalValues rows = total(kRows);
  const FinalValues values = total(kValues);
  const FinalValues minimum = total(kMinimum);
  const bool is_sum = Ranked(lowered).function() == Aggregate::SUM;
  for (std::uint32_t row = 0; row < buckets.rows; ++row) {
    // Other groups' negative values may hide this much.
    const double hidden = is_sum ? -std::min(0.0, minimum.AsDouble(row)) * values.AsDouble(row) : 0;
    bounds[row] = Ordered(bounds[row] + (hidden * (1 + kSlack)));
    if (FirstOrder(lowered).nulls_first() && values.At(row) < rows.At(row)) bounds[row] = kInfinity;
  }
  return bounds;
}

// A guess at the least that a group in the answer has, on the low side. The fullest buckets have
// what a typical one has, and a group of the answer besides.
double GuessBar(std::vector<double> bounds, std::size_t limit, bool adds_up) {
  constexpr std::size_t kSpareBuckets = 4;
  constexpr double kCaution = 0.7;
  const auto nth = [&](std::size_t n) {
    std::ranges::nth_element(bounds, bounds.begin() + static_cast<std::ptrdiff_t>(n),
                             std::greater());
    return bounds[n];
  };
  if (kSpareBuckets * limit >= bounds.size()) return -kInfinity;
  const double bar = nth(kSpareBuckets * limit);
  return adds_up ? std::min(bar, kCaution * (nth(limit) - nth(bounds.size() / 2))) : bar;
}

// What the last group within the limit has, which a left-out group would need to equal.
double BarOf(const Lowered& lowered, const AnswerTable& table) {
  const pb::Cuboid& request = lowered.request;
  if (table.rows < request.top().limit()) return -kInfinity;
  const FinalValues ranked(request, request.sets(0), table, FirstOrder(lowered).index());
  const double of_null = FirstOrder(lowered).nulls_first() ? kInfinity : -kInfinity;
  double bar = kInfinity;
  for (std::uint32_t row = 0; row < table.rows; ++row) {
    bar = std::min(bar, ranked.IsNull(row) ? of_null : Ordered(ranked.AsDouble(row)));
  }
  return bar;
}

}  // namespace

bool HasBoundedTop(const Lowered& lowered) {
  const pb::Cuboid& request = lowered.request;
  if (request.sets_size() != 1 || request.top().order().empty() || DropsGroups(lowered.cuboid)) {
    return false;
  }
  const pb::TopN::Order& order = FirstOrder(lowered);
  return order.is_aggregate() && order.descending() && !order.has_divisor() &&
         std::ranges::contains(std::array{Aggregate::COUNT, Aggregate::COUNT_ENTITIES,
                                          Aggregate::SUM, Aggregate::MAX},
                               Ranked(lowered).function());
}

Result<Answer> SolveTop(const Lowered& lowered, std::int64_t buckets, const ScanAll& scan) {
  pb::GroupingSet keys;
  for (const std::uint32_t key : lowered.request.sets(0).keys()) keys.add_keys(lowered.key_of[key]);
  const pb::Expr bucket = BucketOf(lowered.cuboid, keys, buckets);
  const pb::Cuboid request = BucketRequest(lowered, bucket);
  const Result<Answer> totals = Lower(request).and_then([&](const Lowered& first) {
    return scan(first.cuboid).and_then([&](Partial all) { return Finish(first, std::move(all)); });
  });
  // A bucket's sum can overflow, or its expression be too deep, where no group's is.
  if (!totals && (totals.error().Is(code::kOverflow) || totals.error().Is(code::kLimit))) {
    return Finish(lowered, SC_TRY(scan(lowered.cuboid)));
  }
  if (!totals) return totals;
  const AnswerTable& table = totals->tables[0];
  const std::vector<double> bounds = Bounds(lowered, request, table);

  // The second time round, the bar is one that the answer is known to reach.
  double bar =
      GuessBar(bounds, lowered.request.top().limit(), Ranked(lowered).function() != Aggregate::MAX);
  while (true) {
    std::vector<std::int64_t> wanted;
    double best_left_out = -kInfinity;
    for (std::size_t row = 0; row < table.rows; ++row) {
      if (bounds[row] < bar) {
        best_left_out = std::max(best_left_out, bounds[row]);
      } else {
        wanted.push_back(table.keys[0].values[row]);
      }
    }
    if (wanted.size() == table.rows) return Finish(lowered, SC_TRY(scan(lowered.cuboid)));
    pb::Cuboid narrowed = lowered.cuboid;
    AddFilter(narrowed, IsAmong(bucket, std::move(wanted)));
    Answer answer = SC_TRY(Finish(lowered, SC_TRY(scan(narrowed))));
    bar = BarOf(lowered, answer.tables[0]);
    if (bar > best_left_out) return answer;
  }
}

}  // namespace shellcube::query
