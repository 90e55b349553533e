#include "postgres/plan/partial_groups.h"

#include "postgres/compile/operand.h"
#include "postgres/plan/exact_aggregates.h"
#include "postgres/plan/inlining.h"
#include "postgres/plan/joined_table.h"
#include "postgres/plan/push.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/switches.h"
#include "postgres/plan/tables.h"
#include "postgres/session/changed_columns.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

// Whether equal values are alike in every way. No measure but an integer is such.
bool SuitsKey(Node* column) {
  const Oid family = ComparisonFamily(exprType(column));
  return OidIsValid(family) && family != FLOAT8OID && family != NUMERICOID &&
         (family != TEXTOID || SortsBytewise(exprCollation(column)));
}

Node* Aggregated(const char* name, Node* argument, Expr* filter) {
  Aggref* call = AggregateCall(BuiltinFunction(name, exprType(argument)), ListOf(argument));
  call->aggfilter = Copy(filter);
  return AsNode(call);
}

Node* OrElse(Node* value, std::int64_t otherwise) {
  CoalesceExpr* coalesce = makeNode(CoalesceExpr);
  coalesce->coalescetype = INT8OID;
  coalesce->args = ListOf(value, BigintConstant(otherwise));
  return AsNode(coalesce);
}

// Whether an ORDER BY, its own or of a subquery in its FROM, may decide the order of its rows.
bool IsSorted(const RangeTblEntry* entry) {
  return entry->rtekind == RTE_SUBQUERY &&
         (entry->subquery->sortClause != NIL ||
          std::ranges::any_of(Each<RangeTblEntry>(entry->subquery->rtable), IsSorted));
}

bool HasAnyValue(Node* node) {
  const auto* call = As<Aggref>(node);
  return (call != nullptr && call->aggfnoid == F_ANY_VALUE) || AnyChild(node, HasAnyValue);
}

// Gives each branch of a set operation the types of its result. As in PostgreSQL, a value passes
// through those of each operation above it, which `types` lists from the inside out.
void CastBranches(const Query& query, Node* operation, List* types) {
  if (const auto* node = As<SetOperationStmt>(operation)) {
    types = lcons(node->colTypes, list_copy(types));
    CastBranches(query, node->larg, types);
    return CastBranches(query, node->rarg, types);
  }
  Query*& branch = rt_fetch(As<RangeTblRef>(operation)->rtindex, query.rtable)->subquery;
  const auto has_them = [&](List* own) {
    return tlist_same_datatypes(branch->targetList, own, true);
  };
  if (std::ranges::all_of(Each<List>(types), has_them)) return;
  IncrementVarSublevelsUp(AsNode(branch), 1, 1);
  const List* targets = branch->targetList;
  branch = SelectFromSubquery(branch);
  branch->targetList = NIL;
  for (auto* target : Each<TargetEntry>(targets)) {
    if (target->resjunk) continue;
    Node* value = AsNode(makeVarFromTargetEntry(1, target));
    for (const List* own : Each<List>(types))
      value = CastTo(list_nth_oid(own, target->resno - 1), value);
    branch->targetList = lappend(
        branch->targetList, makeTargetEntry(AsExpr(value), target->resno, target->resname, false));
  }
}

// Replaces one entry of a query by its groups. They have its columns in the same places, with NULLs
// for those that aren't keys, and then partial aggregates.
class PartialGroups {
 public:
  PartialGroups(Query& query, int index, const char* obstacle)
      : query_(query), index_(index), entry_(*rt_fetch(index, query.rtable)), obstacle_(obstacle) {}

  // On failure the query is left in pieces.
  bool Rewrite() {
    TakeConditions(AsNode(query_.jointree));
    query_.targetList = AsList(WithPartials(AsNode(query_.targetList)));
    query_.havingQual = WithPartials(query_.havingQual);
    FindKeys(AsNode(&query_), -1);
    Query* groups = failed_ ? nullptr : Groups(conditions_);
    if (groups == nullptr) return false;
    for (int i = 0; i < list_length(partials_); ++i) {
      entry_.eref->colnames = lappend(entry_.eref->colnames, makeString(pstrdup("partial")));
    }
    if (entry_.rtekind == RTE_RELATION) {
      entry_ = {.type = T_RangeTblEntry,
                .alias = entry_.alias,
                .eref = entry_.eref,
                .rtekind = RTE_SUBQUERY};
    }
    entry_.subquery = groups;
    return true;
  }

