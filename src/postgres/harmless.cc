#include "postgres/harmless.h"

#include "postgres/compile/operand.h"
#include "postgres/plan/added_aggregates.h"
#include "postgres/plan/inlining.h"
#include "postgres/plan/tables.h"
#include "postgres/properties.h"

namespace shellcube::postgres {
namespace {

// An input function, such as domain_in or pg_input_is_valid, can be given a user's type and runs
// its checks. The functions that turn a table into XML read it, and it may be a view.
bool IsHarmful(Oid function, void* /*context*/) {
  const std::string_view name = FunctionName(function);
  if (IsAddedAggregate(function)) return false;
  if (function >= FirstGenbkiObjectId) {
    return get_func_namespace(function) != get_namespace_oid("shellcube", false) ||
           (name != "epoch" && name != "masked");
  }
  return func_volatile(function) == PROVOLATILE_VOLATILE || name.contains("_to_xml") ||
         name.starts_with("pg_") ||
         (name.ends_with("_in") && get_func_nargs(function) > 1 && name != "numeric_in" &&
          name != "timestamp_in" && name != "timestamptz_in" && name != "interval_in");
}

bool IsConstant(Node* node) {
  const auto* parameter = As<Param>(node);
  if (parameter != nullptr) return parameter->paramkind == PARAM_EXTERN;
  return IsHarmless(node) && !contain_var_clause(node) &&
         IsA(eval_const_expressions(nullptr, node), Const);
}

// A column, or a cast of one that holds every value of a fact table.
bool IsColumn(Node* node) {
  node = WithoutRelabel(node);
  const auto* cast = As<FuncExpr>(node);
  if (cast == nullptr) return IsA(node, Var);
  return list_length(cast->args) == 1 && IsColumn(Nth(cast->args, 0)) &&
         cast->funcid < FirstGenbkiObjectId && get_func_leakproof(cast->funcid);
}

// A pattern fails only by ending in an escape.
bool IsSafePattern(Node* node) {
  const auto* pattern = As<Const>(node);
  return pattern != nullptr && pattern->consttype == TEXTOID &&
         (pattern->constisnull || !TextOf(pattern->constvalue).ends_with('\\'));
}

// A missing collation fails only when a row meets it, and so does a nondeterministic one in some
// functions.
bool HasSafeCollation(Node* call) {
  const Oid collation = exprInputCollation(call);
  if (OidIsValid(collation)) return get_collation_isdeterministic(collation);
  const auto is_collatable = [](this auto self, Node* argument) -> bool {
    return IsA(argument, List) ? AnyChild(argument, self) : type_is_collatable(exprType(argument));
  };
  return !(IsA(call, FuncExpr) || IsA(call, OpExpr) || IsA(call, ScalarArrayOpExpr)) ||
         !AnyChild(call, is_collatable);
}

bool IsSafeTest(Oid op, const List* args) {
  static constexpr auto kComparisons =
      std::to_array<std::string_view>({"=", "<>", "<", "<=", ">", ">="});
  if (list_length(args) != 2) return false;
  const std::string_view name = BuiltinOperatorName(op);
  Node* left = Nth(args, 0);
  Node* right = Nth(args, 1);
  if (name == "~~" || name == "!~~") return IsColumn(left) && IsSafePattern(right);
  return std::ranges::contains(kComparisons, name) && (IsColumn(left) || IsColumn(right)) &&
         ComparisonFamily(exprType(IsColumn(left) ? left : right)) != InvalidOid &&
         CannotFail(left) && CannotFail(right);
}

// Whether a part of a query, other than a barrier's inside, could tell of a row that it drops.
bool MayTell(Node* node) {
  if (const auto* entry = As<RangeTblEntry>(node)) {
    return entry->rtekind == RTE_SUBQUERY
               ? !HidesRows(*entry) && MayTell(AsNode(entry->subquery))
               : entry->rtekind != RTE_RELATION && entry->rtekind != RTE_JOIN &&
                     entry->rtekind != RTE_GROUP;
  }
  if (const auto* query = As<Query>(node)) {
    return query->commandType != CMD_SELECT || query->cteList != NIL || query->hasWindowFuncs ||
           query->hasRowSecurity || query->hasSubLinks || query->setOperations != nullptr ||
           AnyChild(node, MayTell,
                    QTW_EXAMINE_RTES_BEFORE | QTW_IGNORE_RT_SUBQUERIES | QTW_IGNORE_JOINALIASES);
  }
  if (const auto* call = As<Aggref>(node))
    return call->aggfnoid >= FirstGenbkiObjectId || AnyChild(node, MayTell);
  if (IsA(node, FromExpr) || IsA(node, JoinExpr) || IsA(node, RangeTblRef) || IsA(node, List) ||
      IsA(node, TargetEntry) || IsA(node, GroupingFunc)) {
    return AnyChild(node, MayTell);
  }
  if (As<OpExpr>(node) != nullptr && contain_agg_clause(node))
    return !CallsNothingHarmful(node) || AnyChild(node, MayTell);
  return !CannotFail(node);
}

// As is the subquery that stands for an earlier table.
bool HasAllRows(const Query& query) {
  return query.jointree->quals == nullptr && !query.hasAggs && query.groupingSets == NIL &&
         query.havingQual == nullptr && query.distinctClause == NIL && query.sortClause == NIL &&
         query.limitCount == nullptr && query.limitOffset == nullptr && query.cteList == NIL;
}

// One scan then tests its conditions, before any join or aggregate meets a row.
bool IsOneScan(const Query& view) {
  if (list_length(view.rtable) != 1 || view.hasSubLinks ||
      !CannotFail(AsNode(get_tlist_exprs(view.targetList, true))))
    return false;
  const RangeTblEntry& entry = *rt_fetch(1, view.rtable);
  return IsFactTable(entry) || (entry.rtekind == RTE_SUBQUERY && !entry.security_barrier &&
                                HasAllRows(*entry.subquery) && IsOneScan(*entry.subquery));
}

void CollectBarriers(const Query& query, List*& barriers) {
  for (auto* entry : Each<RangeTblEntry>(query.rtable)) {
    if (entry->rtekind != RTE_SUBQUERY) continue;
    if (!HidesRows(*entry)) {
      CollectBarriers(*entry->subquery, barriers);
    } else if (IsOneScan(*entry->subquery)) {
      barriers = lappend(barriers, entry);
    }
  }
}

}  // namespace

bool CallsNothingHarmful(Node* node) {
  return !IsA(node, CoerceToDomain) && !IsA(node, NextValueExpr) &&
         !check_functions_in_node(node, IsHarmful, nullptr);
}

bool IsHarmless(Node* expression) {
  if (expression == nullptr) return true;
  const bool is_part = IsA(expression, Var) || IsA(expression, Param) || IsA(expression, List);
  return (is_part || (IsScalarStep(expression) && CallsNothingHarmful(expression))) &&
         !AnyChild(expression, [](Node* child) { return !IsHarmless(child); });
}

bool CannotFail(Node* expression) {
  if (expression == nullptr || IsColumn(expression) || IsConstant(expression)) return true;
  if (!HasSafeCollation(expression)) return false;
  if (const auto* test = As<OpExpr>(expression)) return IsSafeTest(test->opno, test->args);
  if (const auto* test = As<ScalarArrayOpExpr>(expression))
    return IsSafeTest(test->opno, test->args);
  const auto* cast = As<FuncExpr>(expression);
  const bool is_safe =
      IsA(expression, List) || IsA(expression, BoolExpr) || IsA(expression, NullTest) ||
      IsA(expression, BooleanTest) || IsA(expression, RelabelType) ||
      (IsA(expression, ArrayExpr) && !castNode(ArrayExpr, expression)->multidims) ||
      (cast != nullptr && cast->funcid < FirstGenbkiObjectId && get_func_leakproof(cast->funcid));
  return is_safe && !AnyChild(expression, [](Node* child) { return !CannotFail(child); });
}

void LiftNeedlessBarriers(Query& query) {
  List* barriers = NIL;
  CollectBarriers(query, barriers);
  if (barriers == NIL || MayTell(AsNode(&query))) return;
  for (auto* entry : Each<RangeTblEntry>(barriers)) entry->security_barrier = false;
}

}  // namespace shellcube::postgres
