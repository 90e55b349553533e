// A subquery is computed for each outer row, over all the rows of its owner. One key of an exchange
// may have thousands, so there a subquery of totals becomes groups, which are computed once.
#include "postgres/compile/operand.h"
#include "postgres/statistic.h"
#include "postgres/steps/lowering.h"

namespace shellcube::postgres::logical {
namespace {

// The groups of no outer row are computed too, so nothing in them may fail.
bool SuitsGroups(const Aggref& call, const Step& input) {
  return StatisticOf(call) && ReadsOnly(AsNode(Shallow(&call)), input) &&
         (call.aggfilter == nullptr || !MayFail(AsNode(call.aggfilter))) &&
         std::ranges::none_of(Each<TargetEntry>(call.args),
                              [](auto* argument) { return MayFail(AsNode(argument->expr)); });
}

// Where there is no group, a count is 0 and any other total is NULL.
Node* WithZeroCounts(Node* value, const Step& totals) {
  for (const auto& [column, defined] : std::views::zip(Each(totals.columns), Each(totals.values))) {
    const auto* call = As<Aggref>(defined);
    if (call == nullptr || !equal(column, value) ||
        (StatisticOf(*call) != Statistic::kCount && StatisticOf(*call) != Statistic::kPairCount))
      continue;
    return Choice(IsNotNullTest(value), value, BigintConstant(0));
  }
  return MapChildren(value, [&](Node* part) { return WithZeroCounts(part, totals); });
}

}  // namespace

Node* StepLowering::JoinToGroups(Step& totals, Node* value, Step*& rows) {
  if (totals.kind != Step::Kind::kGroup || !totals.keeps_more || plan_.failed()) return nullptr;
  Step& filter = *totals.inputs.front();
  if (filter.kind != Step::Kind::kFilter) return nullptr;
  const Step& input = *filter.inputs.front();
  const auto suits = [&](Node* call) {
    return IsA(call, Aggref) && SuitsGroups(*As<Aggref>(call), input);
  };
  if (!input.HasSource() || !StandsAlone(input) || !std::ranges::all_of(Each(totals.values), suits))
    return nullptr;
  List* own_conditions = NIL;
  Vector<Equated> keys;
  for (Node* condition : Each(filter.conditions)) {
    const Vector<Equated> equated = EqualitiesOf(input, ListOf(condition));
    if (ReadsOnly(condition, input) && !MayFail(condition)) {
      own_conditions = lappend(own_conditions, condition);
    } else if (equated.size() == 1 && !equated[0].matches_null && !MayFail(equated[0].own)) {
      keys.push_back(equated[0]);
    } else {
      return nullptr;
    }
  }
  if (keys.empty()) return nullptr;

  filter.conditions = own_conditions;
  Step* groups =
      NewStep(Step::Kind::kGroup, {own_conditions != NIL ? &filter : filter.inputs.front()});
  rows = JoinOf(pb::Step::Join::LEFT, rows, groups);
  for (const Equated& key : keys) {
    OpExpr* test = Shallow(key.test);
    test->args = list_copy(test->args);
    list_nth_cell(test->args, Nth(test->args, 0) == key.own ? 0 : 1)->ptr_value =
        Define(*groups, key.own);
    rows->conditions = lappend(rows->conditions, test);
  }
  groups->columns = list_concat(groups->columns, totals.columns);
  groups->values = list_concat(groups->values, totals.values);
  return WithZeroCounts(value, totals);
}

}  // namespace shellcube::postgres::logical
