#include "postgres/session/retyping.h"

#include "postgres/session/widening.h"
#include "postgres/session/written_casts.h"

extern "C" {
#include <parser/parse_func.h>
#include <parser/parse_type.h>
#include <rewrite/rewriteManip.h>
}

namespace shellcube::postgres {
namespace {

// Given a bigint, each has the value that it has for the same number as an integer.
constexpr auto kWideningCalls = std::to_array<std::string_view>({"abs",
                                                                 "mod",
                                                                 "generate_series",
                                                                 "count",
                                                                 "min",
                                                                 "max",
                                                                 "sum",
                                                                 "avg",
                                                                 "stddev",
                                                                 "stddev_samp",
                                                                 "stddev_pop",
                                                                 "variance",
                                                                 "var_samp",
                                                                 "var_pop",
                                                                 "bit_and",
                                                                 "bit_or",
                                                                 "bit_xor",
                                                                 "any_value",
                                                                 "mode",
                                                                 "percentile_disc",
                                                                 "lag",
                                                                 "lead",
                                                                 "first_value",
                                                                 "last_value",
                                                                 "nth_value",
                                                                 "array_agg",
                                                                 "unnest",
                                                                 "cardinality",
                                                                 "array_length",
                                                                 "array_to_string",
                                                                 "concat",
                                                                 "concat_ws",
                                                                 "format",
                                                                 "num_nulls",
                                                                 "num_nonnulls",
                                                                 "to_json",
                                                                 "to_jsonb",
                                                                 "row_to_json",
                                                                 "json_agg",
                                                                 "jsonb_agg",
                                                                 "json_object_agg",
                                                                 "jsonb_object_agg",
                                                                 "json_build_object",
                                                                 "jsonb_build_object",
                                                                 "json_build_array",
                                                                 "jsonb_build_array"});
constexpr auto kWideningOperators = std::to_array<std::string_view>(
    {"=", "<>", "<", "<=", ">", ">=", "+", "-", "*", "/", "%", "&", "|", "#"});

struct ValueType {
  Oid id;
  int32 modifier;

