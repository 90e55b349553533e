#include "postgres/request.h"

namespace shellcube::postgres {
namespace {

// Joined Vars aren't in the table, so they are shown as literals.
Node* Printable(Node* node) {
  auto* var = As<Var>(node);
  if (var == nullptr) return MapChildren(node, Printable);
  if (!IsJoined(var->varno)) return AsNode(WithVarno(*var, kFactsVarno));
  return AsNode(makeConst(UNKNOWNOID, -1, InvalidOid, -2,
                          CStringGetDatum(psprintf("column %d of joined table %d", var->varattno,
                                                   var->varno - kFirstJoinedVarno + 1)),
                          false, false));
}

}  // namespace

List* Pack(const Request& request) {
  List* numbers = NIL;
  for (const int number :
       {static_cast<int>(request.table), int{request.entity}, int{request.per_entity}, int{request.drops_ties}}) {
    numbers = lappend_int(numbers, number);
  }
  String* obstacle = request.obstacle != nullptr ? makeString(pstrdup(request.obstacle)) : nullptr;
  return ListOf(numbers, request.filter, request.keys, request.sets, request.outputs,
                request.having, request.order, request.limit, request.joins, obstacle);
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
 .drops_ties = list_nth_int(numbers, 3) != 0,
                  .joins = AsList(next())};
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

List* Pack(const JoinedTable& table) {
  return ListOf(BigintConstant(table.varno), makeBoolConst(table.is_outer, false),
                makeBoolConst(table.must_be_unique, false), table.rows, table.equalities,
                table.conditions);
}

JoinedTable UnpackJoin(const List* packed) {
  return {.varno = DatumGetInt32(Nth<Const>(packed, 0)->constvalue),
          .is_outer = DatumGetBool(Nth<Const>(packed, 1)->constvalue),
          .must_be_unique = DatumGetBool(Nth<Const>(packed, 2)->constvalue),
          .rows = Nth(packed, 3),
          .equalities = Nth<List>(packed, 4),
          .conditions = Nth<List>(packed, 5)};
}

bool ReadsJoinedTable(Node* expression) {
  const auto* var = As<Var>(expression);
  return var != nullptr ? IsJoined(var->varno) : AnyChild(expression, ReadsJoinedTable);
}

int OnlyJoinedTable(Node* expression) {
  int only = 0;
  const auto reads_other = [&](this auto self, Node* node) -> bool {
    const auto* var = As<Var>(node);
    if (var == nullptr) return IsA(node, Aggref) || AnyChild(node, self);
    if (only == 0) only = var->varno;
    return !IsJoined(var->varno) || var->varno != only;
  };
  return reads_other(expression) ? 0 : only;
}

List* JoinedVars(const Request& request, const JoinedTable& table) {
  List* vars = NIL;
  const auto collect = [&](this auto self, Node* node) -> void {
    const auto* var = As<Var>(node);
    if (var != nullptr && var->varno == table.varno) Intern(vars, node);
    ForEachChild(node, self);
  };
  collect(AsNode(
      ListOf(request.filter, request.keys, request.outputs, table.equalities, table.conditions)));
  return vars;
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