 private:
  // Whether it reads anything but the entry. `depth` counts the Queries entered.
  [[nodiscard]] bool ReadsOthers(Node* node, Index depth = 0) const {
    if (const auto* var = As<Var>(node)) {
      return var->varlevelsup > depth || (var->varlevelsup == depth && var->varno != index_);
    }
    if (const auto* entry = As<RangeTblEntry>(node)) {
      return entry->rtekind == RTE_CTE && entry->ctelevelsup >= depth;
    }
    const Index inner = IsA(node, Query) ? depth + 1 : depth;
    return AnyChild(
        node, [&](Node* child) { return ReadsOthers(child, inner); }, QTW_EXAMINE_RTES_BEFORE);
  }

  // A copy for a query of the entry alone.
  [[nodiscard]] Node* Inside(Node* expression) const {
    Node* copy = remove_nulling_relids(expression, nulled_by_, nullptr);
    ChangeVarNodes(copy, index_, 1, 0);
    return copy;
  }

  // Moves the conditions that may filter the entry before any join. Returns whether `item` has it.
  bool TakeConditions(Node* item) {
    if (const auto* reference = As<RangeTblRef>(item)) return reference->rtindex == index_;
    if (auto* list = As<FromExpr>(item)) {
      const bool has_entry = std::ranges::any_of(
          Each(list->fromlist), [&](Node* member) { return TakeConditions(member); });
      if (has_entry && nulled_by_ == nullptr) TakeOwn(list->quals);
      return has_entry;
    }
    auto& join = *As<JoinExpr>(item);
    const bool is_left = TakeConditions(join.larg);
    if (!is_left && !TakeConditions(join.rarg)) return false;
    const bool is_optional = join.jointype == (is_left ? JOIN_RIGHT : JOIN_LEFT);
    if (nulled_by_ == nullptr && (join.jointype == JOIN_INNER || is_optional)) TakeOwn(join.quals);
    if (is_optional || join.jointype == JOIN_FULL)
      nulled_by_ = bms_add_member(nulled_by_, join.rtindex);
    return true;
  }

  void TakeOwn(Node*& condition) {
    List* kept = NIL;
    for (Node* part : Each(Conjuncts(condition))) {
      const bool moves = !ReadsOthers(part) &&
                         (!checkExprHasSubLink(part) || Groups(ListOf(Inside(part))) != nullptr);
      List*& list = moves ? conditions_ : kept;
      list = lappend(list, moves ? Inside(part) : part);
    }
    condition = Conjunction(kept);
  }

  Node* PartialColumn(Aggref* call) {
    const int position = Intern(partials_, Inside(AsNode(call)));
    Var* column = makeVar(index_, static_cast<AttrNumber>(width_ + position + 1), call->aggtype, -1,
                          call->aggcollid, 0);
    column->varnullingrels = bms_copy(nulled_by_);
    return AsNode(column);
  }

  Node* WithPartials(Node* node) {
    if (node == nullptr) return nullptr;
    if (auto* call = As<Aggref>(node)) return Combined(*call);
    if (!IsA(node, SubLink))
      return MapChildren(node, [&](Node* child) { return WithPartials(child); });
    failed_ = failed_ || contain_aggs_of_level(node, 0);
    return node;
  }

  // The nodes may compute it for facts that a join then drops, so it mustn't fail. A row that an
  // outer join makes up has no partial aggregates, so it must have no value either.
  [[nodiscard]] bool SuitsNodes(Node* argument) const {
    return !ReadsOthers(argument) && !MayFail(argument) &&
           (nulled_by_ == nullptr ||
            (contain_var_clause(argument) && !contain_nonstrict_functions(argument)));
  }