  static ValueType Of(void* value) { return {exprType(AsNode(value)), exprTypmod(AsNode(value))}; }
  bool operator==(const ValueType&) const = default;
};

bool IsInteger(Oid type) { return type == INT2OID || type == INT4OID || type == INT8OID; }

List* BuiltinName(std::string_view name) {
  return ListOf(makeString(pstrdup("pg_catalog")), makeString(CString(name)));
}

// A row goes by its text.
Node* Cast(Node* value, Oid type, int32 modifier = -1) {
  if (exprType(value) == type && (modifier < 0 || exprTypmod(value) == modifier)) return value;
  Node* cast = coerce_to_target_type(nullptr, value, exprType(value), type, modifier,
                                     COERCION_EXPLICIT, COERCE_EXPLICIT_CAST, -1);
  if (cast == nullptr) return CastTo(type, Cast(value, TEXTOID));
  if (type_is_collatable(type))
    exprSetCollation(
        cast, OidIsValid(exprCollation(value)) ? exprCollation(value) : get_typcollation(type));
  return cast;
}

void SortAsBigint(SortGroupClause& clause) {
  Oid less = InvalidOid;
  Oid greater = InvalidOid;
  get_sort_group_operators(INT8OID, true, true, true, &less, &clause.eqop, &greater, nullptr);
  if (OidIsValid(clause.sortop)) clause.sortop = clause.reverse_sort ? greater : less;
}

void FitOrder(const List* clauses, List* targets) {
  for (auto* clause : Each<SortGroupClause>(clauses)) {
    if (clause->eqop == Int4EqualOperator &&
        exprType(get_sortgroupclause_expr(clause, targets)) == INT8OID)
      SortAsBigint(*clause);
  }
}

ValueType ResultType(const Query& query, int column) {
  return ValueType::Of(get_tle_by_resno(query.targetList, static_cast<AttrNumber>(column))->expr);
}

// The planner casts each branch to the type that is noted here.
ValueType FitSetOperation(const Query& query, Node* node, int column) {
  auto* operation = As<SetOperationStmt>(node);
  if (operation == nullptr)
    return ResultType(*rt_fetch(As<RangeTblRef>(node)->rtindex, query.rtable)->subquery, column);
  check_stack_depth();
  const ValueType left = FitSetOperation(query, operation->larg, column);
  const ValueType right = FitSetOperation(query, operation->rarg, column);
  Oid& type = list_nth_cell(operation->colTypes, column - 1)->oid_value;
  for (const Oid branch : {left.id, right.id}) {
    if (!IsWidening(type, branch)) continue;
    type = branch;
    if (type == INT8OID && operation->groupClauses != NIL)
      SortAsBigint(*Nth<SortGroupClause>(operation->groupClauses, column - 1));
  }
  const int32 modifier = left == right && left.id == type ? left.modifier : -1;
  list_nth_cell(operation->colTypmods, column - 1)->int_value = modifier;
  return {type, modifier};
}

// The type of an unnamed row's field is written nowhere but in the query that makes the row, and
// whatever selects or compares it relies on that.
bool OpensRecord(Node* node) {
  const auto compares = [](Oid function, void* /*context*/) {
    return function < FirstGenbkiObjectId &&
           std::string_view(FunctionName(function)).starts_with("record_");
  };
  const auto is_unnamed = [](Node* part) { return exprType(part) == RECORDOID; };
  if (IsA(node, FieldSelect) &&
      get_expr_result_tupdesc(AsNode(castNode(FieldSelect, node)->arg), true) == nullptr)
    return true;
  const bool is_test = IsA(node, OpExpr) || IsA(node, DistinctExpr) || IsA(node, NullIfExpr) ||
                       IsA(node, ScalarArrayOpExpr);
  const bool may_compare =
      IsA(node, MinMaxExpr) || (is_test && check_functions_in_node(node, compares, nullptr));
  return (may_compare && AnyChild(node,
                                  [&](Node* part) {
                                    return IsA(part, List) ? AnyChild(part, is_unnamed)
                                                           : is_unnamed(part);
                                  })) ||
         AnyChild(node, OpensRecord);
}

[[noreturn]] void RaiseColumnIsDropped() {
  Raise(ERRCODE_UNDEFINED_COLUMN, "a column that the statement reads has been dropped",
        "If a view or a function reads it, make that again without it.");
}

bool IsHiddenField(Oid row_type, AttrNumber field) {
  return AttributeOf(typeOrDomainTypeRelid(row_type), field).attisdropped;
}

Oid FieldGuard() {
  static constexpr std::array<Oid, 2> kTypes{ANYELEMENTOID, INT8OID};
  return LookupFuncName(ListOf(makeString(pstrdup("shellcube")), makeString(pstrdup("with_field"))),
                        kTypes.size(), kTypes.data(), false);
}

// PostgreSQL would give NULL for a hidden column.
bool IsUnguarded(const FieldSelect& field) {
  const auto* guard = As<FuncExpr>(field.arg);
  return IsHiddenField(exprType(AsNode(field.arg)), field.fieldnum) &&
         (guard == nullptr || guard->funcid != FieldGuard());
}

void Guard(FieldSelect& field) {
  field.arg = AsExpr(makeFuncExpr(FieldGuard(), exprType(AsNode(field.arg)),
                                  ListOf(field.arg, BigintConstant(field.fieldnum)), InvalidOid,
                                  InvalidOid, COERCE_EXPLICIT_CALL));
}

// The rewriter erases a join's column that is a hidden one, or an implicit cast of it. The planner
// then crashes on any reference to that.
void KeepHiddenKeys(RangeTblEntry& join, const Query& query) {
  for (ListCell& key :
       Cells(join.joinaliasvars).first(static_cast<std::size_t>(join.joinmergedcols))) {
    Node* value = AsNode(key.ptr_value);
    const auto* column = As<Var>(strip_implicit_coercions(value));
    if (column == nullptr ||
        !get_rte_attribute_is_dropped(rt_fetch(column->varno, query.rtable), column->varattno))
      continue;
    key.ptr_value = New<CoalesceExpr>(CoalesceExpr{.xpr = {T_CoalesceExpr},
                                                   .coalescetype = exprType(value),
                                                   .coalescecollid = exprCollation(value),
                                                   .args = ListOf(value),
                                                   .location = -1});
  }
}

// Null if it is outside the tree, as a policy's own table is. `scopes` has the innermost first.
RangeTblEntry* EntryOf(const Var& column, const List* scopes) {
  if (std::cmp_greater_equal(column.varlevelsup, list_length(scopes))) return nullptr;
  return rt_fetch(column.varno, Nth<Query>(scopes, static_cast<int>(column.varlevelsup))->rtable);
}

// Each of its functions may change the tree that it is given.
class Retyper {
 public:
  Retyper(RetypeOptions options, bool may_widen) : options_(options), may_widen_(may_widen) {}

  // With the type that it had. It also takes what has none, such as a list.
  Node* Same(Node* node) {
    if (node == nullptr) return nullptr;
    if (IsA(node, Query)) {
      Fit(*As<Query>(node), options_.keeps_results);
      return node;
    }
    if (IsA(node, TargetEntry)) {
      Expr*& value = castNode(TargetEntry, node)->expr;
      value = AsExpr(Kept(AsNode(value)));
      return node;
    }
    if (!MayChangeType(node)) return Parts(node);
    const Oid old = exprType(node);
    return Cast(Free(node), old);
  }

 private:
  static bool MayChangeType(Node* node) {
    static constexpr std::array kTags{T_Var,
                                      T_Param,
                                      T_CaseTestExpr,
                                      T_FieldSelect,
                                      T_SubLink,
                                      T_FuncExpr,
                                      T_Aggref,
                                      T_WindowFunc,
                                      T_OpExpr,
                                      T_DistinctExpr,
                                      T_NullIfExpr,
                                      T_CaseExpr,
                                      T_CoalesceExpr,
                                      T_MinMaxExpr,
                                      T_ArrayExpr,
                                      T_RelabelType,
                                      T_CoerceViaIO,
                                      T_NullTest,
                                      T_ScalarArrayOpExpr,
                                      T_GroupingFunc,
                                      T_SubscriptingRef};
    return std::ranges::contains(kTags, nodeTag(node));
  }

  Node* Parts(Node* node) {
    return MapChildren(node, [&](Node* child) { return Same(child); });
  }

  // With the type and the precision that it had.
  Node* Kept(Node* value) {
    const ValueType old = ValueType::Of(value);
    return Cast(Same(value), old.id, old.modifier);
  }

