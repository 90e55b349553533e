#include <absl/strings/str_cat.h>

#include <algorithm>
#include <functional>
#include <limits>
#include <optional>
#include <span>

#include "base/ids.h"
#include "query/aggregate/guide.h"
#include "query/cuboid/screen.h"
#include "query/decimal/program.h"
#include "query/expression/expression.h"
#include "query/relation/shape.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;
using pb::Expr;

constexpr int kMaxSets = 8192;
constexpr int kMaxOutputs = 8192;
constexpr int kMaxScale = 38;
constexpr std::size_t kAnyColumns = std::size_t{1} << 32;

Status Check(bool holds, std::string_view what) {
  if (holds) return {};
  return Fail(code::kProtocol, absl::StrCat("a cuboid request has ", what),
              "Report this, with the query: it is a bug in Shellcube.");
}

template <class Range>
bool IsStrictlyAscending(const Range& values) {
  return std::ranges::adjacent_find(values, std::greater_equal()) == values.end();
}

template <class Range>
bool AllBelow(const Range& indexes, int count) {
  return std::ranges::all_of(indexes,
                             [&](std::uint32_t index) { return std::cmp_less(index, count); });
}

Status CheckSet(const pb::ValueSet& set) {
  const auto& bounds = set.bounds();
  bool ordered = bounds.size() % 2 == 0;
  for (int i = 1; i < bounds.size(); ++i) {
    ordered &= i % 2 == 1 ? bounds[i - 1] <= bounds[i] : bounds[i - 1] < bounds[i];
  }
  return Check(ordered, "a set whose ranges are out of order");
}

Status CheckMap(const pb::ValueMap& map) {
  return Check((map.from().empty() || map.from_size() == map.to_size()) &&
                   IsStrictlyAscending(map.from()) && IsStrictlyAscending(map.null_at()) &&
                   AllBelow(map.null_at(), map.to_size()),
               "a malformed map");
}

bool HasRightArguments(const Expr& expr) {
  const auto are = [&](int count, bool is_double) {
    return expr.args_size() == count && std::ranges::all_of(expr.args(), [&](const Expr& arg) {
             return arg.is_double() == is_double || arg.op() == Expr::NULL_VALUE;
           });
  };
  switch (expr.op()) {
    case Expr::COLUMN:
    case Expr::ENTITY_AGGREGATE:
    case Expr::OUTER:
    case Expr::CONSTANT:
    case Expr::NULL_VALUE:
      return expr.args().empty();
    case Expr::LOOKUP:
    case Expr::IN_SET:
    case Expr::NOT:
    case Expr::CHECK_RANGE:
      return expr.args_size() == 1;
    case Expr::CASE:
      return expr.args_size() % 2 == 1;
    case Expr::AND:
    case Expr::OR:
      return true;
    case Expr::EQUAL:
    case Expr::LESS:
    case Expr::LESS_OR_EQUAL:
      return are(2, false) || are(2, true);
    case Expr::ADD:
    case Expr::SUBTRACT:
    case Expr::MULTIPLY:
    case Expr::DIVIDE:
      return are(2, expr.is_double());
    case Expr::MODULO:
    case Expr::FLOOR_DIVIDE:
    case Expr::ADD_MONTHS:
    case Expr::BIT_AND:
    case Expr::BIT_OR:
    case Expr::BIT_XOR:
      return are(2, false) && !expr.is_double();
    case Expr::SHIFT_LEFT:
    case Expr::SHIFT_RIGHT:
      return are(2, false) && !expr.is_double() && expr.value() > 0 && expr.value() <= 64;
    case Expr::WALK:
      return are(2, false) && !expr.is_double() && expr.value() > 0 && expr.value() < 64;
    case Expr::YEAR:
    case Expr::MONTH:
    case Expr::DAY:
    case Expr::HASH:
      return are(1, false) && !expr.is_double();
    case Expr::MD5:
    case Expr::HASH_TEXT:
      return are(expr.pieces_size() - 1, false) && !expr.is_double() &&
             (expr.value() == 0 || expr.value() == 8);
    case Expr::MATH:
      return are(expr.value() == Expr::ATAN2 ? 2 : 1, true) && expr.is_double() &&
             expr.value() >= Expr::Math_MIN && expr.value() <= Expr::Math_MAX;
    case Expr::SHIFT_ZONE:
      return are(1, false) && !expr.is_double() && expr.value() >= 0 && !expr.map().from().empty();
    case Expr::FLOOR_MODULO:
      return are(1, false) && !expr.is_double() && expr.value() > 0;
    case Expr::FIRST_DAY:
      return are(1, false) && !expr.is_double() &&
             (expr.value() == 1 || expr.value() == 3 || expr.value() == 12);
    case Expr::ABS:
      return are(1, expr.is_double());
    case Expr::TO_DOUBLE:
      return are(1, false) && expr.is_double() && expr.value() >= 0 && expr.value() <= kMaxScale;
    case Expr::TO_INTEGER:
      return are(1, true) && !expr.is_double();
    case Expr::DECIMAL:
      return decimal::IsValid(expr);
    case Expr::COUNT_WITHIN:
      return expr.args_size() == 3 && expr.args(0).op() == Expr::ENTITY_AGGREGATE &&
             !expr.is_double();
    case Expr::POWER:
      return are(2, true) && expr.is_double();
    case Expr::LN:
    case Expr::LOG10:
    case Expr::SQRT:
    case Expr::EXP:
    case Expr::FLOOR:
    case Expr::CEILING:
    case Expr::ROUND:
      return are(1, true) && expr.is_double();
    default:
      return false;
  }
}

