// Groups are hashed into buckets, whose totals bound theirs. Only the rows of the fullest buckets
// are then grouped, and the answer stands if its last group beats every bucket that was left out.
#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>

#include "query/building.h"
#include "query/finish.h"
#include "query/narrowing.h"
#include "query/states.h"
#include "query/top.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;

constexpr double kInfinity = std::numeric_limits<double>::infinity();

const pb::TopN::Order& FirstOrder(const Lowered& lowered) { return lowered.request.top().order(0); }

Aggregate Ranked(const Lowered& lowered) {
  return BoundingAggregate(lowered.request).value_or(Aggregate());
}

// NaN sorts above every number.
double Ordered(double value) { return std::isnan(value) ? kInfinity : value; }

double BoundOf(const States& states, const Aggregate& ranked, std::size_t row) {
  if (states.column.nulls[row] != 0) return -kInfinity;
  const std::int64_t value = states.column.values[row];
  const bool is_double = ranked.function() == Aggregate::MAX && ranked.args(0).is_double();
  const double total = !states.sums.empty()    ? static_cast<double>(states.sums[row])
                       : !states.exact.empty() ? states.exact[row].Round()
                       : is_double             ? DecodeDouble(value)
                                               : static_cast<double>(value);
  return std::isfinite(total) ? total + (kBoundSlack * std::fabs(total)) : Ordered(total);
}

struct Buckets {
  std::vector<std::int64_t> numbers;
  std::vector<double> bounds;  // No group in the bucket has more.
};

// One group's negative values could hide another's large sum, so if a first look finds any, it
// looks again at only the positive ones.
Result<Buckets> ScanBuckets(const Lowered& lowered, const pb::Expr& bucket, const ScanAll& scan,
                            bool only_positive = false) {
  const Aggregate ranked = Ranked(lowered);
  pb::Cuboid cuboid = lowered.cuboid;
  cuboid.clear_keys();
  cuboid.clear_aggregates();
  cuboid.clear_sets();
  *cuboid.add_keys() = bucket;
  cuboid.add_sets()->add_keys(0);
  const auto add = [&](int set, Aggregate::Function function) -> Aggregate& {
    cuboid.mutable_sets(set)->add_aggregates(static_cast<std::uint32_t>(cuboid.aggregates_size()));
    Aggregate& aggregate = *cuboid.add_aggregates() = ranked;
    aggregate.set_function(function);
    return aggregate;
  };
  Aggregate& total = add(0, ranked.function());
  if (only_positive) AddFilter(total, IsAtLeast(ranked.args(0), 0));
  const bool nulls_win = FirstOrder(lowered).nulls_first() && KindOf(ranked) != StateKind::kCount;
  if (nulls_win) {
    add(0, Aggregate::COUNT);
    Aggregate& rows = add(0, Aggregate::COUNT);
    rows.clear_args();
    rows.clear_filter();
  }
  if (ranked.function() == Aggregate::SUM && !only_positive) {
    cuboid.add_sets();
    add(1, Aggregate::MIN);
  }

  Partial partial = SC_TRY(scan(cuboid));
  if (cuboid.sets_size() > 1 && partial.tables[1].rows > 0 &&
      partial.tables[1].aggregates[0].column.values[0] < 0) {
    return ScanBuckets(lowered, bucket, scan, true);
  }
  GroupTable& table = partial.tables[0];
  Buckets buckets{.numbers = std::move(table.keys[0].values)};
  for (std::size_t row = 0; row < table.rows; ++row) {
    const auto count = [&](std::size_t which) {
      return table.aggregates[which].column.values[row];
    };
    double bound = BoundOf(table.aggregates[0], ranked, row);
    if (only_positive) bound = std::max(bound, 0.0);
    if (nulls_win && count(1) < count(2)) bound = kInfinity;
    buckets.bounds.push_back(bound);
  }
  return buckets;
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

}  // namespace

bool HasBoundedTop(const Lowered& lowered) {
  if (!BoundingAggregate(lowered.request) || DropsGroups(lowered.cuboid)) return false;
  // The highest averages are those of the smallest groups, which a HAVING is there to remove.
  return !FirstOrder(lowered).has_divisor() || lowered.request.having().empty();
}

Result<Answer> SolveTop(const Lowered& lowered, const pb::Layout& layout, std::int64_t buckets,
                        const ScanAll& scan) {
  pb::GroupingSet keys;
  for (const std::uint32_t key : lowered.request.sets(0).keys()) keys.add_keys(lowered.key_of[key]);
  const pb::Expr bucket = BucketOf(lowered.cuboid, keys, buckets);
  const auto [numbers, bounds] = SC_TRY(ScanBuckets(lowered, bucket, scan));

  // The second time round, the bar is one that the answer is known to reach.
  double bar =
      GuessBar(bounds, lowered.request.top().limit(), Ranked(lowered).function() != Aggregate::MAX);
  while (true) {
    std::vector<std::int64_t> wanted;
    double best_left_out = -kInfinity;
    for (std::size_t row = 0; row < bounds.size(); ++row) {
      if (bounds[row] < bar) {
        best_left_out = std::max(best_left_out, bounds[row]);
      } else {
        wanted.push_back(numbers[row]);
      }
    }
    if (wanted.size() == bounds.size()) return SolveAll(lowered, layout, scan);
    Lowered narrowed = lowered;
    AddFilter(narrowed.cuboid, IsAmong(bucket, std::move(wanted)));
    Answer answer = SC_TRY(SolveAll(narrowed, layout, scan));
    bar = BarOf(lowered.request, answer.tables[0]);
    if (bar > best_left_out) return answer;
  }
}

}  // namespace shellcube::query