  // With the type that it had, or a wider one.
  Node* Wide(Node* value) {
    const ValueType old = ValueType::Of(value);
    value = Free(value);
    if (!may_widen_) return Cast(value, old.id, old.modifier);
    return IsWidening(old.id, exprType(value)) ? value : Cast(value, old.id);
  }

  // The same, for a reader that takes any row.
  Node* WideOrRow(Node* value) {
    if (IsA(value, RowExpr) && exprType(value) == RECORDOID) {
      for (ListCell& field : Cells(castNode(RowExpr, value)->args))
        field.ptr_value = Wide(AsNode(field.ptr_value));
      return value;
    }
    return IsA(value, Var) && As<Var>(value)->varattno == InvalidAttrNumber ? Free(value)
                                                                            : Wide(value);
  }

  // With whatever type comes of its parts'.
  Node* Free(Node* node) {
    check_stack_depth();
    switch (nodeTag(node)) {
      case T_Var:
        if (FieldSelect* field = AsHiddenResult(*As<Var>(node))) return Free(AsNode(field));
        FitColumn(*As<Var>(node));
        return node;
      case T_Param:
        if (auto* result = As<Param>(node); result->paramkind == PARAM_SUBLINK) {
          const ValueType type = ResultType(*tested_, result->paramid);
          result->paramtype = type.id;
          result->paramtypmod = type.modifier;
        }
        return node;
      case T_CaseTestExpr:
        if (list_member_ptr(wide_cases_, node)) castNode(CaseTestExpr, node)->typeId = INT8OID;
        return node;
      case T_FieldSelect:
        FitField(*castNode(FieldSelect, node));
        return node;
      case T_SubLink:
        FitSubquery(*As<SubLink>(node));
        return node;
      case T_FuncExpr:
        return Function(*As<FuncExpr>(node));
      case T_Aggref:
        FitAggregate(*As<Aggref>(node));
        return node;
      case T_WindowFunc: {
        auto& call = *As<WindowFunc>(node);
        FitCall(call.winfnoid, call.wintype, call.args);
        call.aggfilter = AsExpr(Same(AsNode(call.aggfilter)));
        return node;
      }
      case T_OpExpr:
      case T_DistinctExpr:
      case T_NullIfExpr:
        return Operation(*reinterpret_cast<OpExpr*>(node));
      case T_ScalarArrayOpExpr:
        return Membership(*As<ScalarArrayOpExpr>(node));
      case T_CaseExpr:
        FitChoice(*As<CaseExpr>(node));
        return node;
      case T_CoalesceExpr:
        Unify(As<CoalesceExpr>(node)->coalescetype, As<CoalesceExpr>(node)->args);
        return node;
      case T_MinMaxExpr:
        Unify(As<MinMaxExpr>(node)->minmaxtype, As<MinMaxExpr>(node)->args);
        return node;
      case T_ArrayExpr: {
        auto& array = *castNode(ArrayExpr, node);
        if (array.multidims || array.element_typeid != INT4OID) return Parts(node);
        Unify(array.element_typeid, array.elements);
        array.array_typeid = get_array_type(array.element_typeid);
        return node;
      }
      case T_SubscriptingRef:
        return Element(*castNode(SubscriptingRef, node));
      case T_RelabelType:
        return Relabelled(*As<RelabelType>(node));
      case T_CoerceViaIO: {
        Expr*& value = castNode(CoerceViaIO, node)->arg;
        value = AsExpr(WideOrRow(AsNode(value)));
        return node;
      }
      case T_NullTest:
        As<NullTest>(node)->arg = AsExpr(WideOrRow(AsNode(As<NullTest>(node)->arg)));
        return node;
      case T_GroupingFunc:
        CopyKeys(*As<GroupingFunc>(node));
        return node;
      default:
        return Parts(node);
    }
  }

  // They are never evaluated, but the query's text is valid only if they are its keys.
  void CopyKeys(GroupingFunc& call) const {
    const auto depth = static_cast<int>(call.agglevelsup);
    const Query& query = *Nth<Query>(scopes_, depth);
    for (auto&& [argument, reference] : std::views::zip(Cells(call.args), Cells(call.refs))) {
      Node* key = AsNode(get_sortgroupref_tle(reference.int_value, query.targetList)->expr);
      if (const auto* column = As<Var>(key); column != nullptr && column->varlevelsup == 0) {
        const RangeTblEntry& entry = *rt_fetch(column->varno, query.rtable);
        if (entry.rtekind == RTE_GROUP) key = Nth(entry.groupexprs, column->varattno - 1);
      }
      argument.ptr_value = key = Copy(key);
      IncrementVarSublevelsUp(key, depth, 0);
    }
  }

  // If PostgreSQL inlines a function, it gives NULL for a hidden column of its rows too.
  [[nodiscard]] FieldSelect* AsHiddenResult(const Var& column) const {
    RangeTblEntry* entry = EntryOf(column, scopes_);
    if (entry == nullptr || column.varattno <= 0 || list_length(entry->functions) != 1 ||
        entry->funcordinality)
      return nullptr;
    Var* row = makeWholeRowVar(entry, column.varno, column.varlevelsup, false);
    if (!IsHiddenField(row->vartype, column.varattno)) return nullptr;
    row->varnullingrels = column.varnullingrels;
    return New<FieldSelect>(FieldSelect{.xpr = {T_FieldSelect},
                                        .arg = AsExpr(row),
                                        .fieldnum = column.varattno,
                                        .resulttype = column.vartype,
                                        .resulttypmod = column.vartypmod,
                                        .resultcollid = column.varcollid});
  }