// What an expression may refer to.
struct Scope {
  std::span<const Aggregate* const> entity_aggregates;
  std::size_t columns = kAnyColumns;  // Their ids or positions are below this.
  bool has_outer = false;
  int depth = 0;  // How many more levels it may have.
};

Status CheckExpr(const Expr& expr, Scope scope) {
  if (scope.depth-- == 0) {
    return Fail(code::kLimit, "an expression is nested too deeply",
                "Simplify it, for instance by writing nested CASEs as one.");
  }
  if (!HasRightArguments(expr)) {
    return Check(false, absl::StrCat("wrong arguments for operator ", Expr::Op_Name(expr.op())));
  }
  if (expr.op() == Expr::COLUMN) {
    SC_TRY(Check(static_cast<std::size_t>(expr.value()) < scope.columns,
                 "a column that its rows lack"));
  } else if (expr.op() == Expr::OUTER) {
    SC_TRY(Check(scope.has_outer, "an outer column that is not in a step"));
  } else if (expr.op() == Expr::ENTITY_AGGREGATE) {
    SC_TRY(Check(expr.value() >= 0 && expr.value() < std::ssize(scope.entity_aggregates),
                 "an unknown entity aggregate"));
  }
  if (expr.has_set()) SC_TRY(CheckSet(expr.set()));
  if (expr.has_map()) SC_TRY(CheckMap(expr.map()));
  for (const Expr& arg : expr.args()) SC_TRY(CheckExpr(arg, scope));
  return Check(expr.op() != Expr::COUNT_WITHIN ||
                   scope.entity_aggregates[expr.args(0).value()]->function() == Aggregate::LIST,
               "a count within what is not a list");
}

