#include "postgres/plan/limits.h"

#include "postgres/numerics.h"
#include "postgres/plan/own_order.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/switches.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

// The greatest integer that passes, for a comparison whose constant is second.
std::optional<std::int64_t> MostAllowed(const OpExpr& test) {
  const std::string_view name = BuiltinOperatorName(test.opno);
  Node* bound = Nth(test.args, 1);
  const Oid type = exprType(bound);
  if ((name != "<" && name != "<=" && name != "=") ||
      (type != INT2OID && type != INT4OID && type != INT8OID && type != NUMERICOID)) {
    return std::nullopt;
  }
  const auto* constant = As<Const>(eval_const_expressions(nullptr, CastTo(NUMERICOID, bound)));
  if (constant == nullptr || constant->constisnull) return std::nullopt;
  const Value whole = ScaledInteger(
      DirectFunctionCall1(name == "<" ? numeric_ceil : numeric_floor, constant->constvalue), 0);
  if (!whole || *whole <= 0) return std::nullopt;
  return *whole - (name == "<" ? 1 : 0);
}

// For n IN (1, 2).
std::optional<UpperBound> BoundOfList(const ScalarArrayOpExpr& test) {
  std::optional<UpperBound> widest;
  if (!test.useOr || !IsA(Nth(test.args, 1), ArrayExpr)) return widest;
  for (Node* element : Each(Nth<ArrayExpr>(test.args, 1)->elements)) {
    const std::optional<UpperBound> limit =
        AsUpperBound(AsNode(make_opclause(test.opno, BOOLOID, false, Nth<Expr>(test.args, 0),
                                          AsExpr(element), InvalidOid, InvalidOid)));
    if (!limit) return std::nullopt;
    if (!widest || limit->most > widest->most) widest = limit;
  }
  return widest;
}

// Null unless FROM is one subquery, which the query may rearrange.
Query* OnlySubquery(const Query& query) {
  const List* from = query.jointree->fromlist;
  const auto* reference = list_length(from) == 1 ? As<RangeTblRef>(Nth(from, 0)) : nullptr;
  const RangeTblEntry* entry =
      reference != nullptr ? rt_fetch(reference->rtindex, query.rtable) : nullptr;
  return entry != nullptr && entry->rtekind == RTE_SUBQUERY && !entry->security_barrier
             ? entry->subquery
             : nullptr;
}

bool IsFreeOfRows(Node* clause) {
  return clause == nullptr || (!IsA(clause, Var) && !IsA(clause, SubLink) &&
                               !AnyChild(clause, std::not_fn(IsFreeOfRows)));
}

// LIMIT plus OFFSET. NULL counts as very many, and the sum can't overflow.
Node* RowsNeeded(const Query& query) {
  const auto capped = [](Node* clause) {
    MinMaxExpr* least = makeNode(MinMaxExpr);
    least->minmaxtype = INT8OID;
    least->op = IS_LEAST;
    least->args = ListOf(Copy(clause), BigintConstant(PG_INT64_MAX / 2));
    return AsNode(least);
  };
  if (query.limitOffset == nullptr) return Copy(query.limitCount);
  return Operator("+", capped(query.limitCount), capped(query.limitOffset));
}

// Gives the subquery the query's filter and order. Returns false, changing nothing, if it can't.
bool ShareOrder(const Query& query, Query& inner) {
  Node* filter = query.jointree->quals;
  if (filter == nullptr && query.sortClause == NIL) return true;
  if (inner.setOperations != nullptr || inner.distinctClause != NIL || inner.hasTargetSRFs ||
      inner.hasWindowFuncs || inner.limitOffset != nullptr ||
      contain_volatile_functions(AsNode(Shallow(&query)))) {
    return false;
  }
  const int index = Nth<RangeTblRef>(query.jointree->fromlist, 0)->rtindex;
  List* keys = NIL;
  for (auto* clause : Each<SortGroupClause>(query.sortClause)) {
    keys = lappend(keys, Inside(get_sortgroupclause_expr(clause, query.targetList), index, inner));
  }
  if (filter != nullptr && (filter = Inside(filter, index, inner)) == nullptr) return false;
  if (list_member_ptr(keys, nullptr)) return false;

  Node*& condition = IsGrouped(inner) ? inner.havingQual : inner.jointree->quals;
  condition = make_and_qual(condition, filter);
  if (query.limitOption == LIMIT_OPTION_COUNT && TieBreakersBelow(query, /*depth=*/1) > 0)
    return true;
  if (keys != NIL) inner.sortClause = NIL;
  for (const auto& [clause, key] :
       std::views::zip(Each<SortGroupClause>(query.sortClause), Each(keys))) {
    TargetEntry* target = tlist_member(AsExpr(key), inner.targetList);
    if (target == nullptr) {
      target = makeTargetEntry(
          AsExpr(key), static_cast<AttrNumber>(list_length(inner.targetList) + 1), nullptr, true);
      inner.targetList = lappend(inner.targetList, target);
    }
    SortGroupClause* own = Shallow(clause);
    own->tleSortGroupRef = assignSortGroupRef(target, inner.targetList);
    inner.sortClause = lappend(inner.sortClause, own);
  }
  return true;
}

