// No group can do better in an order's aggregates than NULL, if that comes first, or a count of 1,
// or the lowest of all values for a minimum. If many groups do that well, the keys that come next
// in the order settle which are first, so only the rows with their first few values are grouped.
#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <ranges>

#include "query/cuboid/building.h"
#include "query/merge/finish.h"
#include "query/merge/top.h"
#include "query/plan/solver.h"
#include "query/plan/ties.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;
using pb::Expr;
using Order = pb::TopN::Order;

// The key's values should be far fewer than the groups.
constexpr double kFewestGroupsOfAValue = 16;
// A guess at how many rows to take for each group that is wanted. Few of them make a tie.
constexpr double kRowsForAGroup = 16;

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
  WorkVector<std::uint32_t> rows(table.rows);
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

Result<std::optional<Answer>> TryFirstValues(const Lowered& lowered, std::span<const Ideal> ideals,
                                             const Solver& solver) {
  const auto signed_ideal =
      std::ranges::find_if(ideals, [](const Ideal& one) { return one.sign.has_value(); });
  const auto limit = static_cast<std::int64_t>(lowered.request.top().limit());
  const Ties ties{.first_key = static_cast<int>(ideals.size()),
                  .sign = signed_ideal == ideals.end() ? std::nullopt : signed_ideal->sign,
                  .wanted = limit,
                  .rows_for_each = kRowsForAGroup};
  return SettleTies(lowered, solver, ties, [&](const Lowered& narrowed, double) -> Result<Tied> {
    Answer answer = SC_TRY(SolveExactly(narrowed, solver));
    const std::int64_t found = CountIdeal(lowered.request, ideals, answer.tables[0]);
    return Tied{.answer = std::move(answer), .found = found};
  });
}

// The order's terms before its first key.
auto AggregatesFirst(const pb::Cuboid& request) {
  const auto& orders = request.top().order();
  return std::ranges::subrange(orders.begin(),
                               std::ranges::find_if_not(orders, &Order::is_aggregate));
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
  std::vector<Ideal> ideals;
  for (const Order& order : AggregatesFirst(lowered.request)) {
    std::optional<Ideal> ideal = SC_TRY(IdealOf(lowered, order, solver.nodes.scan));
    if (!ideal) return std::nullopt;
    ideals.push_back(*std::move(ideal));
  }
  return TryFirstValues(lowered, ideals, solver);
}

}  // namespace shellcube::query
