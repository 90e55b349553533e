#include "postgres/properties.h"

#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

// What a node does, apart from its children.
enum class Behaviour : std::uint8_t {
  kUnknown,
  kGiven,  // Something else supplies its value.
  kSafe,   // It computes a value or holds a part of its parent, and never fails.
  kCalls,  // The same, but it is only as safe and as stable as its functions.
  kMayFail,
};

Behaviour BehaviourOf(const Node* node) {
  switch (nodeTag(node)) {
    case T_Var:
    case T_Param:
    case T_GroupingFunc:
      return Behaviour::kGiven;
    case T_List:
    case T_CaseWhen:
    case T_TargetEntry:
    case T_SortGroupClause:
    case T_NamedArgExpr:
    case T_Const:
    case T_CaseTestExpr:
    case T_BoolExpr:
    case T_BooleanTest:
    case T_NullTest:
    case T_CaseExpr:
    case T_CoalesceExpr:
    case T_MinMaxExpr:
    case T_RelabelType:
    case T_CollateExpr:
    case T_RowExpr:
    case T_FieldSelect:
    case T_ArrayExpr:
    case T_ArrayCoerceExpr:
    case T_SQLValueFunction:
      return Behaviour::kSafe;
    case T_FuncExpr:
    case T_OpExpr:
    case T_DistinctExpr:
    case T_NullIfExpr:
    case T_ScalarArrayOpExpr:
    case T_RowCompareExpr:
    case T_CoerceViaIO:
      return Behaviour::kCalls;
    case T_CoerceToDomain:
    case T_ConvertRowtypeExpr:
    case T_SubscriptingRef:
    case T_XmlExpr:
    case T_JsonValueExpr:
    case T_JsonConstructorExpr:
    case T_JsonIsPredicate:
    case T_JsonExpr:
    case T_JsonBehavior:
    case T_JsonFormat:
    case T_JsonReturning:
      return Behaviour::kMayFail;
    default:
      return Behaviour::kUnknown;
  }
}

template <bool (*kTest)(Oid)>
bool CallsAny(Node* node) {
  return check_functions_in_node(
      node, [](Oid function, void* /*context*/) { return kTest(function); }, nullptr);
}

bool IsVolatile(Oid function) { return func_volatile(function) == PROVOLATILE_VOLATILE; }

bool FunctionMayFail(Oid function) {
  // They aren't marked leakproof, but only a constant argument or an absurd size makes them fail.
  static constexpr auto kSafe = std::to_array<std::string_view>(
      {"lower",      "upper",      "left",       "right",       "substr",      "substring",
       "split_part", "btrim",      "textcat",    "textlike",    "date_trunc",  "extract",
       "date_part",  "date",       "timestamp",  "timestamptz", "numeric",     "float8",
       "floor",      "ceil",       "round",      "numeric_add", "numeric_sub", "numeric_mul",
       "numeric_eq", "numeric_ne", "numeric_lt", "numeric_le",  "numeric_gt",  "numeric_ge"});
  return function >= FirstGenbkiObjectId || function == F_NUMERIC_NUMERIC_INT4 ||
         !(get_func_leakproof(function) || std::ranges::contains(kSafe, get_func_name(function)));
}

// Of the node alone, whatever its children do.
bool StepMayFail(Node* node) {
  if (IsA(node, CoerceViaIO)) return exprType(node) != TEXTOID;
  const Behaviour behaviour = BehaviourOf(node);
  return behaviour == Behaviour::kCalls
             ? CallsAny<FunctionMayFail>(node)
             : behaviour != Behaviour::kGiven && behaviour != Behaviour::kSafe;
}

bool Varies(Node* node) { return IsA(node, Var) || IsA(node, Aggref) || AnyChild(node, Varies); }

