#include "postgres/request.h"

#include "postgres/steps/step.h"

namespace shellcube::postgres {
namespace {

Node* Literal(const char* text) {
  return AsNode(makeConst(UNKNOWNOID, -1, InvalidOid, -2, CStringGetDatum(text), false, false));
}

const char* DescribeRange(const Request& request, const EntityAggregate& count) {
  const auto end = [&](const EntityAggregate::Bound& bound) {
    return bound.value != nullptr ? Describe(request, bound.value) : "";
  };
  return psprintf("%s within %c%s, %s%c", Describe(request, AsNode(count.call)),
                  count.low.is_open ? '(' : '[', end(count.low), end(count.high),
                  count.high.is_open ? ')' : ']');
}

// What SQL has no way to write is shown as a literal.
Node* Printable(const Request& request, Node* node) {
  CHECK_FOR_INTERRUPTS();
  if (const std::optional<EntityAggregate> aggregate = EntityAggregateOf(request, node)) {
    return aggregate->has_range() ? Literal(DescribeRange(request, *aggregate))
                                  : Printable(request, AsNode(aggregate->call));
  }
  if (const auto* call = As<WindowFunc>(node)) {
    node = AsNode(makeFuncExpr(call->winfnoid, call->wintype, call->args, InvalidOid, InvalidOid,
                               COERCE_EXPLICIT_CALL));
  }
  const auto* var = As<Var>(node);
  if (var == nullptr)
    return MapChildren(node, [&](Node* child) { return Printable(request, child); });
  if (!IsJoined(var->varno)) return AsNode(WithVarno(*var, kFactsVarno));
  return Literal(
      psprintf("column %d of joined table %d", var->varattno, var->varno - kFirstJoinedVarno + 1));
}

Node* ReferenceTo(int position, const Aggref& call) {
  if (position >= PG_INT16_MAX) {
    Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED, "the query has too many aggregates for each entity",
          "Split it.");
  }
  return AsNode(makeVar(kEntityVarno, static_cast<AttrNumber>(position + 1), call.aggtype, -1,
                        call.aggcollid, 0));
}

}  // namespace

List* Pack(const EntityAggregate& aggregate) {
  return ListOf(aggregate.call, aggregate.low.value, makeBoolConst(aggregate.low.is_open, false),
                aggregate.high.value, makeBoolConst(aggregate.high.is_open, false));
}

EntityAggregate UnpackAggregate(const List* packed) {
  const auto flag = [&](int field) { return DatumGetBool(Nth<Const>(packed, field)->constvalue); };
  return {.call = Nth<Aggref>(packed, 0),
          .low = {.value = Nth(packed, 1), .is_open = flag(2)},
          .high = {.value = Nth(packed, 3), .is_open = flag(4)}};
}

std::optional<EntityAggregate> EntityAggregateOf(const Request& request, Node* node) {
  const auto* var = As<Var>(node);
  if (var == nullptr || var->varno != kEntityVarno) return std::nullopt;
  return UnpackAggregate(Nth<List>(request.entity_aggregates, var->varattno - 1));
}

Node* AddEntityAggregate(Request& request, const EntityAggregate& aggregate) {
  return ReferenceTo(Intern(request.entity_aggregates, Pack(aggregate)), *aggregate.call);
}

Node* AppendEntityAggregate(Request& request, const EntityAggregate& aggregate) {
  request.entity_aggregates = lappend(request.entity_aggregates, Pack(aggregate));
  return ReferenceTo(list_length(request.entity_aggregates) - 1, *aggregate.call);
}

Node* WithInputs(const Request& request, Node* expression) {
  List* all = ListOf(expression);
  Bitmapset* seen = nullptr;
  const auto collect = [&](this auto self, Node* node) -> void {
    const auto* var = As<Var>(node);
    if (var == nullptr) return ForEachChild(node, self);
    if (var->varno != kEntityVarno || bms_is_member(var->varattno, seen)) return;
    seen = bms_add_member(seen, var->varattno);
    all = lappend(all, Nth(request.entity_aggregates, var->varattno - 1));
    self(AsNode(llast(all)));
  };
  if (request.entity_aggregates != NIL) collect(expression);
  return AsNode(all);
}

