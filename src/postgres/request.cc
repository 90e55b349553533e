#include "postgres/request.h"

namespace shellcube::postgres {
namespace {

// The bits of a RangeCount's flags, for the lower bound. The upper bound's are the next two.
constexpr int kHasBound = 1;
constexpr int kIsOpen = 2;

Node* Literal(const char* text) {
  return AsNode(makeConst(UNKNOWNOID, -1, InvalidOid, -2, CStringGetDatum(text), false, false));
}

const char* DescribeRange(Oid table, const Aggref& call, const RangeCount& range) {
  Aggref* count = Shallow(&call);
  count->aggdirectargs = NIL;
  const auto end = [&](const RangeCount::Bound& bound) {
    return bound.value != nullptr ? Describe(table, bound.value) : "";
  };
  return psprintf("%s within %c%s, %s%c", Describe(table, AsNode(count)),
                  range.low.is_open ? '(' : '[', end(range.low), end(range.high),
                  range.high.is_open ? ')' : ']');
}

// What SQL has no way to write is shown as a literal.
Node* Printable(Oid table, Node* node) {
  const auto* call = As<Aggref>(node);
  if (const std::optional<RangeCount> range = call != nullptr ? RangeOf(*call) : std::nullopt) {
    return Literal(DescribeRange(table, *call, *range));
  }
  const auto* var = As<Var>(node);
  if (var == nullptr)
    return MapChildren(node, [&](Node* child) { return Printable(table, child); });
  if (!IsJoined(var->varno)) return AsNode(WithVarno(*var, kFactsVarno));
  return Literal(
      psprintf("column %d of joined table %d", var->varattno, var->varno - kFirstJoinedVarno + 1));
}

}  // namespace

void SetRange(Aggref& count, const RangeCount& range) {
  int flags = 0;
  for (int shift = 0; const RangeCount::Bound& bound : {range.low, range.high}) {
    flags |= ((bound.value != nullptr ? kHasBound : 0) | (bound.is_open ? kIsOpen : 0)) << shift;
    count.aggdirectargs =
        lappend(count.aggdirectargs, bound.value != nullptr ? bound.value : BigintConstant(0));
    shift += 2;
  }
  count.aggdirectargs = lappend(count.aggdirectargs, BigintConstant(flags));
}

std::optional<RangeCount> RangeOf(const Aggref& call) {
  if (call.aggfnoid != F_COUNT_ANY || call.aggdirectargs == NIL) return std::nullopt;
  const auto bound = [&](int side) -> RangeCount::Bound {
    const int flags = DatumGetInt32(Nth<Const>(call.aggdirectargs, 2)->constvalue) >> (2 * side);
    return {.value = (flags & kHasBound) != 0 ? Nth(call.aggdirectargs, side) : nullptr,
            .is_open = (flags & kIsOpen) != 0};
  };
  return RangeCount{.low = bound(0), .high = bound(1)};
}

List* Pack(const Request& request) {
  List* numbers = NIL;
  for (const int number : {static_cast<int>(request.table), int{request.entity},
                           int{request.per_entity}, int{request.drops_ties}}) {
    numbers = lappend_int(numbers, number);
  }
  String* obstacle = request.obstacle != nullptr ? makeString(pstrdup(request.obstacle)) : nullptr;
  return ListOf(numbers, request.part_keys, request.part_filter, request.filter, request.keys,
                request.sets, request.outputs, request.having, request.order, request.limit,
                request.joins, request.safe_arguments, obstacle);
}

Request Unpack(const List* packed) {
  int field = 0;
  const auto next = [&] { return list_nth(packed, field++); };
  const List* numbers = AsList(next());
  Request request{.table = static_cast<Oid>(list_nth_int(numbers, 0)),
                  .entity = static_cast<AttrNumber>(list_nth_int(numbers, 1)),
                  .per_entity = list_nth_int(numbers, 2) != 0,
                  .part_keys = AsList(next()),
                  .part_filter = AsList(next()),
                  .filter = AsList(next()),
                  .keys = AsList(next()),
                  .sets = AsList(next()),
                  .outputs = AsList(next()),
                  .having = AsList(next()),
                  .order = AsList(next()),
                  .limit = AsList(next()),
                  .drops_ties = list_nth_int(numbers, 3) != 0,
                  .joins = AsList(next()),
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
  return ListOf(request.part_keys, request.part_filter, request.filter, request.keys,
                request.outputs);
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

const char* Describe(Oid table, Node* expression) {
  return deparse_expression(Printable(table, expression),
                            deparse_context_for(get_rel_name(table), table), false, false);
}

}  // namespace shellcube::postgres