  void FitColumn(Var& column) const {
    RangeTblEntry* entry = EntryOf(column, scopes_);
    if (entry == nullptr || column.varattno < 0) return;
    if (column.varattno == InvalidAttrNumber) {
      if (OidIsValid(entry->relid)) column.vartype = get_rel_type_id(entry->relid);
      return;
    }
    const std::optional<ValueType> type = TypeIn(*entry, column.varattno);
    if (!type || !OidIsValid(type->id)) return;
    column.vartype = type->id;
    column.vartypmod = type->modifier;
  }

  static std::optional<ValueType> TypeIn(RangeTblEntry& entry, AttrNumber column) {
    const auto among = [&](const List* values) -> std::optional<ValueType> {
      Node* value = Nth(values, column - 1);  // Either of these may stand for a dropped one.
      if (value == nullptr || IsA(value, Const)) return std::nullopt;
      return ValueType::Of(value);
    };
    switch (entry.rtekind) {
      case RTE_RELATION: {
        const FormData_pg_attribute attribute = AttributeOf(entry.relid, column);
        return ValueType{attribute.atttypid, attribute.atttypmod};
      }
      case RTE_SUBQUERY:
        return ResultType(*entry.subquery, column);
      case RTE_CTE:
      case RTE_VALUES:
        return ValueType{list_nth_oid(entry.coltypes, column - 1),
                         list_nth_int(entry.coltypmods, column - 1)};
      case RTE_JOIN:
        return among(entry.joinaliasvars);
      case RTE_GROUP:
        return among(entry.groupexprs);
      case RTE_FUNCTION: {
        List* columns = NIL;
        expandRTE(&entry, 1, 0, VAR_RETURNING_DEFAULT, -1, true, nullptr, &columns);
        return among(columns);
      }
      default:
        return std::nullopt;
    }
  }

  void FitField(FieldSelect& field) {
    field.arg = AsExpr(WideOrRow(AsNode(field.arg)));
    const Oid relation = typeOrDomainTypeRelid(exprType(AsNode(field.arg)));
    const FormData_pg_attribute attribute = AttributeOf(relation, field.fieldnum);
    if (!OidIsValid(attribute.atttypid)) return;
    field.resulttype = attribute.atttypid;
    field.resulttypmod = attribute.atttypmod;
    if (IsUnguarded(field)) Guard(field);
  }

  void FitSubquery(SubLink& link) {
    auto* query = As<Query>(link.subselect);
    Fit(*query, link.subLinkType == MULTIEXPR_SUBLINK);
    const Query* outer = std::exchange(tested_, query);
    link.testexpr = Same(link.testexpr);
    tested_ = outer;
  }

  Node* Element(SubscriptingRef& part) {
    if (part.refcontainertype != INT4ARRAYOID || part.refassgnexpr != nullptr) {
      auto* same = castNode(SubscriptingRef, Parts(AsNode(&part)));
      if (same->refelemtype == NUMERICOID && same->reftypmod >= 0)
        same->reftypmod = exprTypmod(AsNode(same->refexpr));
      return AsNode(same);
    }
    part.reflowerindexpr = AsList(Same(AsNode(part.reflowerindexpr)));
    part.refupperindexpr = AsList(Same(AsNode(part.refupperindexpr)));
    part.refexpr = AsExpr(Wide(AsNode(part.refexpr)));
    if (exprType(AsNode(part.refexpr)) != INT8ARRAYOID) return AsNode(&part);
    part.refcontainertype = INT8ARRAYOID;
    part.refelemtype = INT8OID;
    part.refrestype = part.refrestype == INT4OID ? INT8OID : INT8ARRAYOID;
    return AsNode(&part);
  }

  Node* Relabelled(RelabelType& cast) {
    if (!IsIdleCast(AsNode(&cast))) return Parts(AsNode(&cast));
    Node* value = Wide(AsNode(cast.arg));
    cast.arg = AsExpr(value);
    return IsIdleCast(AsNode(&cast)) && !options_.is_for_planner
               ? AsNode(&cast)
               : Cast(value, cast.resulttype, cast.resulttypmod);
  }

  Node* Function(FuncExpr& call) {
    static constexpr std::array<Oid, 5> kCasts{F_INT2_INT4, F_INT8_INT4, F_FLOAT4_INT4,
                                               F_FLOAT8_INT4, F_NUMERIC_INT4};
    if (!std::ranges::contains(kCasts, call.funcid)) {
      if (call.funcvariadic) return Parts(AsNode(&call));
      FitCall(call.funcid, call.funcresulttype, call.args);
      return AsNode(&call);
    }
    Node* value = Wide(Nth(call.args, 0));
    return coerce_to_target_type(nullptr, value, exprType(value), call.funcresulttype, -1,
                                 COERCION_EXPLICIT, call.funcformat, -1);
  }