List* Pack(const Request& request) {
  List* numbers = NIL;
  for (const int number :
       {static_cast<int>(request.table), int{request.entity}, int{request.per_entity},
        int{request.drops_ties}, request.partition_keys, int{request.counts_ties_once}}) {
    numbers = lappend_int(numbers, number);
  }
  String* obstacle = request.obstacle != nullptr ? makeString(pstrdup(request.obstacle)) : nullptr;
  return ListOf(numbers, request.filter, request.keys, request.sets, request.outputs,
                request.having, request.order, request.limit, request.entity_aggregates,
                request.joins, request.steps, request.supplied, request.safe_arguments, obstacle);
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
                  .partition_keys = list_nth_int(numbers, 4),
                  .counts_ties_once = list_nth_int(numbers, 5) != 0,
                  .entity_aggregates = AsList(next()),
                  .joins = AsList(next()),
                  .steps = AsList(next()),
                  .supplied = AsList(next()),
                  .safe_arguments = AsList(next())};
  if (void* obstacle = next()) request.obstacle = strVal(obstacle);
  return request;
}

Node* ArgumentFor(Node* argument, List*& arguments) {
  Param* parameter = makeNode(Param);
  parameter->paramkind = PARAM_EXTERN;
  const bool may_share = !checkExprHasSubLink(argument) || IsRepeatable(argument);
  if (!may_share) arguments = lappend(arguments, argument);
  parameter->paramid = may_share ? Intern(arguments, argument) + 1 : list_length(arguments);
  parameter->paramtype = exprType(argument);
  parameter->paramtypmod = exprTypmod(argument);
  parameter->paramcollid = exprCollation(argument);
  parameter->location = -1;
  return AsNode(parameter);
}

List* Pack(const JoinedTable& table) {
  return ListOf(BigintConstant(table.varno), makeBoolConst(table.is_outer, false),
                makeBoolConst(table.is_lookup, false), makeBoolConst(table.must_be_unique, false),
                makeBoolConst(table.must_differ, false), table.rows, table.keys, table.conditions);
}

JoinedTable UnpackJoin(const List* packed) {
  return {.varno = DatumGetInt32(Nth<Const>(packed, 0)->constvalue),
          .is_outer = DatumGetBool(Nth<Const>(packed, 1)->constvalue),
          .is_lookup = DatumGetBool(Nth<Const>(packed, 2)->constvalue),
          .must_be_unique = DatumGetBool(Nth<Const>(packed, 3)->constvalue),
          .must_differ = DatumGetBool(Nth<Const>(packed, 4)->constvalue),
          .rows = Nth(packed, 5),
          .keys = Nth<List>(packed, 6),
          .conditions = Nth<List>(packed, 7)};
}

List* Pack(const JoinKey& key) {
  return ListOf(key.facts, key.joined, makeBoolConst(key.matches_null, false));
}

JoinKey UnpackKey(const List* packed) {
  return {.facts = Nth(packed, 0),
          .joined = Nth(packed, 1),
          .matches_null = DatumGetBool(Nth<Const>(packed, 2)->constvalue)};
}

bool IsInEverySet(const Request& request, int key) {
  return std::ranges::all_of(Each<List>(request.sets),
                             [&](const List* set) { return list_member_int(set, key); });
}

List* RowExpressions(const Request& request) {
  return ListOf(request.filter, request.keys, request.outputs, request.entity_aggregates);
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

List* JoinedVars(Node* expressions, int varno) {
  List* vars = NIL;
  const auto collect = [&](this auto self, Node* node) -> void {
    const auto* var = As<Var>(node);
    if (var != nullptr && var->varno == varno) Intern(vars, node);
    ForEachChild(node, self);
  };
  collect(expressions);
  return vars;
}

bool DependsOnFacts(Node* expression) {
  return expression != nullptr &&
         (IsA(expression, Var) || IsA(expression, Aggref) || AnyChild(expression, DependsOnFacts));
}

const char* Describe(const Request& request, Node* expression) {
  // PostgreSQL finds the fields of an anonymous record only in the query that made it. A joined
  // table's column is printed with no type at all.
  const auto reads_record = [](this auto self, Node* node) -> bool {
    const Oid row =
        IsA(node, FieldSelect) ? exprType(AsNode(castNode(FieldSelect, node)->arg)) : InvalidOid;
    return row == RECORDOID || row == UNKNOWNOID || AnyChild(node, self);
  };
  Node* printable = Printable(request, expression);
  if (printable != nullptr && reads_record(printable)) return "an expression of a record's field";
  List* names = request.steps != NIL
                    ? NamesOfSteps(request)
                    : deparse_context_for(get_rel_name(request.table), request.table);
  return deparse_expression(printable, names, false, false);
}

}  // namespace shellcube::postgres
