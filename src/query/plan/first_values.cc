// No group can do better in an order's aggregates than NULL, if that comes first, or a count of 1,
// or the lowest of all values for a minimum. If many groups do that well, the key that comes next
// in the order settles which are first, so only the rows with its first few values are grouped.
#include <algorithm>
#include <array>
#include <functional>
#include <limits>
#include <numeric>
#include <ranges>

#include "query/cuboid/building.h"
#include "query/merge/finish.h"
#include "query/merge/top.h"
#include "query/plan/solver.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;
using pb::Expr;
using Limits = std::numeric_limits<std::int64_t>;
using Order = pb::TopN::Order;

// The key's values should be far fewer than the groups.
constexpr double kFewestGroupsOfAValue = 16;
// A guess at how many rows to take for each group that is wanted. Few of them make a tie.
constexpr std::int64_t kRowsForAGroup = 16;
constexpr std::int64_t kSpareGroups = 10;
constexpr std::int64_t kLeastGrowth = 4;
constexpr std::int64_t kMostGrowth = 16;
// A few slices of a large table show well enough how the key's values are spread.
constexpr std::uint64_t kFewestSampledRows = 2'000'000;
constexpr int kSampleHalvings = 3;

// The best that a term of the order can be.
struct Ideal {
  std::uint32_t aggregate = 0;
  Value value;
  std::optional<Expr> sign;  // A group that is ideal has a row where this holds.
};

// MIN or MAX, if no group can do better than that of all the rows.
std::optional<Aggregate> ExtremeFor(const Aggregate& aggregate, const Order& order) {
  const Aggregate::Function function = aggregate.function();
  const bool is_low_sum = function == Aggregate::SUM && !order.descending();
  if (order.has_divisor() ||
      (function != Aggregate::MIN && function != Aggregate::MAX && !is_low_sum)) {
    return std::nullopt;
  }
  return WithFunction(aggregate, order.descending() ? Aggregate::MAX : Aggregate::MIN);
}

Expr Where(const Aggregate& aggregate, Expr test) {
  return aggregate.has_filter() ? Node(Expr::AND, false, {&aggregate.filter(), &test})
                                : std::move(test);
}

Expr GivesNoInput(const Aggregate& aggregate) {
  const Expr gives = Where(
      aggregate, aggregate.args().empty() ? Node(Expr::AND, false) : IsNotNull(aggregate.args(0)));
  return Node(Expr::NOT, false, {&gives});
}

Result<Value> OfAllRows(const Lowered& lowered, const Aggregate& aggregate, const ScanAll& scan) {
  pb::Cuboid cuboid = SameRows(lowered, nullptr);
  AddAggregate(aggregate, cuboid);
  const Partial partial = SC_TRY(scan(cuboid));
  return partial.tables[0].rows == 0 ? Value() : partial.tables[0].aggregates[0].column[0];
}

Result<bool> SomeRowGivesNoInput(const Lowered& lowered, const Aggregate& aggregate,
                                 const ScanAll& scan) {
  if (aggregate.args().empty() && !aggregate.has_filter()) return false;
  Aggregate lacking = WithFunction({}, Aggregate::COUNT);
  AddFilter(lacking, GivesNoInput(aggregate));
  return SC_TRY(OfAllRows(lowered, lacking, scan)).value_or(0) != 0;
}

bool MayHaveIdeal(const Aggregate& aggregate, const Order& order) {
  return Counts(aggregate) ? !order.descending() && !order.has_divisor()
                           : order.nulls_first() || ExtremeFor(aggregate, order);
}

// Requires: MayHaveIdeal.
Result<std::optional<Ideal>> IdealOf(const Lowered& lowered, const Order& order,
                                     const ScanAll& scan) {
  const std::uint32_t index = order.index();
  const Aggregate& aggregate = lowered.request.aggregates(static_cast<int>(index));
  if (Counts(aggregate)) {
    const std::int64_t least = LeastCount(lowered.request, index);
    if (least == 0 && SC_TRY(SomeRowGivesNoInput(lowered, aggregate, scan))) {
      return Ideal{.aggregate = index, .value = 0, .sign = GivesNoInput(aggregate)};
    }
    return Ideal{.aggregate = index, .value = std::max<std::int64_t>(least, 1)};
  }
  if (order.nulls_first() && SC_TRY(SomeRowGivesNoInput(lowered, aggregate, scan))) {
    return Ideal{.aggregate = index, .sign = GivesNoInput(aggregate)};
  }
  const std::optional<Aggregate> extreme = ExtremeFor(aggregate, order);
  if (!extreme) return std::nullopt;
  const Value best = SC_TRY(OfAllRows(lowered, *extreme, scan));
  if (!best || (aggregate.function() == Aggregate::SUM && *best < 0)) return std::nullopt;
  const Expr& arg = aggregate.args(0);
  return Ideal{.aggregate = index,
               .value = arg.is_double() && *best == EncodeDouble(-0.0) ? 0 : *best,
               .sign = Where(aggregate, IsAmong(arg, {*best}))};
}