  // Each argument in turn is left wide if a function of that name takes it so.
  void FitCall(Oid& function, Oid& result, List* arguments) {
    const std::string_view name = function < FirstGenbkiObjectId ? FunctionName(function) : "";
    const bool widens = std::ranges::contains(kWideningCalls, name);
    Vector<Oid> types;
    for (Node* argument : Each(arguments)) types.push_back(exprType(argument));
    const int count = list_length(arguments);
    Vector<Oid> wanted = types;
    for (auto&& [cell, type] : std::views::zip(Cells(arguments), types)) {
      Node* argument = AsNode(cell.ptr_value);
      cell.ptr_value = argument = widens ? WideOrRow(argument) : Same(argument);
      const Oid old = std::exchange(type, exprType(argument));
      if (type == old) continue;
      Oid found = InvalidOid;
      Oid gives = InvalidOid;
      Oid variadic = InvalidOid;
      Oid* declared = nullptr;
      bool gives_set = false;
      int spread = 0;
      func_get_detail(BuiltinName(name), NIL, NIL, count, types.data(), true, false, false, &found,
                      &gives, &gives_set, &spread, &variadic, &declared, nullptr);
      if (!OidIsValid(found) || found >= FirstGenbkiObjectId) {
        type = old;
        continue;
      }
      function = found;
      result = enforce_generic_type_consistency(types.data(), declared, count, gives, false);
      for (std::size_t i = 0; i < types.size(); ++i)
        wanted[i] = get_typtype(declared[i]) == TYPTYPE_PSEUDO ? types[i] : declared[i];
    }
    for (auto&& [cell, type] : std::views::zip(Cells(arguments), wanted))
      cell.ptr_value = Cast(AsNode(cell.ptr_value), type);
  }

  void FitAggregate(Aggref& call) {
    List* arguments = list_concat_copy(call.aggdirectargs, get_tlist_exprs(call.args, false));
    FitCall(call.aggfnoid, call.aggtype, arguments);
    call.aggargtypes = NIL;
    for (Node* argument : Each(arguments))
      call.aggargtypes = lappend_oid(call.aggargtypes, exprType(argument));
    int next = list_length(call.aggdirectargs);
    call.aggdirectargs = list_copy_head(arguments, next);
    for (auto* target : Each<TargetEntry>(call.args))
      target->expr = AsExpr(target->resjunk ? Wide(AsNode(target->expr)) : Nth(arguments, next++));
    FitOrder(call.aggorder, call.args);
    FitOrder(call.aggdistinct, call.args);
    call.aggfilter = AsExpr(Same(AsNode(call.aggfilter)));
  }

  Node* Operation(OpExpr& operation) {
    const std::string_view name = BuiltinOperatorName(operation.opno);
    const Oid function = get_opcode(operation.opno);
    const bool takes_any = function == F_ANYTEXTCAT || function == F_TEXTANYCAT;
    if (!takes_any && (!std::ranges::contains(kWideningOperators, name) ||
                       !std::ranges::all_of(Each(operation.args), IsInteger, exprType)))
      return Parts(AsNode(&operation));
    for (ListCell& operand : Cells(operation.args))
      operand.ptr_value = Wide(AsNode(operand.ptr_value));
    if (takes_any) return AsNode(&operation);
    const auto find = [&] {
      const bool is_prefix = list_length(operation.args) == 1;
      return OpernameGetOprid(BuiltinName(name),
                              is_prefix ? InvalidOid : exprType(Nth(operation.args, 0)),
                              exprType(AsNode(llast(operation.args))));
    };
    if (!OidIsValid(find())) {
      for (ListCell& operand : Cells(operation.args))
        operand.ptr_value = Cast(AsNode(operand.ptr_value), INT8OID);
    }
    operation.opno = find();
    operation.opfuncid = get_opcode(operation.opno);
    operation.opresulttype = IsA(&operation, NullIfExpr) ? exprType(Nth(operation.args, 0))
                                                         : get_op_rettype(operation.opno);
    return AsNode(&operation);
  }

  Node* Membership(ScalarArrayOpExpr& test) {
    const auto value = [&] { return exprType(Nth(test.args, 0)); };
    const auto element = [&] { return get_element_type(exprType(Nth(test.args, 1))); };
    const std::string_view name = BuiltinOperatorName(test.opno);
    if (name.empty() || !IsInteger(value()) || !IsInteger(element())) return Parts(AsNode(&test));
    for (ListCell& operand : Cells(test.args)) operand.ptr_value = Wide(AsNode(operand.ptr_value));
    test.opno = OpernameGetOprid(BuiltinName(name), value(), element());
    test.opfuncid = get_opcode(test.opno);
    return AsNode(&test);
  }

  // For values that must all have that type.
  void Unify(Oid& type, List* values) {
    for (ListCell& value : Cells(values)) {
      value.ptr_value = Wide(AsNode(value.ptr_value));
      if (const Oid own = exprType(AsNode(value.ptr_value)); IsWidening(type, own)) type = own;
    }
    for (ListCell& value : Cells(values)) value.ptr_value = Cast(AsNode(value.ptr_value), type);
  }

  // What stands for the x of CASE x in each WHEN. NIL unless all are found.
  static List* StandIns(const CaseExpr& choice) {
    List* all = NIL;
    for (const auto* branch : Each<CaseWhen>(choice.args)) {
      const OpExpr* test = BinaryOperation(AsNode(branch->expr));
      Node* value = test != nullptr ? strip_implicit_coercions(Nth(test->args, 0)) : nullptr;
      if (value == nullptr || !IsA(value, CaseTestExpr)) return NIL;
      all = lappend(all, value);
    }
    return all;
  }

