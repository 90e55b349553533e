#include "query/relation/early_groups.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "query/cuboid/building.h"
#include "query/relation/shape.h"

namespace shellcube::query::relation {
namespace {

using pb::Call;
using pb::Expr;
using pb::Step;
using Exchange = Step::Exchange;

Expr Constant(std::int64_t value) {
  Expr constant = Node(Expr::CONSTANT, false);
  constant.set_value(value);
  return constant;
}

// A Project of what the Group reads, the Exchange of those columns, and the Group of their totals.
struct Rewritten {
  Rewritten(const Exchange& old_exchange, const Step::Group& old_group)
      : exchange(old_exchange), group(old_group) {
    for (Expr& key : *exchange.mutable_keys()) key = ColumnOf(key, Exchange::KEY);
    for (Expr& key : *group.mutable_keys()) key = ColumnOf(key, Exchange::KEY);
    for (Call& call : *group.mutable_calls()) Split(call);
  }

  Expr ColumnOf(const Expr& value, Exchange::Total total) {
    int at = 0;
    while (at < project.columns_size() &&
           !(exchange.totals(at) == total && SameExpr(project.columns(at), value)))
      ++at;
    if (at == project.columns_size()) {
      *project.add_columns() = value;
      exchange.add_totals(total);
    }
    Expr column = Node(Expr::COLUMN, value.is_double());
    column.set_value(at);
    return column;
  }

  void Split(Call& call) {
    const Expr zero = Constant(0);
    const Expr one = Constant(1);
    const bool counts_rows = call.function() == Call::COUNT && !call.distinct();
    Expr value = call.args().empty() ? one : call.args(0);
    if (counts_rows && !call.args().empty()) {
      const Expr is_counted = IsNotNull(value);
      value = Node(Expr::CASE, false, {&is_counted, &one, &zero});
    }
    if (call.has_filter()) {
      const Expr none = counts_rows ? zero : Node(Expr::NULL_VALUE, value.is_double());
      value = Node(Expr::CASE, value.is_double(), {&call.filter(), &value, &none});
    }
    if (counts_rows) call.set_function(Call::SUM);
    call.clear_filter();
    call.clear_args();
    *call.add_args() = ColumnOf(value, call.distinct()                ? Exchange::KEY
                                       : call.function() == Call::SUM ? Exchange::SUM
                                       : call.function() == Call::MIN ? Exchange::MIN
                                                                      : Exchange::MAX);
  }

  Step::Project project;
  Exchange exchange;
  Step::Group group;
};

// A partial sum of doubles would be rounded.
bool HasTotals(const Call& call) {
  return call.function() <= Call::MAX &&
         (call.function() != Call::SUM || !call.args(0).is_double());
}

// Nothing unless the step is such a Group, of that Exchange's rows.
std::optional<Rewritten> Rewrite(const pb::Cuboid& cuboid, int index) {
  const Step& step = cuboid.steps(index);
  if (!step.has_group() || step.group().keeps_empty() || MayHeedOrder(step) ||
      !std::ranges::all_of(step.group().calls(), HasTotals))
    return std::nullopt;
  const Step& input = cuboid.steps(static_cast<int>(step.inputs(0)));
  const auto reads_input = [&](const Step& other) {
    return std::ranges::contains(other.inputs(), step.inputs(0));
  };
  if (!input.has_exchange() || input.exchange().to_entities() ||
      std::ranges::count_if(cuboid.steps(), reads_input) != 1)
    return std::nullopt;
  bool reads_outer = false;
  bool can_fail = false;
  ForEachUse(step, 0, [&](Use use) {
    can_fail |= CanFail(use.expr);
    ForEachLeaf(use.expr, [&](const Expr& leaf) { reads_outer |= leaf.op() == Expr::OUTER; });
  });
  // A join's second input fails only for the owners that its first has.
  const bool may_be_skipped =
      std::ranges::any_of(cuboid.steps() | std::views::drop(index),
                          [](auto& later) { return later.inputs_size() > 1; });
  if (reads_outer || (can_fail && may_be_skipped)) return std::nullopt;
  return Rewritten(input.exchange(), step.group());
}

void Insert(Step step, int index, pb::Cuboid& cuboid) {
  auto& steps = *cuboid.mutable_steps();
  for (Step& later : steps | std::views::drop(index)) {
    for (std::uint32_t& input : *later.mutable_inputs())
      input += std::cmp_greater_equal(input, index) ? 1 : 0;
    ForEachUse(later, 0, [&](Use use) {
      ForEachLeaf(use.expr, [&](const Expr& leaf) {
        if (leaf.op() != Expr::OUTER || std::cmp_less(OuterPlace(leaf).step, index)) return;
        // NOLINTNEXTLINE(*-const-cast): it is part of `later`.
        const_cast<Expr&>(leaf).set_value(leaf.value() + (std::int64_t{1} << 32));
      });
    });
  }
  *steps.Add() = std::move(step);
  std::rotate(steps.pointer_begin() + index, steps.pointer_end() - 1, steps.pointer_end());
}

}  // namespace

void GroupBeforeSending(pb::Cuboid& cuboid) {
  for (int index = 0; index < cuboid.steps_size(); ++index) {
    std::optional<Rewritten> rewritten = Rewrite(cuboid, index);
    if (!rewritten) continue;
    const auto at = static_cast<int>(cuboid.steps(index).inputs(0));
    Step project;
    project.add_inputs(cuboid.steps(at).inputs(0));
    *project.mutable_project() = std::move(rewritten->project);
    Insert(std::move(project), at, cuboid);
    cuboid.mutable_steps(at + 1)->set_inputs(0, at);
    *cuboid.mutable_steps(at + 1)->mutable_exchange() = std::move(rewritten->exchange);
    *cuboid.mutable_steps(++index)->mutable_group() = std::move(rewritten->group);
  }
}

}  // namespace shellcube::query::relation