std::int64_t CountIdeal(const pb::Cuboid& request, std::span<const Ideal> ideals,
                        const AnswerTable& table) {
  std::vector<std::uint32_t> rows(table.rows);
  std::ranges::iota(rows, 0U);
  for (const Ideal& ideal : ideals) {
    const FinalValues values(request, request.sets(0), table, ideal.aggregate);
    std::erase_if(rows, [&](std::uint32_t row) {
      return values.IsNull(row) ? ideal.value.has_value()
                                : !ideal.value || values.At(row) != *ideal.value;
    });
  }
  return std::ssize(rows);
}

struct KeyValue {
  Value value;
  std::int64_t rows_so_far = 0;  // Of this value and those before it.
};

// The key's values in order, among the rows that show `sign`. They only guide the choice.
Result<std::vector<KeyValue>> ListValues(const Lowered& lowered, int halvings, const Expr& key,
                                         const Order& order, const std::optional<Expr>& sign,
                                         const ScanAll& scan) {
  pb::Cuboid cuboid = SameRows(lowered, &key);
  AddAggregate(WithFunction({}, Aggregate::COUNT), cuboid);
  if (sign) AddFilter(cuboid, *sign);
  if (halvings != 0) {
    cuboid.mutable_sample()->set_halvings(halvings);
    cuboid.mutable_sample()->set_seed(std::hash<std::string>()(cuboid.SerializeAsString()));
  }
  const Partial partial = SC_TRY(scan(cuboid));
  const GroupTable& table = partial.tables[0];
  std::vector<KeyValue> values(table.rows);
  for (std::size_t row = 0; row < table.rows; ++row) {
    values[row] = {table.keys[0][row], table.aggregates[0].column.values[row] << halvings};
  }
  std::ranges::sort(values, {}, [&](const KeyValue& one) {
    const std::int64_t value = one.value.value_or(0);
    return std::pair(one.value.has_value() == order.nulls_first(),
                     order.descending() ? ~value : value);
  });
  for (std::size_t i = 1; i < values.size(); ++i)
    values[i].rows_so_far += values[i - 1].rows_so_far;
  return values;
}

// A look-up is undone, since a scan tests a level far more quickly than anything made from one.
Expr IsBetween(const Expr& key, std::int64_t low, std::int64_t high) {
  if (key.op() != Expr::LOOKUP) return IsWithin(key, low, high);
  const pb::ValueMap& map = key.map();
  const auto fits = [&](Value value) { return value && *value >= low && *value <= high; };
  std::vector<std::int64_t> inputs;
  for (int i = 0; i < map.to_size(); ++i) {
    if (fits(map.to(i)) && !std::ranges::binary_search(map.null_at(), static_cast<unsigned>(i))) {
      inputs.push_back(map.from().empty() ? i : map.from(i));
    }
  }
  Expr test = IsAmong(key.args(0), std::move(inputs));
  test.mutable_set()->set_has_null(fits(LookUp(map, Value())));
  return test;
}

// The condition that the key comes before `end` in the order. Requires: NULL isn't `end` if first.
Expr ComesBefore(const Expr& key, const Order& order, Value end) {
  if (!end) return IsBetween(key, Limits::min(), Limits::max());
  const Expr rest = order.descending() ? IsBetween(key, Limits::min(), *end)
                                       : IsBetween(key, *end, Limits::max());
  Expr before = Node(Expr::NOT, false, {&rest});
  if (order.nulls_first()) return before;
  const Expr is_value = IsBetween(key, Limits::min(), Limits::max());
  return Node(Expr::AND, false, {&before, &is_value});
}

