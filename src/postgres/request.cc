#include "postgres/request.h"

namespace shellcube::postgres {
namespace {

// Joined Vars aren't in the table, so they are shown as calls.
Node* Printable(Node* node) {
  auto* var = As<Var>(node);
  if (var == nullptr) return MapChildren(node, Printable);
  if (var->varno != kJoinedVarno) {
    return AsNode(
        makeVar(kFactsVarno, var->varattno, var->vartype, var->vartypmod, var->varcollid, 0));
  }
  return AsNode(makeConst(UNKNOWNOID, -1, InvalidOid, -2,
                          CStringGetDatum(psprintf("joined column %d", var->varattno)), false,
                          false));
}

}  // namespace

List* Pack(const Request& request) {
  List* numbers = NIL;
  for (const int number :
       {static_cast<int>(request.table), int{request.entity}, int{request.per_entity}}) {
    numbers = lappend_int(numbers, number);
  }
  String* obstacle = request.obstacle != nullptr ? makeString(pstrdup(request.obstacle)) : nullptr;
  return ListOf(numbers, request.filter, request.keys, request.sets, request.outputs,
                request.having, request.order, request.limit, request.joined_rows,
                request.join_conditions, obstacle);
}

Request Unpack(const List* packed) {
  int field = 0;
  const auto next = [&] { return list_nth(packed, field++); };
  const List* numbers = AsList(next());
  Request request{.table = static_cast<Oid>(list_nth_int(numbers, 0)),
                  .entity = static_cast<AttrNumber>(list_nth_int(numbers, 1)),
                  .per_entity = list_nth_int(numbers, 2) != 0,
                  .filter = AsList(next()),
                  .keys = AsList(next()),
                  .sets = AsList(next()),
                  .outputs = AsList(next()),
                  .having = AsList(next()),
                  .order = AsList(next()),
                  .limit = AsList(next()),
                  .joined_rows = AsNode(next()),
                  .join_conditions = AsList(next())};
  if (void* obstacle = next()) request.obstacle = strVal(obstacle);
  return request;
}

Node* ArgumentFor(Node* argument, List*& arguments) {
  Param* parameter = makeNode(Param);
  parameter->paramkind = PARAM_EXTERN;
  parameter->paramid = Intern(arguments, argument) + 1;
  parameter->paramtype = exprType(argument);
  parameter->paramtypmod = exprTypmod(argument);
  parameter->paramcollid = exprCollation(argument);
  parameter->location = -1;
  return AsNode(parameter);
}

bool IsJoinedOnly(Node* expression) {
  const auto reads_facts = [](this auto self, Node* node) -> bool {
    const auto* var = As<Var>(node);
    return IsA(node, Aggref) || (var != nullptr && var->varno != kJoinedVarno) ||
           AnyChild(node, self);
  };
  return HasVarno(expression, kJoinedVarno) && !reads_facts(expression);
}

bool DependsOnFacts(Node* expression) {
  return expression != nullptr &&
         (IsA(expression, Var) || IsA(expression, Aggref) || AnyChild(expression, DependsOnFacts));
}

const char* Describe(Oid table, Node* expression) {
  return deparse_expression(Printable(expression), deparse_context_for(get_rel_name(table), table),
                            false, false);
}

}  // namespace shellcube::postgres
