#include "postgres/plan/decorrelate.h"

#include "postgres/bind/known_fields.h"
#include "postgres/compile/operand.h"
#include "postgres/plan/own_order.h"
#include "postgres/plan/subqueries.h"
#include "postgres/properties.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

bool ReadsOuter(Node* node) {
  Query* alone = makeNode(Query);
  alone->havingQual = node;
  return ReadsPlan(*alone, INT_MAX);
}

// The test with the subquery's own operand first, if the other is the outer row's, and it compares
// them as grouping and sorting would.
const OpExpr* OwnFirst(const OpExpr* test) {
  if (test != nullptr && ReadsOuter(Nth(test->args, 0))) test = Commuted(*test);
  if (test == nullptr) return nullptr;
  Node* own = Nth(test->args, 0);
  Node* outer = Nth(test->args, 1);
  const Oid family = ComparisonFamily(exprType(own));
  const bool suits = !ReadsOuter(own) && !contain_vars_of_level(outer, 0) &&
                     !checkExprHasSubLink(AsNode(test->args)) && OidIsValid(family) &&
                     family == ComparisonFamily(exprType(outer)) &&
                     (family != TEXTOID ||
                      (SortsBytewise(test->inputcollid) && SortsBytewise(exprCollation(own))));
  return suits ? test : nullptr;
}

// By how many keys, at most, the rows of the query's FROM come sorted. The branches of a set
// operation count as one.
int SortKeysBelow(const Query& query) {
  int most = 0;
  for (const auto* entry : Each<RangeTblEntry>(query.rtable)) {
    if (entry->rtekind == RTE_CTE) most = std::max(most, SortKeysOfWith(*entry));
    if (entry->rtekind != RTE_SUBQUERY) continue;
    const Query& rows = *entry->subquery;
    most = std::max({most, list_length(rows.sortClause), int{rows.setOperations != nullptr},
                     SortKeysBelow(rows)});
  }
  return most;
}

// Whether each query down to its last sorted one reads a single entry.
bool HasOneSource(const Query& query) {
  if (SortKeysBelow(query) == 0) return true;
  if (list_length(query.rtable) != 1) return false;
  const Query* rows = rt_fetch(1, query.rtable)->subquery;
  return rows != nullptr &&
         (SortKeysBelow(*rows) <= list_length(rows->sortClause) || HasOneSource(*rows));
}

// Where the query's first entry is a sorted subquery, perhaps through others, adds that order to
// its own ORDER BY. Otherwise it returns false, and leaves the query in pieces.
bool SortAsSubquery(Query& query) {
  const auto* entry = query.rtable != NIL ? Nth<RangeTblEntry>(query.rtable, 0) : nullptr;
  if (entry == nullptr || entry->rtekind != RTE_SUBQUERY || ReadsWholeRow(query, 1)) return false;
  Query& rows = *entry->subquery;
  if (SortKeysBelow(rows) > list_length(rows.sortClause) &&
      (!IsPlainSelect(rows) || IsGrouped(rows) || rows.distinctClause != NIL ||
       !SortAsSubquery(rows)))
    return false;
  for (auto* target : Each<TargetEntry>(rows.targetList)) target->resjunk = false;
  entry->eref->colnames = ColumnNames(rows);
  for (auto* clause : Each<SortGroupClause>(Copy(rows.sortClause))) {
    TargetEntry* key = makeTargetEntry(
        AsExpr(makeVarFromTargetEntry(1, get_sortgroupclause_tle(clause, rows.targetList))),
        static_cast<AttrNumber>(list_length(query.targetList) + 1), nullptr, true);
    query.targetList = lappend(query.targetList, key);
    clause->tleSortGroupRef = assignSortGroupRef(key, query.targetList);
    query.sortClause = lappend(query.sortClause, clause);
  }
  const bool is_sorted = rows.sortClause != NIL;
  if (IsPlainSelect(rows)) rows.sortClause = NIL;
  return is_sorted;
}