bool HasSharableLimit(const Query& query) {
  Node* limit = AsNode(ListOf(query.limitCount, query.limitOffset));
  return query.limitCount != nullptr && IsEnabled(PlannerPass::kShareLimit) &&
         IsFreeOfRows(limit) && !contain_volatile_functions(limit);
}

// The rows whose rank is at most n are the first n, with any ties.
void LimitByRank(const Query& query, int index, Query& inner) {
  const std::optional<RankTest> test = FindRankTest(Conjuncts(query.jointree->quals), index, inner);
  if (!test || test->call->winfnoid == F_DENSE_RANK_ || inner.sortClause != NIL ||
      inner.distinctClause != NIL || inner.hasTargetSRFs || inner.limitOffset != nullptr) {
    return;
  }
  Query limited = inner;
  limited.sortClause = Copy(WindowOf(*test->call, inner).orderClause);
  limited.limitCount = BigintConstant(test->most);
  const bool counts_rows = test->call->winfnoid == F_ROW_NUMBER && TieBreakersBelow(limited) > 0;
  limited.limitOption = counts_rows ? LIMIT_OPTION_COUNT : LIMIT_OPTION_WITH_TIES;
  if (limited.sortClause != NIL && WindowsIgnoreLaterRows(limited)) inner = limited;
}

}  // namespace

bool HasWindows(Node* node) {
  const auto* query = As<Query>(node);
  return (query != nullptr && query->hasWindowFuncs) || AnyChildWithQueries(node, HasWindows);
}

bool IsRank(const WindowFunc& call) {
  return call.winfnoid == F_ROW_NUMBER || call.winfnoid == F_RANK_ ||
         call.winfnoid == F_DENSE_RANK_;
}

std::optional<UpperBound> AsUpperBound(Node* condition) {
  if (const auto* list = As<ScalarArrayOpExpr>(condition)) return BoundOfList(*list);
  const OpExpr* test = BinaryOperation(condition);
  if (test != nullptr && !contain_var_clause(Nth(test->args, 0))) test = Commuted(*test);
  Node* value = test != nullptr ? strip_implicit_coercions(Nth(test->args, 0)) : nullptr;
  const bool may_be_rank = value != nullptr && (IsA(value, Var) || exprType(value) == INT8OID);
  const std::optional<std::int64_t> most = may_be_rank ? MostAllowed(*test) : std::nullopt;
  return most ? std::optional(UpperBound{value, *most}) : std::nullopt;
}

std::optional<UpperLimit> AsUpperLimit(Node* condition) {
  const std::optional<UpperBound> bound = AsUpperBound(condition);
  auto* column = bound ? As<Var>(bound->value) : nullptr;
  return column != nullptr ? std::optional(UpperLimit{column, bound->most}) : std::nullopt;
}

std::optional<RankTest> FindRankTest(const List* conditions, int index, const Query& subquery) {
  for (Node* condition : Each(conditions)) {
    const std::optional<UpperLimit> limit = AsUpperLimit(condition);
    const Var* column = limit ? limit->column : nullptr;
    if (column == nullptr || column->varno != index || column->varlevelsup != 0 ||
        column->varattno <= 0)
      continue;
    const auto* call =
        As<WindowFunc>(get_tle_by_resno(subquery.targetList, column->varattno)->expr);
    if (call != nullptr && IsRank(*call)) return RankTest{call, limit->most};
  }
  return std::nullopt;
}

bool WindowsIgnoreLaterRows(const Query& query) {
  return HasOnlyRanks(query, NIL, query.sortClause);
}