bool HasRightArguments(const Aggregate& aggregate) {
  const int count = aggregate.args_size();
  const bool has_fraction = aggregate.fraction() >= 0 && aggregate.fraction() <= 1;
  switch (aggregate.function()) {
    case Aggregate::COUNT:
      return count <= 1;
    case Aggregate::COUNT_ENTITIES:
    case Aggregate::BUCKET_ROWS:
      return count == 0;
    case Aggregate::SUM:
    case Aggregate::MIN:
    case Aggregate::MAX:
    case Aggregate::COUNT_DISTINCT:
    case Aggregate::SUM_DISTINCT:
    case Aggregate::MODE:
    case Aggregate::MODE_FREQUENCY:
    case Aggregate::LIST:
    case Aggregate::VALUES:
      return count == 1;
    case Aggregate::PERCENTILE_DISC:
      return count == 1 && has_fraction;
    case Aggregate::PERCENTILE_CONT:
      return count == 1 && has_fraction && aggregate.args(0).is_double();
    case Aggregate::SUM_OF_PRODUCTS:
    case Aggregate::COMOMENT:
      return count == 2 && aggregate.args(0).is_double() == aggregate.args(1).is_double();
    default:
      return false;
  }
}

Status CheckAggregate(const Aggregate& aggregate, Scope scope) {
  SC_TRY(Check(HasRightArguments(aggregate), "wrong arguments for an aggregate"));
  for (const Expr& arg : aggregate.args()) SC_TRY(CheckExpr(arg, scope));
  if (aggregate.has_filter()) SC_TRY(CheckExpr(aggregate.filter(), scope));
  return {};
}

std::span<const Aggregate* const> EntityAggregates(const pb::Cuboid& cuboid) {
  return {cuboid.entity_aggregates().data(),
          static_cast<std::size_t>(cuboid.entity_aggregates_size())};
}

Status CheckEntityAggregates(const pb::Cuboid& cuboid, int max_depth) {
  std::size_t usable = 0;
  for (const Aggregate& aggregate : cuboid.entity_aggregates()) {
    SC_TRY(CheckAggregate(aggregate, {.entity_aggregates = EntityAggregates(cuboid).first(usable),
                                      .depth = max_depth}));
    const Aggregate::Function function = aggregate.function();
    SC_TRY(Check(function == Aggregate::COUNT || function == Aggregate::COUNT_DISTINCT ||
                     function == Aggregate::MIN || function == Aggregate::MAX ||
                     function == Aggregate::SUM || function == Aggregate::LIST,
                 "an entity aggregate of an unsupported kind"));
    ++usable;
  }
  return {};
}

// Whether every set has the aggregate, and it has a value that can be compared.
bool IsComparable(const pb::Cuboid& cuboid, std::uint32_t index) {
  if (std::cmp_greater_equal(index, cuboid.aggregates_size())) return false;
  const Aggregate::Function function = cuboid.aggregates(static_cast<int>(index)).function();
  return function != Aggregate::SUM_OF_PRODUCTS && function != Aggregate::COMOMENT &&
         function != Aggregate::VALUES && function != Aggregate::BUCKET_ROWS &&
         std::ranges::all_of(cuboid.sets(), [&](const pb::GroupingSet& set) {
           return std::ranges::contains(set.aggregates(), index);
         });
}

bool IsWellFormed(const pb::Guide& guide) {
  std::span<const std::int64_t> rest = guide.edges();
  for (const std::size_t size : guide.sizes()) {
    if (size > std::min(rest.size(), kMostGroupEdges)) return false;
    if (!std::ranges::is_sorted(rest.first(size))) return false;
    rest = rest.subspan(size);
  }
  return guide.sizes_size() == guide.groups_size();
}

