#include "postgres/nodes.h"

namespace shellcube::postgres {

List* Conjuncts(void* condition) {
  if (condition == nullptr) return NIL;
  if (!is_andclause(condition)) return ListOf(condition);
  List* conjuncts = NIL;
  for (Node* arg : Each(As<BoolExpr>(condition)->args)) {
    conjuncts = list_concat(conjuncts, Conjuncts(arg));
  }
  return conjuncts;
}

Node* Conjunction(List* conditions) { return AsNode(make_ands_explicit(conditions)); }

Node* BooleanTestOf(Node* condition, BoolTestType type) {
  BooleanTest* test = makeNode(BooleanTest);
  test->arg = AsExpr(condition);
  test->booltesttype = type;
  test->location = -1;
  return AsNode(test);
}

Node* IsNotNullTest(Node* value) {
  NullTest* test = makeNode(NullTest);
  test->arg = AsExpr(value);
  test->nulltesttype = IS_NOT_NULL;
  test->location = -1;
  return AsNode(test);
}

Node* Choice(Node* when, Node* then, Node* otherwise) {
  CaseWhen* branch = makeNode(CaseWhen);
  branch->expr = AsExpr(when);
  branch->result = AsExpr(then);
  branch->location = -1;
  CaseExpr* choice = makeNode(CaseExpr);
  choice->casetype = exprType(then);
  choice->casecollid = exprCollation(then);
  choice->args = ListOf(branch);
  choice->defresult = AsExpr(otherwise);
  choice->location = -1;
  return AsNode(choice);
}

CaseExpr* Searched(const CaseExpr& choice) {
  const auto with_subject = [&](this auto self, Node* node) -> Node* {
    if (IsA(node, CaseTestExpr)) return AsNode(choice.arg);
    // These bind a CaseTestExpr of their own.
    if (IsA(node, CaseExpr) || IsA(node, JsonConstructorExpr) || IsA(node, SubLink)) return node;
    if (!IsA(node, ArrayCoerceExpr)) return MapChildren(node, self);
    ArrayCoerceExpr* cast = Shallow(castNode(ArrayCoerceExpr, node));
    cast->arg = AsExpr(self(AsNode(cast->arg)));
    return AsNode(cast);
  };
  CaseExpr* searched = Shallow(&choice);
  searched->arg = nullptr;
  searched->args = NIL;
  for (const auto* branch : Each<CaseWhen>(choice.args)) {
    CaseWhen* test = Shallow(branch);
    if (choice.arg != nullptr) test->expr = AsExpr(with_subject(AsNode(branch->expr)));
    searched->args = lappend(searched->args, test);
  }
  return searched;
}

Node* NullLike(Node* expression) {
  return AsNode(
      makeNullConst(exprType(expression), exprTypmod(expression), exprCollation(expression)));
}

Node* ConstantLike(Node* expression, SqlValue value) {
  auto* constant = As<Const>(NullLike(expression));
  constant->constisnull = !value;
  constant->constvalue = value.value_or(0);
  if (value && constant->constlen == -1)
    constant->constvalue = PointerGetDatum(PG_DETOAST_DATUM(*value));
  return AsNode(constant);
}

Node* BigintConstant(std::int64_t value) {
  return AsNode(
      makeConst(INT8OID, -1, InvalidOid, sizeof value, Int64GetDatum(value), false, true));
}

Node* Operator(const char* name, Node* left, Node* right) {
  const Oid op =
      OpernameGetOprid(ListOf(makeString(pstrdup("pg_catalog")), makeString(pstrdup(name))),
                       exprType(left), exprType(right));
  const Oid type = get_op_rettype(op);
  const Oid collation = exprCollation(left);
  auto* call =
      As<OpExpr>(make_opclause(op, type, false, AsExpr(left), AsExpr(right),
                               type_is_collatable(type) ? collation : InvalidOid, collation));
  set_opfuncid(call);
  return AsNode(call);
}

Node* OperatorCall(Oid op, Oid collation, Node* left, Node* right) {
  Expr* call =
      make_opclause(op, BOOLOID, false, AsExpr(left), AsExpr(right), InvalidOid, collation);
  set_opfuncid(As<OpExpr>(call));
  return AsNode(call);
}

Node* CastTo(Oid type, Node* expression) {
  return coerce_to_target_type(nullptr, expression, exprType(expression), type, -1,
                               COERCION_EXPLICIT, COERCE_EXPLICIT_CAST, -1);
}

Aggref* AggregateCall(Oid function, const List* arguments) {
  Aggref* call = makeNode(Aggref);
  call->aggfnoid = function;
  call->aggtype = get_func_rettype(function);
  call->aggkind = AGGKIND_NORMAL;
  call->aggstar = arguments == NIL;
  call->location = -1;
  for (AttrNumber number = 1; Node* argument : Each(arguments)) {
    call->args = lappend(call->args, makeTargetEntry(AsExpr(argument), number++, nullptr, false));
    call->aggargtypes = lappend_oid(call->aggargtypes, exprType(argument));
    call->inputcollid = exprCollation(argument);
  }
  if (call->aggtype != INT8OID) call->aggcollid = call->inputcollid;
  return call;
}

Aggref* AnyValueOf(Node* argument) {
  Aggref* call = AggregateCall(F_ANY_VALUE, ListOf(argument));
  call->aggtype = exprType(argument);
  return call;
}

Node* WithoutRelabel(Node* node) {
  const auto* relabel = As<RelabelType>(node);
  return relabel != nullptr ? WithoutRelabel(AsNode(relabel->arg)) : node;
}

Var* WithVarno(const Var& var, int varno) {
  return makeVar(varno, var.varattno, var.vartype, var.vartypmod, var.varcollid, 0);
}

const List* ArgumentsOf(Node* node, std::initializer_list<Oid> functions) {
  node = WithoutRelabel(node);
  const auto* call = As<FuncExpr>(node);
  const auto* operation = As<OpExpr>(node);
  if (call != nullptr && !call->funcvariadic && std::ranges::contains(functions, call->funcid))
    return call->args;
  return operation != nullptr && std::ranges::contains(functions, operation->opfuncid)
             ? operation->args
             : NIL;
}

const OpExpr* BinaryOperation(Node* node) {
  const auto* operation = As<OpExpr>(node);
  return operation != nullptr && list_length(operation->args) == 2 ? operation : nullptr;
}

const OpExpr* Commuted(const OpExpr& test) {
  OpExpr* commuted = Shallow(&test);
  commuted->opno = get_commutator(test.opno);
  if (!OidIsValid(commuted->opno)) return nullptr;
  commuted->opfuncid = get_opcode(commuted->opno);
  commuted->args = ListOf(Nth(test.args, 1), Nth(test.args, 0));
  return commuted;
}

std::optional<Equality> AsEquality(Node* condition) {
  Equality equality{.test = BinaryOperation(condition), .matches_null = false};
  const auto* logic = As<BoolExpr>(condition);
  if (is_notclause(condition) && IsA(Nth(logic->args, 0), DistinctExpr)) {
    equality = {.test = Nth<DistinctExpr>(logic->args, 0), .matches_null = true};
  } else if (is_orclause(condition) && list_length(logic->args) == 2) {
    equality = {.test = BinaryOperation(Nth(logic->args, 0)), .matches_null = true};
    List* nulls = NIL;
    for (Node* part : Each(Conjuncts(Nth(logic->args, 1)))) {
      const auto* test = As<NullTest>(part);
      if (test == nullptr || test->nulltesttype != IS_NULL) return std::nullopt;
      nulls = lappend(nulls, test->arg);
    }
    if (equality.test == nullptr || list_difference(nulls, equality.test->args) != NIL ||
        list_difference(equality.test->args, nulls) != NIL) {
      return std::nullopt;
    }
  }
  if (equality.test == nullptr || BuiltinOperatorName(equality.test->opno) != "=")
    return std::nullopt;
  return equality;
}

const WindowClause& WindowOf(const WindowFunc& call, const Query& query) {
  const auto windows = Each<WindowClause>(query.windowClause);
  return **std::ranges::find(windows, call.winref, &WindowClause::winref);
}

std::int64_t CountNodes(Node* expression) {
  std::int64_t count = 1;
  ForEachChild(expression, [&](Node* child) { count += CountNodes(child); });
  return count;
}

bool HasVarno(Node* expression, int varno) {
  if (const auto* var = As<Var>(expression)) return var->varno == varno;
  return AnyChild(expression, [&](Node* child) { return HasVarno(child, varno); });
}

bool IsSelfContained(Node* test) {
  const auto is_foreign = [](this auto self, Node* node) -> bool {
    const auto* var = As<Var>(node);
    return IsA(node, Param) || IsA(node, SubLink) || IsA(node, SubPlan) ||
           IsA(node, AlternativeSubPlan) || IsA(node, PlaceHolderVar) || IsA(node, Aggref) ||
           (var != nullptr && var->varlevelsup != 0) || AnyChild(node, self);
  };
  return !is_foreign(test) && !contain_volatile_functions(test);
}

Oid BuiltinFunction(const char* name, Oid type) {
  return GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum(name),
                         PointerGetDatum(buildoidvector(&type, 1)),
                         ObjectIdGetDatum(PG_CATALOG_NAMESPACE));
}

std::string_view BuiltinOperatorName(Oid op) {
  return op < FirstGenbkiObjectId ? get_opname(op) : "";
}

bool SortsBytewise(Oid collation) {
  return OidIsValid(collation) && pg_newlocale_from_collation(collation)->collate_is_c;
}

}  // namespace shellcube::postgres