  void FitChoice(CaseExpr& choice) {
    Node* tested = AsNode(choice.arg);
    const List* stand_ins = exprType(tested) == INT4OID ? StandIns(choice) : NIL;
    choice.arg = AsExpr(tested = stand_ins != NIL ? Wide(tested) : Same(tested));
    if (exprType(tested) == INT8OID) wide_cases_ = list_concat(wide_cases_, stand_ins);
    List* results = ListOf(choice.defresult);
    for (auto* branch : Each<CaseWhen>(choice.args)) {
      branch->expr = AsExpr(Same(AsNode(branch->expr)));
      results = lappend(results, branch->result);
    }
    Unify(choice.casetype, results);
    choice.defresult = Nth<Expr>(results, 0);
    for (int next = 1; auto* branch : Each<CaseWhen>(choice.args))
      branch->result = Nth<Expr>(results, next++);
  }

  void FitWith(CommonTableExpr& with) {
    auto& query = *As<Query>(with.ctequery);
    Fit(query, /*keeps_results=*/with.cterecursive);
    if (with.cterecursive || query.commandType != CMD_SELECT) return;
    for (int i = 0; i < list_length(with.ctecoltypes); ++i) {
      const ValueType type = ResultType(query, i + 1);
      list_nth_cell(with.ctecoltypes, i)->oid_value = type.id;
      list_nth_cell(with.ctecoltypmods, i)->int_value = type.modifier;
    }
  }

  // A frame's offset has been chosen for its key's type.
  static bool MustKeep(const Query& query, const TargetEntry& target, bool keeps_results) {
    const auto measures_it = [&](const WindowClause* window) {
      return (OidIsValid(window->startInRangeFunc) || OidIsValid(window->endInRangeFunc)) &&
             Nth<SortGroupClause>(window->orderClause, 0)->tleSortGroupRef ==
                 target.ressortgroupref;
    };
    return (keeps_results && !target.resjunk) ||
           (exprType(AsNode(target.expr)) == INT4OID &&
            std::ranges::any_of(Each<WindowClause>(query.windowClause), measures_it));
  }

  // A key's target must stay a bare reference to it.
  void FitGroups(const Query& query, int index, bool keeps_results) {
    for (int number = 1; ListCell& key : Cells(rt_fetch(index, query.rtable)->groupexprs)) {
      const auto keeps_it = [&](const TargetEntry* target) {
        const auto* column = As<Var>(target->expr);
        return column != nullptr && column->varlevelsup == 0 && column->varno == index &&
               column->varattno == number && MustKeep(query, *target, keeps_results);
      };
      const bool is_kept = std::ranges::any_of(Each<TargetEntry>(query.targetList), keeps_it);
      key.ptr_value = is_kept ? Kept(AsNode(key.ptr_value)) : Wide(AsNode(key.ptr_value));
      ++number;
    }
  }

  void FitValues(RangeTblEntry& entry) {
    for (int i = 0; i < list_length(entry.coltypes); ++i) {
      List* column = NIL;
      for (const List* row : Each<List>(entry.values_lists)) column = lappend(column, Nth(row, i));
      Unify(list_nth_cell(entry.coltypes, i)->oid_value, column);
      int32& modifier = list_nth_cell(entry.coltypmods, i)->int_value = exprTypmod(Nth(column, 0));
      for (const auto& [row, value] :
           std::views::zip(Each<List>(entry.values_lists), Each(column))) {
        list_nth_cell(row, i)->ptr_value = value;
        if (exprTypmod(value) != modifier) modifier = -1;
      }
    }
  }

  void FitEntry(RangeTblEntry& entry) {
    if (entry.rtekind == RTE_SUBQUERY) Fit(*entry.subquery, /*keeps_results=*/false);
    if (entry.rtekind == RTE_CTE) {
      const List* all = Nth<Query>(scopes_, static_cast<int>(entry.ctelevelsup))->cteList;
      for (const auto* with : Each<CommonTableExpr>(all)) {
        if (with->cterecursive || strcmp(with->ctename, entry.ctename) != 0) continue;
        entry.coltypes = list_copy(with->ctecoltypes);
        entry.coltypmods = list_copy(with->ctecoltypmods);
      }
    }
    for (ListCell& column : Cells(entry.joinaliasvars)) {
      const auto* plain = As<Var>(column.ptr_value);
      if (column.ptr_value != nullptr && (plain == nullptr || AsHiddenResult(*plain) == nullptr))
        column.ptr_value = Wide(AsNode(column.ptr_value));
    }
    KeepHiddenKeys(entry, *Nth<Query>(scopes_, 0));
    for (auto* function : Each<RangeTblFunction>(entry.functions))
      function->funcexpr = Free(function->funcexpr);
    entry.tablefunc = castNode(TableFunc, Same(AsNode(entry.tablefunc)));
    entry.tablesample = castNode(TableSampleClause, Same(AsNode(entry.tablesample)));
    if (entry.rtekind == RTE_VALUES) FitValues(entry);
    entry.securityQuals = AsList(Same(AsNode(entry.securityQuals)));
  }