// Whether a column says how one of the safe functions works, as in substr(code, 1, days). Some row
// may then have a length, a pattern or a unit that it refuses.
bool TakesVaryingOption(Node* node) {
  static constexpr auto kSubjectFirst =
      std::to_array<std::string_view>({"substr", "substring", "split_part", "textlike", "round"});
  static constexpr auto kSubjectSecond =
      std::to_array<std::string_view>({"date_trunc", "date_part", "extract"});
  const auto varies_beside_subject = [](Oid function, const List* arguments) {
    if (list_length(arguments) < 2) return false;
    const std::string_view name = get_func_name(function);
    const bool is_first = std::ranges::contains(kSubjectFirst, name);
    return (is_first || std::ranges::contains(kSubjectSecond, name)) &&
           Varies(AsNode(list_delete_nth_cell(list_copy(arguments), is_first ? 0 : 1)));
  };
  if (const auto* call = As<FuncExpr>(node)) return varies_beside_subject(call->funcid, call->args);
  if (const auto* test = As<ScalarArrayOpExpr>(node))
    return varies_beside_subject(get_opcode(test->opno), test->args);
  const auto* operation = As<OpExpr>(node);
  return operation != nullptr &&
         varies_beside_subject(get_opcode(operation->opno), operation->args);
}

bool HasAtMostOneRow(const Query& query) {
  const auto* limit = As<Const>(eval_const_expressions(nullptr, query.limitCount));
  if (limit != nullptr && !limit->constisnull && query.limitOption == LIMIT_OPTION_COUNT &&
      DatumGetInt64(limit->constvalue) <= 1) {
    return true;
  }
  return !query.hasTargetSRFs && query.setOperations == nullptr && query.groupClause == NIL &&
         query.groupingSets == NIL && (query.hasAggs || query.rtable == NIL);
}

// Any other node in a query may only arrange the rows of its children.
bool IsClause(Node* node) {
  return IsA(node, Query) || IsA(node, FromExpr) || IsA(node, JoinExpr) || IsA(node, RangeTblRef) ||
         IsA(node, SetOperationStmt) || IsA(node, WindowClause) || IsA(node, CommonTableExpr);
}

// `depth` counts the Queries entered.
bool MayDiffer(Node* node, Index depth) {
  if (const auto* entry = As<RangeTblEntry>(node)) {
    // A recursive query's own rows change from one step to the next.
    return entry->tablesample != nullptr || (entry->self_reference && entry->ctelevelsup >= depth);
  }
  const auto* query = As<Query>(node);
  if (query != nullptr && (query->commandType != CMD_SELECT || query->rowMarks != NIL)) return true;
  const Index inner = query != nullptr ? depth + 1 : depth;
  return AnyChild(
      node, [&](Node* child) { return MayDiffer(child, inner); }, QTW_EXAMINE_RTES_BEFORE);
}

}  // namespace

bool IsScalarStep(Node* node) {
  const Behaviour behaviour = BehaviourOf(node);
  if (behaviour != Behaviour::kCalls)
    return behaviour == Behaviour::kSafe || behaviour == Behaviour::kMayFail;
  return !(IsA(node, FuncExpr) && As<FuncExpr>(node)->funcretset) &&
         !(IsA(node, OpExpr) && As<OpExpr>(node)->opretset) && !CallsAny<IsVolatile>(node);
}

bool MayFail(Node* expression) {
  if (IsA(expression, SubLink)) return true;
  if (IsA(expression, Aggref)) return false;
  return (StepMayFail(expression) && Varies(expression)) || AnyChild(expression, MayFail);
}

bool MayFailAtAnyDepth(Node* expression) {
  return IsA(expression, SubLink) ||
         (!IsA(expression, Aggref) && StepMayFail(expression) && Varies(expression)) ||
         AnyChild(expression, MayFailAtAnyDepth);
}

