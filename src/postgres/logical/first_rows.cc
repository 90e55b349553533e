#include "postgres/logical/passes.h"
#include "postgres/plan/limits.h"
#include "postgres/statistic.h"

namespace shellcube::postgres::logical {
namespace {

const WindowFunc* FunctionOf(Column* column) {
  const auto* windowed = column != nullptr ? column->As<Windowed>() : nullptr;
  return windowed != nullptr ? As<WindowFunc>(windowed->call) : nullptr;
}

// Whether it is a window's, and may depend on the order of tied rows.
bool HeedsTies(Column* column) {
  const auto* windowed = column->As<Windowed>();
  if (windowed == nullptr) return false;
  const auto* total = As<Aggref>(windowed->call);
  return total == nullptr || windowed->window->frame == WindowSpec::Frame::kOther ||
         (!windowed->window->order.empty() && (!StatisticOf(*total) || HeedsOrder(*total)));
}

// `output` is a column of a Derived, whose other rows nothing needs unless it is 1.
void KeepFirstRanks(Plan& plan, Column& output) {
  Rel& derived = *output.owner;
  Rel** input = &derived.As<Derived>()->input;
  if (auto* sort = (*input)->As<Sort>()) input = &sort->input;
  Column* rank = plan.ColumnOf(output.As<Passed>()->value);
  const WindowFunc* call = FunctionOf(rank);
  // Any other function of order would have to agree with it on which of tied rows is first.
  const auto is_other = [&](Column* column) {
    return column != rank && (plan.has_copies || HeedsTies(column));
  };
  if (call == nullptr || !IsRank(*call) || rank->owner != *input ||
      std::ranges::any_of((*input)->columns, is_other)) {
    return;
  }
  const WindowSpec& window = *rank->As<Windowed>()->window;
  *input = plan.Add(First{.input = *input,
                          .partition = window.partition,
                          .order = window.order,
                          .keeps_ties = call->winfnoid != F_ROW_NUMBER},
                    (*input)->part);
  rank->definition = Passed{BigintConstant(1)};
  for (Column* column : derived.columns) {
    Node*& value = column->As<Passed>()->value;
    value = plan.Add({.definition = Passed{value}, .owner = *input, .part = column->part}, value);
  }
}

// Follows a column that must be 1, and so not NULL, down through joins and subqueries.
void RequireOne(Plan& plan, Column* column) {
  if (column == nullptr) return;
  if (const auto* nullable = column->As<Nullable>())
    return RequireOne(plan, plan.ColumnOf(nullable->value));
  const auto* derived = column->As<Passed>() != nullptr ? column->owner->As<Derived>() : nullptr;
  if (derived == nullptr) return;
  if (derived->input->As<Join>() == nullptr) return KeepFirstRanks(plan, *column);
  RequireOne(plan, plan.ColumnOf(column->As<Passed>()->value));
}

}  // namespace

void FindFirstRows(Plan& plan) {
  if (std::ranges::none_of(plan.columns(), FunctionOf)) return;
  const auto search = [&](const List* conditions, const Rel* only) {
    for (Node* condition : Each(conditions)) {
      const std::optional<UpperLimit> limit = AsUpperLimit(condition);
      Column* column = limit && limit->most == 1 ? plan.ColumnOf(AsNode(limit->column)) : nullptr;
      if (column != nullptr && (only == nullptr || column->owner == only)) RequireOne(plan, column);
    }
  };
  for (Rel* rel : Vector<Rel*>(plan.rels().begin(), plan.rels().end())) {
    const auto* join = rel->As<Join>();
    if (join == nullptr) continue;
    search(join->conditions, nullptr);
    for (const Join::Member& member : join->members) search(member.on, member.rows);
  }
}

}  // namespace shellcube::postgres::logical
