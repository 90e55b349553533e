#include "postgres/lower/lowering.h"
#include "postgres/statistic.h"

namespace shellcube::postgres::logical {

Lowering::Lowering(Plan& plan)
    : plan_(plan),
      lowered_(plan.rels().size()),
      values_(plan.columns().size()),
      draft_{.table = plan.table} {
  tables_.reserve(kMaxJoinedTables + 1);  // References to them are kept.
}

Node* Lowering::Refuse(const char* obstacle, Node* expression) {
  plan_.Refuse(obstacle, part_);
  return expression != nullptr ? NullLike(expression) : makeBoolConst(false, true);
}

Request Lowering::Finish(Request results) {
  const Rows rows = RowsOf(*plan_.root);
  for (List** list : {&results.keys, &results.outputs, &results.limit})
    *list = AsList(Value(AsNode(*list)));
  for (Node* output : Each(plan_.failed() ? NIL : results.outputs)) {
    const auto* call = As<Aggref>(output);
    if (call != nullptr && !SuitsGroups(*call)) Refuse(Describe(draft_, output));
  }
  if (plan_.failed()) return results;
  results.table = plan_.table;
  results.per_entity = rows.per_entity;
  results.filter = rows.filter;
  for (auto& [joined, rel] : tables_) {
    if (!joined.is_resolved) Resolve(joined, results.filter);
  }
  CheckReads(results, rows);
  unified_.resize(static_cast<std::size_t>(list_length(draft_.entity_aggregates)));
  for (List** list : {&results.filter, &results.keys, &results.outputs})
    *list = AsList(Unified(AsNode(*list), results));
  for (auto& [joined, rel] : tables_)
    joined.table.keys = AsList(Unified(AsNode(joined.table.keys), results));
  AddTables(results);
  results.entity = plan_.entity_if_used();
  return results;
}

void Lowering::CheckReads(const Request& request, const Rows& rows) {
  Vector<const Rel*> own{rows.per_entity ? nullptr : rows.scan};
  List* evaluated = ListOf(request.filter, request.keys, request.outputs);
  for (const auto& [joined, rel] : tables_) {
    if (joined.table.is_lookup) continue;
    own.push_back(rel);
    evaluated = lappend(evaluated, MatchColumn(joined));
  }
  const auto is_other = [&](const Rel* read) { return !std::ranges::contains(own, read); };
  if (const Rel* other = FindRead(AsNode(evaluated), is_other))
    plan_.Refuse(kJoinOfFacts, StateOf(*other).tested_by);
}

Node* Lowering::Unified(Node* lowered, Request& request) {
  const auto* var = As<Var>(lowered);
  if (var == nullptr)
    return MapChildren(lowered, [&](Node* child) { return Unified(child, request); });
  const auto position = static_cast<std::size_t>(var->varattno - 1);
  if (var->varno != kEntityVarno)
    return IsJoined(var->varno) ? lowered : AsNode(WithVarno(*var, kFactsVarno));
  if (unified_[position] == nullptr) {
    const List* packed = AsList(Unified(Nth(draft_.entity_aggregates, var->varattno - 1), request));
    unified_[position] = AddEntityAggregate(request, UnpackAggregate(packed));
  }
  return unified_[position];
}

std::optional<Request> Lower(Plan& plan, const Request& results) {
  if (plan.failed()) return std::nullopt;
  const Request request = Lowering(plan).Finish(results);
  return plan.failed() ? std::nullopt : std::optional(request);
}

}  // namespace shellcube::postgres::logical
