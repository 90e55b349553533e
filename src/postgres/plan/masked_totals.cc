#include "postgres/plan/masked_totals.h"

#include "postgres/plan/small_counts.h"
#include "postgres/plan/subqueries.h"

extern "C" {
#include <parser/parse_agg.h>
}

namespace shellcube::postgres {
namespace {

constexpr int kMostKeys = 31;  // That GROUPING takes.

// The keys in which a group of `set` equals every group that may overlap it without containing it.
// Nothing if there can be no such group.
std::optional<List*> KeysOfOverlap(List* set, const List* sets) {
  std::optional<List*> keys;
  for (const List* other : Each<List>(sets)) {
    if (list_difference_int(other, set) != NIL)
      keys = list_intersection_int(keys.value_or(set), other);
  }
  return keys;
}

// The subquery. It has the grouping, and the windows that look for masked cells.
class Groups {
 public:
  Groups(const Query& query, const List* sets) : query_(*makeNode(Query)) {
    query_.commandType = CMD_SELECT;
    query_.canSetTag = query_.hasAggs = true;
    query_.hasGroupRTE = query.hasGroupRTE;
    query_.hasTargetSRFs = query.hasTargetSRFs;
    query_.hasSubLinks = query.hasSubLinks;
    query_.rtable = query.rtable;
    query_.rteperminfos = query.rteperminfos;
    query_.jointree = query.jointree;
    query_.groupClause = query.groupClause;
    query_.groupDistinct = query.groupDistinct;
    query_.groupingSets = query.groupingSets;
    for (auto* key : Each<SortGroupClause>(query.groupClause)) {
      Node* value = get_sortgroupclause_expr(key, query.targetList);
      Add(Copy(value))->ressortgroupref = key->tleSortGroupRef;
      grouping_->args = lappend(grouping_->args, flatten_group_exprs(nullptr, &query_, value));
      grouping_->refs = lappend_int(grouping_->refs, static_cast<int>(key->tleSortGroupRef));
    }
    for (List* set : Each<List>(sets)) {
      if (const std::optional<List*> keys = KeysOfOverlap(set, sets)) Watch(set, *keys);
    }
  }

  [[nodiscard]] Query& query() const { return query_; }

  Node* Column(Node* value) {
    TargetEntry* known = tlist_member(AsExpr(value), query_.targetList);
    return AsNode(makeVarFromTargetEntry(1, known != nullptr ? known : Add(value)));
  }

  [[nodiscard]] Node* LacksAKey() const {
    return Operator("<>", AsNode(Copy(grouping_)), BigintConstant(0));
  }

  // Makes totals need `is_shown` to hold for as many groups as `all` has.
  void RequireAllOf(Query& all, Node* is_shown) {
    if (!query_.hasWindowFuncs) return;
    Query& counted = *SelectFromSubquery(&all);
    counted.hasAggs = true;
    counted.targetList =
        ListOf(makeTargetEntry(AsExpr(AggregateCall(F_COUNT_, NIL)), 1, pstrdup("count"), false));
    SubLink* wanted = makeNode(SubLink);
    wanted->subLinkType = EXPR_SUBLINK;
    wanted->subselect = AsNode(&counted);
    wanted->location = -1;
    query_.hasSubLinks = true;
    WindowFunc* shown = Over(WindowBy(NIL), F_COUNT_, INT8OID);
    shown->winstar = true;
    shown->aggfilter = AsExpr(Copy(is_shown));
    is_complete_ = ListOf(Operator("=", AsNode(shown), AsNode(wanted)));
  }

  // Whether `test` holds for this group, and for all that may overlap it.
  [[nodiscard]] Node* Throughout(Node* test) const {
    List* conditions = ListOf(test);
    for (const auto* window : Each<WindowClause>(query_.windowClause)) {
      const int index = static_cast<int>(window->winref) - 1;
      List* elsewhere = Nth<List>(of_other_sets_, index);
      if (elsewhere == NIL) continue;
      WindowFunc* all = Over(index, F_BOOL_AND, BOOLOID);
      all->args = ListOf(Copy(test));
      conditions =
          lappend(conditions, make_orclause(ListOf(Conjunction(Copy(elsewhere)),
                                                   Conjunction(lappend(Copy(is_complete_), all)))));
    }
    return Conjunction(conditions);
  }

 private:
  TargetEntry* Add(Node* value) {
    const auto number = static_cast<AttrNumber>(list_length(query_.targetList) + 1);
    TargetEntry* target = makeTargetEntry(AsExpr(value), number, psprintf("c%d", number), false);
    query_.targetList = lappend(query_.targetList, target);
    return target;
  }

  static WindowFunc* Over(int window, Oid aggregate, Oid type) {
    WindowFunc* call = makeNode(WindowFunc);
    call->winfnoid = aggregate;
    call->wintype = type;
    call->winref = static_cast<Index>(window) + 1;
    call->winagg = true;
    call->location = -1;
    return call;
  }

  int WindowBy(List* partition) {
    const int index = Intern(partitions_, partition);
    if (index == list_length(query_.windowClause)) {
      WindowClause* window = makeNode(WindowClause);
      window->partitionClause = partition;
      window->frameOptions = FRAMEOPTION_DEFAULTS;
      window->winref = static_cast<Index>(index) + 1;
      query_.hasWindowFuncs = true;
      query_.windowClause = lappend(query_.windowClause, window);
      of_other_sets_ = lappend(of_other_sets_, NIL);
    }
    return index;
  }

