#include "postgres/plan/sorted_picks.h"

#include "postgres/properties.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {

// It gives its first value that isn't NULL. Later sort keys only order values that are alike.
void SimplifySortedPicks(Node* node) {
  ForEachChild(node, SimplifySortedPicks, QTW_IGNORE_JOINALIASES);
  auto* call = As<Aggref>(node);
  if (call == nullptr || call->aggfnoid != F_ANY_VALUE || call->aggorder == NIL) return;
  auto* first = Nth<SortGroupClause>(call->aggorder, 0);
  Node* value = ArgumentOf(*call);
  const Oid extreme = BuiltinFunction(first->reverse_sort ? "max" : "min", exprType(value));
  if (OidIsValid(extreme) && HasOneImage(value) && IsDefaultOrder(*first, exprType(value)) &&
      get_sortgroupclause_expr(first, call->args) == value) {
    call->aggfnoid = extreme;
  }
}

}  // namespace shellcube::postgres