Status CheckOutputs(const pb::Cuboid& cuboid) {
  for (const pb::GroupingSet& set : cuboid.sets()) {
    SC_TRY(Check(AllBelow(set.keys(), cuboid.keys_size()) &&
                     AllBelow(set.aggregates(), cuboid.aggregates_size()),
                 "a grouping set with an unknown key or aggregate"));
    SC_TRY(Check(std::ranges::all_of(set.guides(), IsWellFormed), "a malformed guide"));
  }
  const pb::Sample& sample = cuboid.sample();
  SC_TRY(Check(sample.halvings() < 63 && sample.bin_bits() <= Bins::kMostBits &&
                   sample.row_halvings() < (sample.most_groups() == 0 ? 1 : 63),
               "a malformed sample"));
  for (const pb::Having& having : cuboid.having()) {
    SC_TRY(Check(IsComparable(cuboid, having.aggregate()), "a HAVING that it can't test"));
    SC_TRY(CheckSet(having.set()));
  }
  for (const pb::TopN::Order& order : cuboid.top().order()) {
    SC_TRY(Check((order.is_aggregate() ? IsComparable(cuboid, order.index())
                                       : std::cmp_less(order.index(), cuboid.keys_size())) &&
                     (!order.has_divisor() || IsComparable(cuboid, order.divisor())),
                 "an order that it can't follow"));
  }
  if (sample.most_groups() == 0) return {};
  const auto is_count = [](auto& aggregate) { return aggregate.function() == Aggregate::COUNT; };
  return Check(cuboid.sets_size() == 2 && !cuboid.sets(0).keys().empty() &&
                   cuboid.sets(0).aggregates_size() == 2 && cuboid.sets(1).keys().empty() &&
                   cuboid.sets(1).aggregates_size() == 1 && !cuboid.has_screen() &&
                   !cuboid.has_row_limit() && std::ranges::all_of(cuboid.aggregates(), is_count),
               "a sample with no count of its groups' rows");
}

// Gives a number above the ids of the columns that the cuboid's rows have.
Result<std::size_t> CheckGrain(const pb::Cuboid& cuboid, int max_depth) {
  SC_TRY(Check(pb::Cuboid::Grain_IsValid(cuboid.grain()), "an unknown grain"));
  const bool has_steps = cuboid.grain() == pb::Cuboid::STEPS;
  SC_TRY(Check(has_steps ? !cuboid.steps().empty() && cuboid.entity_aggregates().empty()
                         : cuboid.steps().empty(),
               "steps that don't suit its grain"));
  if (!has_steps) return cuboid.grain() == pb::Cuboid::FACTS ? kAnyColumns : 1;
  const auto check = [&](const Expr& expr, std::size_t columns) {
    return CheckExpr(expr, {.columns = columns, .has_outer = true, .depth = max_depth});
  };
  return std::to_underlying(kFirstUserColumn) +
         SC_TRY(relation::ShapesOf(cuboid, check)).back().width;
}

}  // namespace

Status Validate(const pb::Cuboid& cuboid, int max_depth) {
  if (cuboid.sets_size() > kMaxSets || cuboid.keys_size() > kMaxOutputs ||
      cuboid.aggregates_size() > kMaxOutputs || cuboid.entity_aggregates_size() > kMaxOutputs) {
    return Fail(
        code::kLimit,
        absl::StrCat("a query needs more than ", kMaxOutputs, " keys, aggregates or grouping sets"),
        "Split it into several queries.");
  }
  const std::size_t columns = SC_TRY(CheckGrain(cuboid, max_depth));
  SC_TRY(CheckEntityAggregates(cuboid, max_depth));
  const Scope scope{
      .entity_aggregates = EntityAggregates(cuboid), .columns = columns, .depth = max_depth};
  if (cuboid.has_filter()) SC_TRY(CheckExpr(cuboid.filter(), scope));
  for (const Expr& key : cuboid.keys()) SC_TRY(CheckExpr(key, scope));
  for (const Aggregate& aggregate : cuboid.aggregates()) {
    SC_TRY(Check(aggregate.function() < Aggregate::LIST, "an aggregate that is only for entities"));
    SC_TRY(Check(aggregate.function() != Aggregate::BUCKET_ROWS || IsCensus(cuboid),
                 "an aggregate that is only for a census"));
    SC_TRY(CheckAggregate(aggregate, scope));
  }
  SC_TRY(CheckOutputs(cuboid));
  if (!cuboid.has_screen()) return {};
  for (const pb::Screen::Key& key : cuboid.screen().keys()) SC_TRY(CheckExpr(key.expr(), scope));
  SC_TRY(CheckSet(cuboid.screen().wanted()));
  return Check(HasSoundScreen(cuboid), "a malformed screen");
}

}  // namespace shellcube::query
