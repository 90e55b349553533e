#include "postgres/lower/parts.h"

#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

// Whether the nodes compute a function themselves. It errs towards no.
bool IsNative(Node* node) {
  static constexpr auto kOperators =
      std::to_array<std::string_view>({"+", "-", "*", "/", "=", "<>", "<", "<=", ">", ">="});
  static constexpr auto kFunctions = std::to_array<std::string_view>(
      {"numeric", "float8", "int4", "int8", "abs", "floor", "ceil", "round"});
  if (const auto* call = As<FuncExpr>(node)) {
    return call->funcid < FirstGenbkiObjectId && call->funcid != F_NUMERIC_FLOAT8 &&
           call->funcid != F_NUMERIC_NUMERIC_INT4 &&
           std::ranges::contains(kFunctions, get_func_name(call->funcid));
  }
  if (const auto* operation = As<OpExpr>(node)) {
    return operation->opfuncid != F_NUMERIC_DIV && exprType(node) != INTERVALOID &&
           std::ranges::contains(kOperators, BuiltinOperatorName(operation->opno));
  }
  return !IsA(node, RowExpr) && !IsA(node, ArrayExpr) && !IsA(node, CoerceViaIO);
}

bool MayTabulate(const Request& request, Node* node, bool is_in_part) {
  const std::optional<EntityAggregate> aggregate = EntityAggregateOf(request, node);
  if (const Aggref* call = aggregate ? aggregate->call : As<Aggref>(node)) {
    if (call->aggfnoid == F_ANY_VALUE) return false;
    const bool is_of_part = aggregate && aggregate->is_of_part;
    const bool adds =
        StatisticOf(*call) == Statistic::kSum || StatisticOf(*call) == Statistic::kAverage;
    // The nodes can add up quotients, but can't keep such a sum for each part.
    const OpExpr* division = call->aggstar ? nullptr : BinaryOperation(ArgumentOf(*call));
    if (!is_of_part && adds && call->aggdistinct == NIL && division != nullptr &&
        division->opfuncid == F_NUMERIC_DIV)
      return MayTabulate(request, AsNode(ListOf(division->args, call->aggfilter)), false);
    if (is_of_part) is_in_part = adds;
    if (aggregate)
      node =
          AsNode(ListOf(call->args, call->aggfilter, aggregate->low.value, aggregate->high.value));
  } else if (!IsNative(node) &&
             (is_in_part ? exprType(node) == NUMERICOID : HasVarno(node, kEntityVarno))) {
    return true;
  }
  return AnyChild(node, [&](Node* child) { return MayTabulate(request, child, is_in_part); });
}

}  // namespace

bool MayTabulateParts(const Request& request) {
  return MayTabulate(request, AsNode(ListOf(request.filter, request.keys, request.outputs)), false);
}

void FilterPartsByKeys(Request& request) {
  for (Node* condition : Each(request.filter)) {
    Node* whole = WithInputs(request, condition);
    bool is_over_keys = !MayFailAtAnyDepth(whole) && !ReadsJoinedTable(whole);
    const auto over_facts = [&](this auto self, Node* node) -> Node* {
      const std::optional<EntityAggregate> aggregate = EntityAggregateOf(request, node);
      if (!aggregate) return MapChildren(node, self);
      const Aggref& call = *aggregate->call;
      if (!aggregate->is_of_part && !aggregate->has_range()) return node;
      is_over_keys = is_over_keys && call.aggfnoid == F_ANY_VALUE && call.aggfilter == nullptr &&
                     list_member(request.part_keys, ArgumentOf(call)) && HasOneImage(node);
      return is_over_keys ? ArgumentOf(call) : node;
    };
    Node* filter = over_facts(condition);
    if (is_over_keys) request.part_filter = lappend(list_copy(request.part_filter), filter);
  }
}

}  // namespace shellcube::postgres