  Node* Combined(Aggref& call) {
    const std::optional<Statistic> statistic =
        IsSumOfUnrounded(call) ? Statistic::kSum : StatisticOf(call);
    const bool is_additive = statistic == Statistic::kCount || statistic == Statistic::kSum ||
                             statistic == Statistic::kAverage;
    const bool ignores_repeats = IgnoresRepeats(call);
    if (call.agglevelsup != 0 || (!ignores_repeats && !is_additive) || AddsIntervals(call))
      failed_ = true;
    if (failed_ || call.aggdistinct != NIL || !statistic) return AsNode(&call);
    failed_ = RiskySortKeys(call) != NIL;
    Node* argument = call.aggstar ? nullptr : ArgumentOf(call);
    const bool is_partial = argument != nullptr && SuitsNodes(argument);
    if (!is_partial && ignores_repeats) return AsNode(&call);

    Expr* inner_filter = nullptr;
    Expr* filter = call.aggfilter;
    if (filter != nullptr && nulled_by_ == nullptr && SuitsNodes(AsNode(filter)))
      std::swap(filter, inner_filter);
    const auto partial = [&](Oid function, Node* input) {
      Aggref* own = AggregateCall(function, input != nullptr ? ListOf(input) : NIL);
      if (function == call.aggfnoid) own->aggtype = call.aggtype;
      if (function == F_SUM_FLOAT8) own->aggtype = BYTEAOID;  // See IsUnrounded.
      own->aggfilter = inner_filter;
      return PartialColumn(own);
    };
    if (ignores_repeats) {
      Aggref* best = Shallow(&call);
      best->args =
          ListOf(makeTargetEntry(AsExpr(partial(call.aggfnoid, argument)), 1, nullptr, false));
      best->aggorder = NIL;
      best->aggfilter = filter;
      return AsNode(best);
    }
    // Otherwise the argument is made of keys, and each group counts as often as it has facts.
    if (!is_partial && argument != nullptr && inner_filter != nullptr)
      std::swap(filter, inner_filter);
    const auto weight = [&] { return OrElse(partial(F_COUNT_, nullptr), 1); };
    const auto count = [&] {
      Node* each = is_partial ? partial(F_COUNT_ANY, argument) : weight();
      if (!is_partial && argument != nullptr)
        each = Choice(IsNotNullTest(Copy(argument)), each, NullLike(each));
      return OrElse(CastTo(INT8OID, Aggregated("sum", each, filter)), 0);
    };
    if (statistic == Statistic::kCount) return count();
    const bool is_double = call.aggtype == FLOAT8OID;
    const Oid type = is_double ? FLOAT8OID : NUMERICOID;
    const auto weighted = [&] {
      return is_double ? UnroundedProduct(argument, weight())
                       : Operator("*", CastTo(type, argument), CastTo(type, weight()));
    };
    Node* each =
        is_partial ? partial(BuiltinFunction("sum", exprType(argument)), argument) : weighted();
    Node* sum = is_double ? SumOfUnrounded(each, filter)
                          : CastTo(call.aggtype, Aggregated("sum", each, filter));
    if (statistic == Statistic::kSum) return sum;
    // An average starts from 0, so it is never -0.
    return Operator("/", Operator("+", sum, CastTo(type, BigintConstant(0))),
                    CastTo(type, count()));
  }

  // `depth` counts the Queries between `node` and the one that is rewritten.
  void FindKeys(Node* node, int depth) {
    const auto* var = As<Var>(node);
    if (var == nullptr) {
      const int inner = IsA(node, Query) ? depth + 1 : depth;
      return ForEachChild(
          node, [&](Node* child) { FindKeys(child, inner); }, QTW_IGNORE_JOINALIASES);
    }
    if (std::cmp_not_equal(var->varlevelsup, depth)) return;
    const RangeTblEntry& entry = *rt_fetch(var->varno, query_.rtable);
    if (entry.rtekind != RTE_JOIN && var->varno != index_) return;
    if (var->varattno <= 0) {
      failed_ = true;
    } else if (entry.rtekind == RTE_JOIN) {
      FindKeys(Nth(entry.joinaliasvars, var->varattno - 1), 0);
    } else if (var->varattno <= width_) {
      failed_ = failed_ || !SuitsKey(node);
      keys_ = bms_add_member(keys_, var->varattno);
    }
  }

  // Null unless the nodes can compute them.
  [[nodiscard]] Query* Groups(List* conditions) const {
    Query* query = SelectFrom(query_, &entry_, nullptr);
    const Query* source = Nth<RangeTblEntry>(query->rtable, 0)->subquery;
    if (source == nullptr || source->setOperations == nullptr) return GroupsOf(query, conditions);
    if (!IsPlainSelect(*source) || source->sortClause != NIL || source->targetList == NIL ||
        HidesRows(entry_))
      return nullptr;

    // The groups of a UNION ALL are those of its branches. PostgreSQL adds them up anyway.
    Query* all = Copy(entry_.subquery);
    CastBranches(*all, all->setOperations, NIL);
    const Query* groups = nullptr;
    for (auto* branch : Each<RangeTblEntry>(all->rtable)) {
      Query* from_branch = SelectFrom(*all, branch, nullptr);
      from_branch->hasSubLinks = query_.hasSubLinks;
      groups = branch->subquery = GroupsOf(from_branch, conditions);
      if (groups == nullptr) return nullptr;
      branch->eref->colnames = ColumnNames(*groups);
    }
    if (groups == nullptr || !Retype(all->setOperations, *groups)) return nullptr;
    const int first = As<Var>(Nth<TargetEntry>(all->targetList, 0)->expr)->varno;
    all->targetList = NIL;
    for (auto* target : Each<TargetEntry>(groups->targetList)) {
      all->targetList =
          lappend(all->targetList, makeTargetEntry(AsExpr(makeVarFromTargetEntry(first, target)),
                                                   target->resno, target->resname, false));
    }
    return all;
  }