  void Watch(const List* set, const List* keys) {
    List* partition = NIL;
    std::int64_t absent = 0;
    for (auto* key : Each<SortGroupClause>(query_.groupClause)) {
      const auto ref = static_cast<int>(key->tleSortGroupRef);
      if (list_member_int(keys, ref)) partition = lappend(partition, Copy(key));
      absent = (2 * absent) + (list_member_int(set, ref) ? 0 : 1);
    }
    const int index = WindowBy(partition);
    void*& tests = list_nth_cell(of_other_sets_, index)->ptr_value;
    tests = lappend(AsList(tests), Operator("<>", AsNode(Copy(grouping_)), BigintConstant(absent)));
  }

  Query& query_;
  GroupingFunc* grouping_ = makeNode(GroupingFunc);  // Of all the keys.
  // For each window: its keys, and conditions that all hold if a row's set has no need of it.
  List* partitions_ = NIL;
  List* of_other_sets_ = NIL;
  List* is_complete_ = NIL;
};

// Large groups of two sets can differ by a small group of all the keys together. So this adds that
// set, unless the query has it, and says whether it did.
bool AddFinestSet(Query& query) {
  if (query.groupingSets == NIL) return false;
  List* finest = NIL;
  for (const auto* key : Each<SortGroupClause>(query.groupClause))
    finest = lappend_int(finest, static_cast<int>(key->tleSortGroupRef));
  List* sets = ListOf(makeGroupingSet(GROUPING_SET_SIMPLE, finest, -1));
  for (List* set : Each<List>(expand_grouping_sets(query.groupingSets, query.groupDistinct, -1))) {
    if (list_difference_int(finest, set) == NIL) return false;
    sets = lappend(sets,
                   makeGroupingSet(set != NIL ? GROUPING_SET_SIMPLE : GROUPING_SET_EMPTY, set, -1));
  }
  query.groupingSets = ListOf(makeGroupingSet(GROUPING_SET_SETS, sets, -1));
  return true;
}

bool IsCallOf(Node* node, Oid function) {
  return IsA(node, FuncExpr) && As<FuncExpr>(node)->funcid == function;
}

Node* FromGroups(Node* node, Groups& groups, Oid is_enough) {
  if (node == nullptr || IsA(node, Query)) return node;
  if (IsCallOf(node, is_enough)) return groups.Column(groups.Throughout(node));
  if (IsA(node, Aggref) || (IsA(node, Var) && As<Var>(node)->varlevelsup == 0) ||
      (IsA(node, GroupingFunc) && As<GroupingFunc>(node)->agglevelsup == 0)) {
    return groups.Column(node);
  }
  return MapChildren(node, [&](Node* child) { return FromGroups(child, groups, is_enough); });
}

// Nothing above it is computed for a group that fails `condition`, which is over its columns.
const Query& ReaderBehindBarrier(Query& groups, Node* condition, Node* offset) {
  Query& kept = *SelectFromSubquery(&groups);
  for (auto* target : Each<TargetEntry>(groups.targetList)) {
    kept.targetList =
        lappend(kept.targetList, makeTargetEntry(AsExpr(makeVarFromTargetEntry(1, target)),
                                                 target->resno, target->resname, false));
  }
  kept.jointree->quals = condition;
  kept.limitOffset = offset;
  const Query& reader = *SelectFromSubquery(&kept);
  rt_fetch(1, reader.rtable)->security_barrier = true;
  return reader;
}

}  // namespace

void MaskTotals(Query& query, Oid is_enough, const std::optional<ShownGroups>& shown) {
  if (!query.hasAggs && !shown) return;
  const bool has_finest_added = query.hasAggs && AddFinestSet(query);
  const List* sets = expand_grouping_sets(query.groupingSets, /*groupDistinct=*/true, -1);
  if (list_length(sets) < 2 && !shown) return;
  if (list_length(sets) > 1 && list_length(query.groupClause) > kMostKeys)
    RefuseUnmasked(psprintf("grouping sets of over %d keys", kMostKeys));
  Groups groups(query, sets);
  List* kept = has_finest_added ? ListOf(groups.LacksAKey()) : NIL;
  if (shown) {
    shown->by_levels->groupingSets = Copy(query.groupingSets);
    groups.RequireAllOf(Groups(*shown->by_levels, NIL).query(), shown->condition);
    kept = lappend(kept, shown->condition);
  }
  query.targetList = AsList(FromGroups(AsNode(query.targetList), groups, is_enough));
  Node* having = FromGroups(std::exchange(query.havingQual, nullptr), groups, is_enough);
  const Query& reader =
      kept != NIL
          ? ReaderBehindBarrier(groups.query(), FromGroups(Conjunction(kept), groups, is_enough),
                                shown ? shown->notice : BigintConstant(0))
          : *SelectFromSubquery(&groups.query());
  query.rtable = reader.rtable;
  query.jointree = makeFromExpr(reader.jointree->fromlist, having);
  query.rteperminfos = query.groupClause = query.groupingSets = NIL;
  query.hasAggs = query.hasGroupRTE = query.groupDistinct = false;
}

}  // namespace shellcube::postgres
