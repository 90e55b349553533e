#include "postgres/logical/passes.h"
#include "postgres/logical/reach.h"
#include "postgres/plan/limits.h"

namespace shellcube::postgres::logical {
namespace {

// Whether the value is at least 1, and at least each of the ranks that it adds to the list.
bool AddRanksIn(const Plan& plan, Node* value, Vector<Column*>& ranks) {
  check_stack_depth();
  const auto add_all = [&](const List* parts) {
    return std::ranges::all_of(Each(parts),
                               [&](Node* part) { return AddRanksIn(plan, part, ranks); });
  };
  if (Column* column = plan.ColumnOf(value)) {
    if (const auto* passed = column->As<Passed>())
      return column->owner->As<Derived>() != nullptr && AddRanksIn(plan, passed->value, ranks);
    const auto* windowed = column->As<Windowed>();
    const auto* call = windowed != nullptr ? As<WindowFunc>(windowed->call) : nullptr;
    if (call == nullptr || !IsRank(*call)) return false;
    // However many rows come before it, they may all be tied.
    if (call->winfnoid != F_DENSE_RANK_) ranks.push_back(column);
    return true;
  }
  if (const auto* constant = As<Const>(value)) {
    return constant->consttype == INT4OID && !constant->constisnull &&
           DatumGetInt32(constant->constvalue) >= 1;
  }
  if (const auto* extreme = As<MinMaxExpr>(value))
    return extreme->op == IS_GREATEST && add_all(extreme->args);
  const OpExpr* operation = BinaryOperation(value);
  const std::string_view name = operation != nullptr ? BuiltinOperatorName(operation->opno) : "";
  return (name == "+" || name == "*") && add_all(operation->args);
}

// Whether a row that `source` lacked would only take its own rows from `rel`.
bool PassesRowsOf(Rel& rel, const Rel* source) {
  check_stack_depth();
  if (&rel == source) return true;
  if (const auto* join = rel.As<Join>()) {
    return std::ranges::any_of(join->members, [&](const Join::Member& member) {
      return !member.is_optional && PassesRowsOf(*member.rows, source);
    });
  }
  return (rel.As<Derived>() != nullptr || rel.As<Sort>() != nullptr) &&
         PassesRowsOf(*InputsOf(rel).front(), source);
}

// Whether none of the Window's results depends on rows that are later by that key.
bool IgnoresLaterRows(const Rel& rel, const SortKey& key) {
  return std::ranges::all_of(rel.columns, [&](Column* column) {
    const auto* windowed = column->As<Windowed>();
    if (windowed == nullptr) return true;
    const WindowSpec& window = *windowed->window;
    const auto* call = As<WindowFunc>(windowed->call);
    if (window.order.empty() ||
        (call != nullptr ? !IsRank(*call) : window.frame != WindowSpec::Frame::kUpToPeers))
      return false;
    const auto& [value, clause] = window.order.front();
    return equal(value, key.value) && clause->sortop == key.clause->sortop &&
           clause->nulls_first == key.clause->nulls_first;
  });
}

void Bound(const Plan& plan, Rel& filter, Column& rank, std::int64_t most) {
  Windowed& windowed = *rank.As<Windowed>();
  Rel& rel = *rank.owner;
  if (windowed.window->order.empty() || !PassesRowsOf(filter, &rel) ||
      !IgnoresLaterRows(rel, windowed.window->order.front()) || !IsClosed(plan, {{&rel}}))
    return;
  windowed.most_wanted = std::min(windowed.most_wanted.value_or(most), most);
}

}  // namespace

void BoundRanks(Plan& plan) {
  if (!plan.repartitions || plan.has_copies) return;
  for (Rel* rel : plan.rels()) {
    const auto* join = rel->As<Join>();
    for (Node* condition : Each(join != nullptr ? join->conditions : NIL)) {
      const std::optional<UpperBound> bound = AsUpperBound(condition);
      Vector<Column*> ranks;
      if (!bound || !AddRanksIn(plan, bound->value, ranks)) continue;
      for (Column* rank : ranks) Bound(plan, *rel, *rank, bound->most);
    }
  }
}

}  // namespace shellcube::postgres::logical