  // Returns whether every operation is UNION ALL.
  static bool Retype(Node* operation, const Query& branch) {
    auto* node = As<SetOperationStmt>(operation);
    if (node == nullptr) return true;
    node->colTypes = node->colTypmods = node->colCollations = NIL;
    for (const auto* target : Each<TargetEntry>(branch.targetList)) {
      node->colTypes = lappend_oid(node->colTypes, exprType(AsNode(target->expr)));
      node->colTypmods = lappend_int(node->colTypmods, -1);
      node->colCollations = lappend_oid(node->colCollations, exprCollation(AsNode(target->expr)));
    }
    return node->op == SETOP_UNION && node->all && Retype(node->larg, branch) &&
           Retype(node->rarg, branch);
  }

  // `query` selects from the entry, or from a branch of it.
  [[nodiscard]] Query* GroupsOf(Query* query, List* conditions) const {
    RangeTblEntry* group = makeNode(RangeTblEntry);
    group->rtekind = RTE_GROUP;
    group->eref = makeAlias("*GROUP*", NIL);
    List* columns = list_truncate(ColumnsOfEntry(entry_, 1), width_);
    query->targetList = NIL;
    for (AttrNumber number = 1; Node* column : Each(list_concat(columns, Copy(partials_)))) {
      auto* target = makeTargetEntry(AsExpr(number > width_ ? column : NullLike(column)), number,
                                     pstrdup("column"), false);
      query->targetList = lappend(query->targetList, target);
      if (!bms_is_member(number++, keys_)) continue;
      group->groupexprs = lappend(group->groupexprs, column);
      Var* key = WithVarno(*As<Var>(column), 2);
      key->varattno = static_cast<AttrNumber>(list_length(group->groupexprs));
      target->expr = AsExpr(key);
      query->groupClause = lappend(query->groupClause, DefaultOrder(*target, target->resno));
    }
    query->rtable = lappend(query->rtable, group);
    query->jointree->quals = Conjunction(Copy(conditions));
    query->hasGroupRTE = query->hasAggs = true;
    if (keys_ == nullptr)
      query->havingQual = Operator(">", AsNode(AggregateCall(F_COUNT_, NIL)), BigintConstant(0));
    const bool fits = list_length(query->targetList) <= MaxTupleAttributeNumber;
    return fits && PushGrouping(*query, obstacle_) == nullptr ? query : nullptr;
  }

  Query& query_;
  int index_;
  RangeTblEntry& entry_;
  const char* obstacle_;
  int width_ = list_length(entry_.eref->colnames);
  Bitmapset* nulled_by_ = nullptr;  // The outer joins that may make its columns NULL.
  List* conditions_ = NIL;
  List* partials_ = NIL;
  Bitmapset* keys_ = nullptr;
  bool failed_ = false;
};

}  // namespace

bool GroupFactsFirst(Query& query, bool ignores_repeats, const char* obstacle) {
  const bool has_limit = query.limitCount != nullptr || query.limitOffset != nullptr;
  if (!IsEnabled(PlannerPass::kPartialGroups) ||
      (!IsGrouped(query) && !IgnoresRepeats(query, ignores_repeats && !has_limit)) ||
      contain_volatile_functions(AsNode(&query))) {
    return false;
  }
  Query* narrowed = Copy(&query);
  NarrowJoinedFacts(*narrowed);
  // Groups come in no order.
  const bool takes_first = (query.hasDistinctOn && !IsGrouped(query)) ||
                           HasAnyValue(AsNode(ListOf(query.targetList, query.havingQual)));
  bool has_grouped = false;
  for (int index = 1; index <= list_length(query.rtable); ++index) {
    const RangeTblEntry& entry = *rt_fetch(index, query.rtable);
    const bool has_facts =
        IsFactTable(entry) || (entry.rtekind == RTE_SUBQUERY && ReadsFacts(AsNode(entry.subquery)));
    if (!has_facts || entry.lateral || IsGatherable(entry) || (takes_first && IsSorted(&entry)) ||
        !bms_is_member(index, get_relids_in_jointree(AsNode(query.jointree), false, false))) {
      continue;
    }
    Query* rewritten = Copy(narrowed);
    if (!PartialGroups(*rewritten, index, obstacle).Rewrite()) continue;
    narrowed = rewritten;
    has_grouped = true;
  }
  if (has_grouped) query = *narrowed;
  return has_grouped;
}

}  // namespace shellcube::postgres
