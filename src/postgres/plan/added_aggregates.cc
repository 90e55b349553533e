#include "postgres/plan/added_aggregates.h"

#include "postgres/plan/subqueries.h"
#include "postgres/statistic.h"

extern "C" {
#include <catalog/dependency.h>
#include <commands/extension.h>
}

namespace shellcube::postgres {
namespace {

Const* Half() {
  return makeConst(FLOAT8OID, -1, InvalidOid, sizeof(double), Float8GetDatum(0.5), false, true);
}

void SpellOutMedian(Aggref& call) {
  if (call.aggorder != NIL) return;
  call.aggfnoid = F_PERCENTILE_CONT_FLOAT8_FLOAT8;
  call.aggkind = AGGKIND_ORDERED_SET;
  call.aggargtypes = lcons_oid(FLOAT8OID, call.aggargtypes);
  call.aggdirectargs = ListOf(Half());
  call.aggorder = ListOf(DefaultOrder(*Nth<TargetEntry>(call.args, 0), 1));
}

void SpellOutLast(Aggref& call) {
  if (call.aggorder == NIL || !HasDefaultOrders(call)) return;
  for (auto* clause : Each<SortGroupClause>(call.aggorder)) {
    clause->sortop = get_commutator(clause->sortop);
    clause->reverse_sort = !clause->reverse_sort;
    clause->nulls_first = !clause->nulls_first;
  }
  call.aggfnoid = F_ANY_VALUE;
}

void SpellOut(Aggref& call) {
  if (call.aggdistinct != NIL) return;
  if (IsAddedAggregate(call.aggfnoid)) {
    const std::string_view name = FunctionName(call.aggfnoid);
    if (name == "median") SpellOutMedian(call);
    if (name == "first") call.aggfnoid = F_ANY_VALUE;
    if (name == "last") SpellOutLast(call);
  } else if (call.aggfnoid < FirstGenbkiObjectId && call.aggtype == FLOAT8OID &&
             call.aggorder == NIL && list_length(call.args) == 1 &&
             exprType(ArgumentOf(call)) == FLOAT4OID) {
    call.aggfnoid = BuiltinFunction(FunctionName(call.aggfnoid), FLOAT8OID);
    call.aggargtypes = lappend_oid(NIL, FLOAT8OID);
    Nth<TargetEntry>(call.args, 0)->expr = AsExpr(CastTo(FLOAT8OID, ArgumentOf(call)));
  }
}

}  // namespace

bool IsAddedAggregate(Oid function) {
  static constexpr auto kNames = std::to_array<std::string_view>({"median", "first", "last"});
  return function >= FirstNormalObjectId && std::ranges::contains(kNames, FunctionName(function)) &&
         getExtensionOfObject(ProcedureRelationId, function) ==
             get_extension_oid("shellcube", false);
}

void SpellOutAggregates(Node* node) {
  if (auto* call = As<Aggref>(node)) SpellOut(*call);
  const auto* query = As<Query>(node);
  if (query != nullptr && !query->hasAggs) return ForEachChildWithQueries(node, SpellOutAggregates);
  ForEachChild(node, SpellOutAggregates, QTW_IGNORE_JOINALIASES);
}

}  // namespace shellcube::postgres