  // Each WITH query and each entry comes after those that it reads.
  void Fit(Query& query, bool keeps_results) {
    check_stack_depth();
    keeps_results |= query.commandType != CMD_SELECT;
    scopes_ = lcons(&query, scopes_);
    for (auto* with : Each<CommonTableExpr>(query.cteList)) FitWith(*with);
    for (int index = 1; auto* entry : Each<RangeTblEntry>(query.rtable)) {
      if (entry->rtekind == RTE_GROUP) {
        FitGroups(query, index, keeps_results);
      } else if (query.setOperations != nullptr && entry->rtekind == RTE_SUBQUERY) {
        Fit(*entry->subquery, keeps_results);
      } else {
        FitEntry(*entry);
      }
      ++index;
    }
    for (auto* target : Each<TargetEntry>(query.targetList)) {
      Node* value = AsNode(target->expr);
      if (query.setOperations == nullptr) {
        target->expr = AsExpr(MustKeep(query, *target, keeps_results) ? Kept(value) : Wide(value));
        continue;
      }
      const ValueType type = FitSetOperation(query, query.setOperations, target->resno);
      As<Var>(value)->vartype = type.id;
      As<Var>(value)->vartypmod = type.modifier;
    }
    for (const List* clauses : {query.groupClause, query.distinctClause, query.sortClause})
      FitOrder(clauses, query.targetList);
    for (const auto* window : Each<WindowClause>(query.windowClause)) {
      FitOrder(window->partitionClause, query.targetList);
      FitOrder(window->orderClause, query.targetList);
    }
    Query rest = query;
    rest.cteList = rest.rtable = rest.targetList = NIL;
    rest = *As<Query>(Parts(AsNode(&rest)));
    rest.cteList = query.cteList;
    rest.rtable = query.rtable;
    rest.targetList = query.targetList;
    query = rest;
    scopes_ = list_delete_first(scopes_);
  }

