#include "postgres/plan/exact_aggregates.h"

namespace shellcube::postgres {
namespace {

// InvalidOid if the extension has none. Users have no right to look in its schema.
Oid OwnFunction(const char* name, std::span<const Oid> types) {
  return GetSysCacheOid3(
      PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum(name),
      PointerGetDatum(buildoidvector(types.data(), static_cast<int>(types.size()))),
      ObjectIdGetDatum(get_namespace_oid("shellcube private", false)));
}

void MakeExact(Oid& function, Oid result) {
  if (result != FLOAT8OID || function >= FirstGenbkiObjectId) return;
  Oid* types = nullptr;
  int count = 0;
  get_func_signature(function, &types, &count);
  const Oid exact = OwnFunction(FunctionName(function), {types, static_cast<std::size_t>(count)});
  if (OidIsValid(exact)) function = exact;
}

Node* UnroundedCall(const char* name, std::span<const Oid> types, List* arguments) {
  return AsNode(makeFuncExpr(OwnFunction(name, types), BYTEAOID, arguments, InvalidOid, InvalidOid,
                             COERCE_EXPLICIT_CALL));
}

Oid SumFunction() { return OwnFunction("sum", {{BYTEAOID}}); }

}  // namespace

void UseExactAggregates(Node* node) {
  if (auto* call = As<Aggref>(node)) MakeExact(call->aggfnoid, call->aggtype);
  if (auto* call = As<WindowFunc>(node)) MakeExact(call->winfnoid, call->wintype);
  const auto* query = As<Query>(node);
  if (query != nullptr && !query->hasAggs && !query->hasWindowFuncs)
    return ForEachChildWithQueries(node, UseExactAggregates);
  ForEachChild(node, UseExactAggregates, QTW_IGNORE_JOINALIASES);
}

Node* UnroundedProduct(Node* value, Node* count) {
  if (exprType(value) == FLOAT8OID)
    value = UnroundedCall("unrounded", {{FLOAT8OID}}, ListOf(value));
  return UnroundedCall("times", {{BYTEAOID, INT8OID}}, ListOf(value, count));
}

Node* SumOfUnrounded(Node* value, Expr* filter) {
  Aggref* call = AggregateCall(SumFunction(), ListOf(value));
  call->aggfilter = Copy(filter);
  return AsNode(call);
}

bool IsSumOfUnrounded(const Aggref& call) { return call.aggfnoid == SumFunction(); }

}  // namespace shellcube::postgres