bool HasOnlyRanks(const Query& query, const List* partition, const List* order) {
  const auto needs_later_rows = [&](this auto self, Node* node) -> bool {
    const auto* call = As<WindowFunc>(node);
    if (call == nullptr) return !IsA(node, Query) && AnyChild(node, self);
    const WindowClause& window = WindowOf(*call, query);
    return !IsRank(*call) || !equal(window.partitionClause, partition) ||
           !equal(window.orderClause, order);
  };
  return !query.hasWindowFuncs || !needs_later_rows(AsNode(query.targetList));
}

const Var* ColumnSortedBy(Node* key, SortGroupClause& clause, bool may_tie) {
  if (!IsDefaultOrder(clause, exprType(key))) return nullptr;
  if (const auto* column = As<Var>(key)) return column->varlevelsup == 0 ? column : nullptr;
  const auto* call = As<FuncExpr>(key);
  const auto* operation = As<OpExpr>(key);
  const List* args = call != nullptr ? call->args : (operation != nullptr ? operation->args : NIL);
  if (args == NIL) return nullptr;
  for (Node* other : Each(list_copy_tail(args, 1))) {
    if (!IsFreeOfRows(other) || contain_volatile_functions(other)) return nullptr;
  }
  switch (call != nullptr ? call->funcid : operation->opfuncid) {
    case F_INT4UM:
    case F_INT8UM:
      clause.reverse_sort = !clause.reverse_sort;
      break;
    case F_INT4_INT8:
    case F_INT8_INT4:
    case F_NUMERIC_INT4:
    case F_NUMERIC_INT8:
      break;
    case F_ROUND_NUMERIC:
    case F_ROUND_NUMERIC_INT4:
    case F_ROUND_FLOAT8:
    case F_NUMERIC_NUMERIC_INT4:
    case F_NUMERIC_FLOAT8:
    case F_FLOAT8_INT8:
    case F_FLOAT8_NUMERIC:
      if (may_tie) break;
      [[fallthrough]];
    default:
      return nullptr;
  }
  const TypeCacheEntry* type =
      lookup_type_cache(exprType(Nth(args, 0)), TYPECACHE_LT_OPR | TYPECACHE_GT_OPR);
  clause.sortop = clause.reverse_sort ? type->gt_opr : type->lt_opr;
  return ColumnSortedBy(Nth(args, 0), clause, may_tie);
}

bool SelectsFromGroups(const Query& query) {
  const Query* inner = IsGrouped(query) ? nullptr : OnlySubquery(query);
  return inner != nullptr && (IsGrouped(*inner) || SelectsFromGroups(*inner));
}

void LimitRankedSubqueries(const Query& query) {
  for (int index = 1; index <= list_length(query.rtable) && IsEnabled(PlannerPass::kShareLimit);
       ++index) {
    const RangeTblEntry& entry = *rt_fetch(index, query.rtable);
    if (entry.rtekind == RTE_SUBQUERY && !entry.security_barrier &&
        entry.subquery->hasWindowFuncs && entry.subquery->limitCount == nullptr)
      LimitByRank(query, index, *entry.subquery);
  }
}

void LimitBranches(const Query& query) {
  const auto limit = [&](this auto self, Node* part) -> void {
    if (const auto* operation = As<SetOperationStmt>(part)) {
      if (operation->op != SETOP_UNION || !operation->all) return;
      self(operation->larg);
      return self(operation->rarg);
    }
    Query& branch = *rt_fetch(As<RangeTblRef>(part)->rtindex, query.rtable)->subquery;
    if (branch.limitCount != nullptr) return;
    branch.limitCount = RowsNeeded(query);
    branch.limitOption = LIMIT_OPTION_COUNT;
  };
  if (query.sortClause == NIL && HasSharableLimit(query)) limit(query.setOperations);
}

void ShareLimit(const Query& query) {
  Query* inner = OnlySubquery(query);
  if (inner == nullptr || inner->limitCount != nullptr || !HasSharableLimit(query) ||
      query.distinctClause != NIL || query.hasTargetSRFs || IsGrouped(query) ||
      !WindowsIgnoreLaterRows(query) || !ShareOrder(query, *inner)) {
    return;
  }
  inner->limitCount = RowsNeeded(query);
  inner->limitOption = query.limitOption;
}

}  // namespace shellcube::postgres