  const RetypeOptions options_;
  const bool may_widen_;
  List* scopes_ = NIL;
  const Query* tested_ = nullptr;  // The subquery whose test is being fitted.
  List* wide_cases_ = NIL;         // StandIns for values that have become bigints.
};

// It may have been parsed just before a widening, or stored by a transaction that was open then.
bool IsOutdated(const Var& column, const RangeTblEntry& entry) {
  if (column.varattno <= 0) return false;
  if (entry.rtekind == RTE_JOIN && Nth(entry.joinaliasvars, column.varattno - 1) == nullptr)
    RaiseColumnIsDropped();
  if (entry.rtekind == RTE_SUBQUERY)
    return OidIsValid(entry.relid) &&
           ResultType(*entry.subquery, column.varattno).id != column.vartype;
  if (list_length(entry.functions) == 1) {
    const auto& function = *Nth<RangeTblFunction>(entry.functions, 0);
    if (column.varattno > function.funccolcount) return false;
    const FormData_pg_attribute field =
        AttributeOf(typeOrDomainTypeRelid(exprType(function.funcexpr)), column.varattno);
    return OidIsValid(field.atttypid) && (field.attisdropped || field.atttypid != column.vartype ||
                                          field.atttypmod != column.vartypmod);
  }
  if (entry.relkind != RELKIND_FOREIGN_TABLE ||
      (column.vartype != INT4OID && column.vartype != NUMERICOID))
    return false;
  const FormData_pg_attribute now = AttributeOf(entry.relid, column.varattno);
  return now.atttypid != column.vartype || now.atttypmod != column.vartypmod;
}

bool IsOutdated(const FieldSelect& field) {
  const FormData_pg_attribute now =
      AttributeOf(typeOrDomainTypeRelid(exprType(AsNode(field.arg))), field.fieldnum);
  return OidIsValid(now.atttypid) && (IsUnguarded(field) || now.atttypid != field.resulttype ||
                                      now.atttypmod != field.resulttypmod);
}

bool ReadsHidden(Node* node, const List* scopes);

bool GivesHidden(const Query& query, int column, const List* outer) {
  check_stack_depth();
  const List* scopes = lcons(Shallow(&query), list_copy(outer));
  if (query.setOperations != nullptr) {
    return std::ranges::any_of(Each<RangeTblEntry>(query.rtable), [&](const auto* branch) {
      return branch->subquery != nullptr && GivesHidden(*branch->subquery, column, scopes);
    });
  }
  const TargetEntry* target = get_tle_by_resno(query.targetList, static_cast<AttrNumber>(column));
  return query.commandType == CMD_SELECT && target != nullptr &&
         ReadsHidden(AsNode(target->expr), scopes);
}

bool ReadsHidden(Node* node, const List* scopes) {
  const auto* column = As<Var>(strip_implicit_coercions(node));
  const RangeTblEntry* entry = column != nullptr ? EntryOf(*column, scopes) : nullptr;
  if (entry == nullptr || column->varattno <= 0) return false;
  scopes = list_copy_tail(scopes, static_cast<int>(column->varlevelsup));
  if (entry->rtekind == RTE_SUBQUERY)
    return GivesHidden(*entry->subquery, column->varattno, scopes);
  if (entry->rtekind == RTE_JOIN || entry->rtekind == RTE_GROUP) {
    Node* value = Nth(entry->rtekind == RTE_JOIN ? entry->joinaliasvars : entry->groupexprs,
                      column->varattno - 1);
    return value == nullptr || ReadsHidden(value, scopes);
  }
  if (entry->rtekind == RTE_CTE && !entry->self_reference) {
    scopes = list_copy_tail(scopes, static_cast<int>(entry->ctelevelsup));
    for (const auto* with :
         Each<CommonTableExpr>(scopes != NIL ? Nth<Query>(scopes, 0)->cteList : NIL)) {
      if (strcmp(with->ctename, entry->ctename) == 0)
        return GivesHidden(*As<Query>(with->ctequery), column->varattno, scopes);
    }
  }
  return entry->relkind == RELKIND_FOREIGN_TABLE &&
         AttributeOf(entry->relid, column->varattno).attisdropped;
}

}  // namespace

bool GivesHiddenColumn(const Query& query, int column) { return GivesHidden(query, column, NIL); }

void CheckNoColumnShifts(const Query& query, Oid table) {
  Vector<AttrNumber> shown;
  for (AttrNumber column = 1; AttributeOf(table, column).attnum == column; ++column) {
    if (!AttributeOf(table, column).attisdropped) shown.push_back(column);
  }
  if (ExecCleanTargetListLength(query.targetList) != std::ssize(shown))
    return;  // PostgreSQL refuses.
  for (const auto [target, fills] : std::views::zip(Each<TargetEntry>(query.targetList), shown)) {
    // One that comes through a view, a copy or a set operation is known only by its name.
    const AttrNumber named = get_attnum(table, target->resname != nullptr ? target->resname : "");
    const AttrNumber source = target->resorigtbl == table ? target->resorigcol : named;
    // It was in its own place, until an earlier column was dropped.
    const bool has_shifted = target->resno <= source && source < fills;
    if (GivesHiddenColumn(query, target->resno)) RaiseColumnIsDropped();
    const char* name = get_attname(table, fills, false);
    if (has_shifted && (target->resname == nullptr || strcmp(target->resname, name) != 0)) {
      Raise(ERRCODE_UNDEFINED_COLUMN,
            psprintf("since a column was dropped, a function would give another's values as \"%s\"",
                     name),
            psprintf("Make the function again. If that is meant, write AS %s.",
                     quote_identifier(name)));
    }
  }
}

Query* LastStatementOf(Node* body) {
  const List* statements = IsA(body, List) ? Nth<List>(AsList(body), 0) : NIL;
  return statements != NIL ? As<Query>(llast(statements)) : nullptr;
}

void LeaveOutHiddenColumns(Node* body, Oid table) {
  if (LastStatementOf(body) == nullptr || !OidIsValid(table)) return;
  Query& last = *LastStatementOf(body);
  List* kept = NIL;
  AttrNumber given = 0;
  const auto next_shown = [&] {
    auto column = static_cast<AttrNumber>(given + 1);
    while (AttributeOf(table, column).attisdropped) ++column;
    return column;
  };
  for (auto* target : Each<TargetEntry>(last.targetList)) {
    if (!target->resjunk) {
      if (target->resorigtbl != table || target->resorigcol <= given ||
          target->resorigcol > next_shown())
        return;
      given = target->resorigcol;
    }
    if (target->resjunk || !AttributeOf(table, given).attisdropped) {
      kept = lappend(kept, target);
    } else if (target->ressortgroupref != 0) {
      return;
    }
  }
  if (AttributeOf(table, next_shown()).attnum != InvalidAttrNumber) return;
  for (AttrNumber place = 0; auto* target : Each<TargetEntry>(kept)) target->resno = ++place;
  last.targetList = kept;
}

Node* Retyped(Node* tree, RetypeOptions options) {
  return Retyper(options, /*may_widen=*/!OpensRecord(tree)).Same(Copy(tree));
}

bool NeedsRetyping(Query& query) {
  List* scopes = NIL;
  bool needs_it = false;
  const auto visit = [&](this auto self, Node* node) -> void {
    const auto* column = As<Var>(node);
    needs_it |= (column != nullptr && IsOutdated(*column, *EntryOf(*column, scopes))) ||
                IsIdleCast(node) ||
                (IsA(node, FieldSelect) && IsOutdated(*castNode(FieldSelect, node)));
    if (IsA(node, CoerceViaIO)) CheckKeepsPlaces(get_typ_typrelid(exprType(node)));
    if (IsA(node, Query)) scopes = lcons(node, scopes);
    ForEachChild(node, self, QTW_IGNORE_JOINALIASES);
    if (IsA(node, Query)) scopes = list_delete_first(scopes);
  };
  visit(AsNode(&query));
  return needs_it;
}

void CheckHasField(Oid row_type, AttrNumber field) {
  if (IsHiddenField(row_type, field)) RaiseColumnIsDropped();
}

bool IsWidening(Oid from, Oid to) {
  return (from == INT4OID && to == INT8OID) || (from == INT4ARRAYOID && to == INT8ARRAYOID);
}

FormData_pg_attribute AttributeOf(Oid relation, AttrNumber column) {
  FormData_pg_attribute attribute{};
  if (HeapTuple row = SearchSysCache2(ATTNUM, ObjectIdGetDatum(relation), Int16GetDatum(column))) {
    memcpy(&attribute, GETSTRUCT(row), ATTRIBUTE_FIXED_PART_SIZE);
    ReleaseSysCache(row);
  }
  return attribute;
}

}  // namespace shellcube::postgres