// A column that numbers the rows of a function or of VALUES in FROM, which may gain one for that.
// Null for any other entry.
Node* PositionIn(const Query& query, int index) {
  RangeTblEntry& entry = *rt_fetch(index, query.rtable);
  const auto added_to = [](RangeTblEntry& source, int varno) {
    List*& names = source.eref->colnames;
    names = lappend(names, makeString(pstrdup("position")));
    return makeVar(varno, static_cast<AttrNumber>(list_length(names)), INT8OID, -1, InvalidOid, 0);
  };
  if (entry.rtekind == RTE_FUNCTION && !ReadsWholeRow(query, index)) {
    const auto* call = As<FuncExpr>(Nth<RangeTblFunction>(entry.functions, 0)->funcexpr);
    // Steps can't number a series, and one that has no stride rises.
    if (call != nullptr && call->funcid < FirstGenbkiObjectId &&
        list_length(entry.functions) == 1 &&
        strcmp(FunctionName(call->funcid), "generate_series") == 0) {
      return list_length(call->args) == 2
                 ? AsNode(makeVar(index, 1, call->funcresulttype, -1, InvalidOid, 0))
                 : nullptr;
    }
    if (std::exchange(entry.funcordinality, true))
      entry.eref->colnames = list_delete_last(entry.eref->colnames);
    return AsNode(added_to(entry, index));
  }
  Query* rows = entry.rtekind == RTE_SUBQUERY ? entry.subquery : nullptr;
  if (rows == nullptr || list_length(rows->rtable) != 1) return nullptr;
  RangeTblEntry& values = *rt_fetch(1, rows->rtable);
  if (values.rtekind != RTE_VALUES || rows->sortClause != NIL || ReadsWholeRow(query, index))
    return nullptr;
  for (int number = 0; ListCell& row : Cells(values.values_lists))
    row.ptr_value = lappend(AsList(row.ptr_value), BigintConstant(++number));
  values.coltypes = lappend_oid(values.coltypes, INT8OID);
  values.coltypmods = lappend_int(values.coltypmods, -1);
  values.colcollations = lappend_oid(values.colcollations, InvalidOid);
  Var* number = added_to(values, 1);
  rows->targetList = lappend(rows->targetList, makeTargetEntry(AsExpr(number), number->varattno,
                                                               pstrdup("position"), false));
  return AsNode(added_to(entry, index));
}

// Whether tables that are made from its FROM and WHERE have the same rows, whichever columns they
// read. A choice among tied rows may depend on those.
bool MayCopyRows(const Query& query) {
  Query rows = query;
  rows.targetList = NIL;
  rows.limitCount = nullptr;
  return !DependsOnOrder(AsNode(&rows));
}

class Rewrite {
 public:
  explicit Rewrite(const SubLink& link) : link_(link), query_(*As<Query>(link.subselect)) {}

  std::optional<Decorrelated> Run(const List* totals) {
    const bool is_test = link_.subLinkType == EXISTS_SUBLINK;
    if (!SplitConditions(is_test)) return std::nullopt;
    Node* value = nullptr;
    if (query_.limitCount != nullptr) {
      const auto* limit = As<Const>(eval_const_expressions(nullptr, query_.limitCount));
      if (limit == nullptr || limit->constisnull || DatumGetInt64(limit->constvalue) != 1 ||
          query_.limitOption != LIMIT_OPTION_COUNT)
        return std::nullopt;
    }
    if (is_test) {
      if (!query_.hasAggs) value = Existence();
    } else if (query_.hasAggs) {
      value = Totals(totals);
    } else if (query_.limitCount != nullptr) {
      value = FirstValue();
    }
    if (value == nullptr) return std::nullopt;
    return Decorrelated{.table = table_, .keys = keys_, .value = value};
  }

