#include "postgres/plan/medians.h"

#include "postgres/plan/subqueries.h"

extern "C" {
#include <catalog/dependency.h>
#include <commands/extension.h>
}

namespace shellcube::postgres {
namespace {

Const* Half() {
  return makeConst(FLOAT8OID, -1, InvalidOid, sizeof(double), Float8GetDatum(0.5), false, true);
}

}  // namespace

bool IsMedianFunction(Oid function) {
  return function >= FirstNormalObjectId && std::string_view(FunctionName(function)) == "median" &&
         getExtensionOfObject(ProcedureRelationId, function) ==
             get_extension_oid("shellcube", false);
}

void SpellOutMedians(Node* node) {
  auto* call = As<Aggref>(node);
  if (call != nullptr && call->aggdistinct == NIL && call->aggorder == NIL &&
      IsMedianFunction(call->aggfnoid)) {
    call->aggfnoid = F_PERCENTILE_CONT_FLOAT8_FLOAT8;
    call->aggkind = AGGKIND_ORDERED_SET;
    call->aggargtypes = lcons_oid(FLOAT8OID, call->aggargtypes);
    call->aggdirectargs = ListOf(Half());
    call->aggorder = ListOf(DefaultOrder(*Nth<TargetEntry>(call->args, 0), 1));
  }
  const auto* query = As<Query>(node);
  if (query != nullptr && !query->hasAggs) return ForEachChildWithQueries(node, SpellOutMedians);
  ForEachChild(node, SpellOutMedians, QTW_IGNORE_JOINALIASES);
}

}  // namespace shellcube::postgres