Result<std::optional<Answer>> TryFirstValues(const Lowered& lowered, std::span<const Ideal> ideals,
                                             const Expr& key, const Solver& solver) {
  const ScanAll& scan = solver.nodes.scan;
  const Order& order = lowered.request.top().order(static_cast<int>(ideals.size()));
  const auto signed_ideal =
      std::ranges::find_if(ideals, [](const Ideal& one) { return one.sign.has_value(); });
  const std::optional<Expr> sign = signed_ideal == ideals.end() ? std::nullopt : signed_ideal->sign;
  const auto limit = static_cast<std::int64_t>(lowered.request.top().limit());
  const std::int64_t likely_rows = kRowsForAGroup * (limit + kSpareGroups);
  std::vector<KeyValue> values;
  if (solver.table.layout.planned_rows() >= kFewestSampledRows) {
    values = SC_TRY(ListValues(lowered, kSampleHalvings, key, order, sign, scan));
  }
  if (values.empty() || values.back().rows_so_far < 4 * likely_rows) {
    values = SC_TRY(ListValues(lowered, 0, key, order, sign, scan));
  }
  const std::int64_t all_rows = values.empty() ? 0 : values.back().rows_so_far;
  if (all_rows < 2 * limit) return std::nullopt;
  const auto values_for = [&](std::int64_t rows) {
    return 1 +
           (std::ranges::lower_bound(values, rows, {}, &KeyValue::rows_so_far) - values.begin());
  };

  std::int64_t count = values_for(std::max(limit, std::min(likely_rows, all_rows / 4)));
  while (count < std::ssize(values) && values[count - 1].rows_so_far <= all_rows * 2 / 3) {
    Lowered narrowed = lowered;
    AddFilter(narrowed.cuboid, ComesBefore(key, order, values[count].value));
    Answer answer = SC_TRY(SolveExactly(narrowed, solver));
    const std::int64_t found = CountIdeal(lowered.request, ideals, answer.tables[0]);
    if (found >= limit) return answer;
    // One value may have had most of those rows.
    const std::int64_t growth = std::clamp(2 * limit / (found + 1), kLeastGrowth, kMostGrowth);
    count = std::min(growth * count, values_for(growth * values[count - 1].rows_so_far));
  }
  return std::nullopt;
}

// The order's terms before its first key.
auto AggregatesFirst(const pb::Cuboid& request) {
  const auto& orders = request.top().order();
  return std::ranges::subrange(orders.begin(),
                               std::ranges::find_if_not(orders, &Order::is_aggregate));
}

// The key, as values that sort as the order does.
Expr SortedKey(const Lowered& lowered, const Order& order) {
  const Expr& key = lowered.cuboid.keys(static_cast<int>(lowered.key_of[order.index()]));
  if (order.ranks().empty()) return key;
  Expr ranks = Node(Expr::LOOKUP, false, {&key});
  for (std::size_t label = 0; label < order.ranks().size() / sizeof(std::uint32_t); ++label) {
    ranks.mutable_map()->add_to(RankOfLabel(order, label));
  }
  return ranks;
}

}  // namespace

bool SuitsFirstValues(const Lowered& lowered, const TableEstimates& table, bool is_forced) {
  const pb::Cuboid& request = lowered.request;
  const auto earlier = AggregatesFirst(request);
  if (earlier.end() == request.top().order().end()) return false;
  const std::array key{earlier.end()->index()};
  const auto may_have_ideal = [&](const Order& order) {
    return MayHaveIdeal(request.aggregates(static_cast<int>(order.index())), order);
  };
  return std::ranges::contains(request.sets(0).keys(), key[0]) &&
         request.top().limit() <= kMaxAnswerRows && std::ranges::all_of(earlier, may_have_ideal) &&
         (is_forced ||
          kFewestGroupsOfAValue * GroupsOf(lowered, key, table) <= GroupsOf(lowered, table));
}

Result<std::optional<Answer>> SolveByFirstValues(const Lowered& lowered, const Solver& solver) {
  solver.steps.emplace_back("first values");
  const auto earlier = AggregatesFirst(lowered.request);
  std::vector<Ideal> ideals;
  for (const Order& order : earlier) {
    std::optional<Ideal> ideal = SC_TRY(IdealOf(lowered, order, solver.nodes.scan));
    if (!ideal) return std::nullopt;
    ideals.push_back(*std::move(ideal));
  }
  return TryFirstValues(lowered, ideals, SortedKey(lowered, *earlier.end()), solver);
}

}  // namespace shellcube::query