 private:
  bool SplitConditions(bool may_compare) {
    for (Node* condition : Each(Conjuncts(query_.jointree->quals))) {
      if (!ReadsOuter(condition)) {
        own_ = lappend(own_, condition);
        continue;
      }
      const std::optional<Equality> equality = AsEquality(condition);
      const OpExpr* test = OwnFirst(equality ? equality->test : BinaryOperation(condition));
      if (test == nullptr) return false;
      if (!equality) {
        if (!may_compare || std::exchange(comparison_, test) != nullptr) return false;
        continue;
      }
      Node* key = Nth(test->args, 0);
      Node* column = ColumnOf(Intern(keys_, key), key);
      const auto over_table = [&](this auto self, Node* node) -> Node* {
        return equal(node, key) ? column : MapChildren(node, self);
      };
      if (!contain_var_clause(key)) return false;
      ties_ = lappend(ties_, over_table(condition));
    }
    return keys_ != NIL;
  }

  static Node* ColumnOf(int position, Node* like) {
    return AsNode(makeVar(1, static_cast<AttrNumber>(position + 1), exprType(like),
                          exprTypmod(like), exprCollation(like), 0));
  }

  [[nodiscard]] Query* Uncorrelated() const {
    Query* rows = Copy(Shallow(&query_));
    rows->jointree->quals = Conjunction(Copy(own_));
    rows->limitCount = nullptr;
    rows->targetList = rows->sortClause = rows->distinctClause = NIL;
    return rows;
  }

  TargetEntry& AddColumn(Node* value) {
    const auto number = static_cast<AttrNumber>(list_length(table_->targetList) + 1);
    table_->targetList = lappend(table_->targetList,
                                 makeTargetEntry(AsExpr(value), number, pstrdup("value"), false));
    return *llast_node(TargetEntry, table_->targetList);
  }

  Node* Added(Node* value) { return ColumnOf(AddColumn(value).resno - 1, value); }

  // (SELECT `value` FROM table WHERE the keys match). Null if the table still reads the outer row.
  [[nodiscard]] Node* LookUp(Node* value) const {
    if (ReadsPlan(*table_, INT_MAX) || checkExprHasSubLink(value)) return nullptr;
    Query* inner = Copy(table_);
    IncrementVarSublevelsUp(AsNode(inner), 1, 1);
    auto* link = As<SubLink>(ArraySubquery(Selecting(*SelectFromSubquery(inner), value, ties_)));
    link->subLinkType = EXPR_SUBLINK;
    return AsNode(link);
  }

  // Some value passes a comparison exactly if the least or the greatest does.
  Node* Existence() {
    GroupBy(*(table_ = Uncorrelated()), keys_);
    Node* passes = makeBoolConst(true, false);
    if (comparison_ != nullptr) {
      const std::string_view name = BuiltinOperatorName(comparison_->opno);
      if (name != "<" && name != "<=" && name != ">" && name != ">=" && name != "<>")
        return nullptr;
      Node* own = Nth(comparison_->args, 0);
      List* either = NIL;
      for (const auto& [sign, extreme] : {std::pair('<', "min"), std::pair('>', "max")}) {
        if (!name.contains(sign)) continue;
        const Oid function = BuiltinFunction(extreme, exprType(own));
        if (!OidIsValid(function)) return nullptr;
        OpExpr* test = Shallow(comparison_);
        test->args =
            ListOf(Added(AsNode(AggregateCall(function, ListOf(own)))), Nth(comparison_->args, 1));
        either = lappend(either, test);
      }
      passes = list_length(either) == 1 ? Nth(either, 0) : AsNode(make_orclause(either));
    }
    Node* found = LookUp(passes);
    return found != nullptr ? IsTrueTest(found) : nullptr;
  }