bool ArgumentMayFail(Node* argument) {
  bool is_safe = false;
  if (const auto* link = As<SubLink>(argument)) {
    is_safe = link->subLinkType != ROWCOMPARE_SUBLINK &&
              (link->subLinkType != EXPR_SUBLINK || HasAtMostOneRow(*As<Query>(link->subselect)));
  } else if (const auto* call = As<Aggref>(argument)) {
    is_safe = StatisticOf(*call).has_value();
  } else if (const auto* entry = As<RangeTblEntry>(argument)) {
    return entry->rtekind == RTE_CTE || entry->rtekind == RTE_TABLEFUNC;
  } else {
    is_safe = IsClause(argument) || !(StepMayFail(argument) || TakesVaryingOption(argument));
  }
  return !is_safe ||
         AnyChild(argument, ArgumentMayFail, QTW_EXAMINE_RTES_BEFORE | QTW_IGNORE_JOINALIASES);
}

bool HasOneImage(Node* expression) {
  const Oid collation = exprCollation(expression);
  switch (exprType(expression)) {
    case NUMERICOID:
      return exprTypmod(expression) >= 0;  // They all have one scale.
    case BOOLOID:
    case INT2OID:
    case INT4OID:
    case INT8OID:
    case DATEOID:
    case TIMEOID:
    case TIMESTAMPOID:
    case TIMESTAMPTZOID:
    case UUIDOID:
      return true;
    case TEXTOID:
    case VARCHAROID:
      return OidIsValid(collation) && pg_newlocale_from_collation(collation)->deterministic;
    default:
      return false;
  }
}

bool IsFiniteDate(Node* date, absl::FunctionRef<bool(const Var&)> is_stored) {
  const auto is_finite = [&](Node* part) { return IsFiniteDate(part, is_stored); };
  if (const auto* var = As<Var>(date)) return is_stored(*var);
  if (const auto* constant = As<Const>(date))
    return constant->constisnull || !DATE_NOT_FINITE(DatumGetDateADT(constant->constvalue));
  if (const auto* choice = As<CaseExpr>(date)) {
    return is_finite(AsNode(choice->defresult)) &&
           std::ranges::all_of(Each<CaseWhen>(choice->args),
                               [&](CaseWhen* branch) { return is_finite(AsNode(branch->result)); });
  }
  const OpExpr* shift = BinaryOperation(date);
  return shift != nullptr && (shift->opfuncid == F_DATE_PLI || shift->opfuncid == F_DATE_MII) &&
         is_finite(Nth(shift->args, 0));
}

bool HasEffects(const List* targets) {
  static constexpr auto kHarmless = std::to_array<std::string_view>(
      {"random", "random_normal", "gen_random_uuid", "clock_timestamp"});
  const auto has_effects = [](Oid function, void* /*context*/) {
    return func_volatile(function) == PROVOLATILE_VOLATILE &&
           (function >= FirstGenbkiObjectId ||
            !std::ranges::contains(kHarmless, get_func_name(function)));
  };
  const auto calls = [&](this auto self, Node* node) -> bool {
    return !IsA(node, Var) && !IsA(node, SubLink) &&
           (check_functions_in_node(node, has_effects, nullptr) || AnyChild(node, self));
  };
  return std::ranges::any_of(Each<TargetEntry>(targets),
                             [&](TargetEntry* target) { return calls(AsNode(target->expr)); });
}

bool IsRepeatable(Node* node) { return !MayDiffer(node, 0) && !contain_volatile_functions(node); }

bool DependsOnOrder(Node* node) {
  const auto* query = As<Query>(node);
  const auto* call = As<Aggref>(node);
  return (query != nullptr && (query->limitCount != nullptr || query->limitOffset != nullptr ||
                               query->hasDistinctOn || query->hasWindowFuncs)) ||
         (call != nullptr && IsOrderedList(*call)) ||
         (call != nullptr && call->aggorder == NIL && call->aggdistinct == NIL &&
          (!StatisticOf(*call) || call->aggfnoid == F_ANY_VALUE)) ||
         AnyChild(node, DependsOnOrder);
}

}  // namespace shellcube::postgres