  Node* Totals(const List* others) {
    GroupBy(*(table_ = Uncorrelated()), keys_);
    const bool loses_order = SortKeysBelow(query_) != 0;
    bool are_known = true;
    bool has_null = false;  // Where there are no rows.
    List* calls = NIL;
    List* columns = NIL;
    const auto add = [&](Node* call) {
      const int position = Intern(calls, call);
      if (position == list_length(columns)) columns = lappend(columns, Added(call));
      return Nth(columns, position);
    };
    const auto over_table = [&](this auto self, Node* node) -> Node* {
      const auto* call = As<Aggref>(node);
      if (call == nullptr) return IsA(node, SubLink) ? node : MapChildren(node, self);
      const std::optional<Statistic> statistic = StatisticOf(*call);
      are_known = are_known && statistic && call->agglevelsup == 0 &&
                  !(loses_order && call->aggfnoid == F_ANY_VALUE);
      has_null = has_null || (statistic != Statistic::kCount && statistic != Statistic::kPairCount);
      return add(node);
    };
    // Otherwise each look-up reads all the totals. Their rows are then one argument, computed once.
    const bool may_copy = MayCopyRows(query_);
    for (Node* other : Each(may_copy ? NIL : others)) over_table(other);
    const auto look_up = [&](Node* value) {
      return LookUp(may_copy ? value
                             : Choice(IsNotNullTest(RowOf(columns)), value, NullLike(value)));
    };
    has_null = false;
    Node* value = over_table(Target());
    Node* found = are_known ? look_up(value) : nullptr;
    if (found == nullptr || (has_null && !contain_nonstrict_functions(value))) return found;
    if (ReadsOuter(value)) return nullptr;
    SubLink* of_none = Shallow(&link_);
    of_none->subselect =
        AsNode(Selecting(*Uncorrelated(), Copy(Target()), ListOf(makeBoolConst(false, false))));
    return Choice(may_copy ? Existence() : IsTrueTest(look_up(makeBoolConst(true, false))), found,
                  AsNode(of_none));
  }

  // Sorting by the keys loses any order that the table's own ORDER BY doesn't have.
  Node* FirstValue() {
    table_ = Uncorrelated();
    table_->hasDistinctOn = true;
    for (Node* key : Each(keys_)) {
      TargetEntry& column = AddColumn(key);
      table_->distinctClause = lappend(table_->distinctClause, DefaultOrder(column, column.resno));
    }
    table_->sortClause = Copy(table_->distinctClause);
    for (auto* clause : Each<SortGroupClause>(Copy(query_.sortClause))) {
      TargetEntry& column = AddColumn(get_sortgroupclause_expr(clause, query_.targetList));
      clause->tleSortGroupRef = column.ressortgroupref = column.resno;
      table_->sortClause = lappend(table_->sortClause, clause);
    }
    Node* value = Added(Target());
    if (SortKeysBelow(query_) != 0) {
      Query* sorted = Copy(table_);
      const bool is_sorted = SortAsSubquery(*sorted);
      if (query_.sortClause == NIL && !(is_sorted && HasOneSource(query_))) return nullptr;
      if (is_sorted) table_ = sorted;
    }
    for (int index = 1; index <= list_length(table_->rtable); ++index) {
      if (Node* position = PositionIn(*table_, index)) {
        TargetEntry& column = AddColumn(position);
        column.resjunk = true;
        table_->sortClause =
            lappend(table_->sortClause,
                    DefaultOrder(column, assignSortGroupRef(&column, table_->targetList)));
      }
    }
    return LookUp(value);
  }

  [[nodiscard]] Node* Target() const {
    return AsNode(Nth<TargetEntry>(query_.targetList, 0)->expr);
  }

  const SubLink& link_;
  const Query& query_;
  List* own_ = NIL;  // The conditions that don't read the outer row.
  List* keys_ = NIL;
  List* ties_ = NIL;                    // The equalities, over the table's columns.
  const OpExpr* comparison_ = nullptr;  // One more, for EXISTS.
  Query* table_ = nullptr;
};

}  // namespace

std::optional<Decorrelated> Decorrelate(const SubLink& link, const List* totals) {
  const Query& query = *As<Query>(link.subselect);
  if ((link.subLinkType != EXISTS_SUBLINK && link.subLinkType != EXPR_SUBLINK) ||
      !IsKnownSubquery(query) || query.setOperations != nullptr || query.groupClause != NIL ||
      query.havingQual != nullptr || query.hasWindowFuncs || query.hasDistinctOn ||
      query.limitOffset != nullptr || !IsRepeatable(link.subselect))
    return std::nullopt;
  return Rewrite(link).Run(totals);
}

}  // namespace shellcube::postgres
