#include "postgres/plan/small_counts.h"

#include "postgres/harmless.h"
#include "postgres/plan/masked_filters.h"
#include "postgres/plan/masked_totals.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/tables.h"
#include "postgres/session/snapshot.h"
#include "postgres/statistic.h"

extern "C" {
#include <optimizer/optimizer.h>
#include <parser/parse_func.h>
}

namespace shellcube::postgres {
namespace {

Oid OwnFunction(const char* name, std::initializer_list<Oid> arguments) {
  return LookupFuncName(ListOf(makeString(pstrdup("shellcube")), makeString(pstrdup(name))),
                        static_cast<int>(arguments.size()), std::data(arguments), false);
}

Oid IsEnoughFunction() { return OwnFunction("is_enough", {INT8OID, INT4OID}); }

void AddAggregates(Node* node, List*& calls) {
  if (node == nullptr || IsA(node, Query)) return;
  if (IsA(node, Aggref)) Intern(calls, node);
  ForEachChild(node, [&](Node* child) { AddAggregates(child, calls); });
}

// A date that is moved by no more days than these stays within PostgreSQL's range, unless it is
// itself millennia away.
Node* WithoutShortShifts(Node* node) {
  constexpr int kMostDays = 100'000;
  const OpExpr* shift = BinaryOperation(node);
  if (shift != nullptr && (shift->opfuncid == F_DATE_PLI || shift->opfuncid == F_DATE_MII)) {
    const auto* days = As<Const>(Nth(shift->args, 1));
    if (days != nullptr && std::abs(std::int64_t{DatumGetInt32(days->constvalue)}) <= kMostDays &&
        IsA(Nth(shift->args, 0), Var)) {
      return Nth(shift->args, 0);
    }
  }
  return MapChildren(node, WithoutShortShifts);
}

// (SELECT count(*) ...) > n is allowed where an EXISTS of those rows is. This gives that EXISTS,
// which shares its tables, or null for any other condition.
const SubLink* AsExists(Node* condition) {
  const OpExpr* test = BinaryOperation(condition);
  if (test == nullptr || test->opfuncid != F_INT84GT || !IsA(Nth(test->args, 1), Const))
    return nullptr;
  const auto* link = As<SubLink>(Nth(test->args, 0));
  if (link == nullptr || link->subLinkType != EXPR_SUBLINK) return nullptr;
  Query* rows = Shallow(As<Query>(link->subselect));
  const auto* call = As<Aggref>(AsNode(Nth<TargetEntry>(rows->targetList, 0)->expr));
  if (list_length(rows->targetList) != 1 || call == nullptr || call->aggfnoid != F_COUNT_ ||
      call->aggfilter != nullptr) {
    return nullptr;
  }
  rows->hasAggs = false;
  rows->targetList = NIL;
  SubLink* exists = Shallow(link);
  exists->subLinkType = EXISTS_SUBLINK;
  exists->subselect = AsNode(rows);
  return exists;
}

// Says so once in each statement.
void Tell(const char* notice) {
  static TimestampTz told = 0;
  const TimestampTz statement = GetCurrentStatementStartTimestamp();
  if (std::exchange(told, statement) != statement)
    ereport(NOTICE, errmsg("%s", notice),
            errhint("Select shellcube.masked() to mark such groups."));
}

// A query's one fact table, perhaps behind views that only choose rows and columns.
class Source {
 public:
  // Null if the query's FROM is anything else. A subquery in a condition has that condition's
  // source as `outer`, and its views may also drop repeats.
  static Source* Of(Query& query, const Source* outer = nullptr) {
    const List* from = query.jointree != nullptr ? query.jointree->fromlist : NIL;
    const auto* only = list_length(from) == 1 ? As<RangeTblRef>(Nth(from, 0)) : nullptr;
    if (only == nullptr) return nullptr;
    RangeTblEntry& entry = *rt_fetch(only->rtindex, query.rtable);
    if (IsFactTable(entry) && entry.tablesample == nullptr)
      return New<Source>(query, only->rtindex, nullptr, outer);
    if (entry.rtekind != RTE_SUBQUERY || entry.security_barrier ||
        ReachesOut(AsNode(entry.subquery)) || !OnlyChooses(*entry.subquery, outer != nullptr)) {
      return nullptr;
    }
    Source* inner = Of(*entry.subquery, outer);
    return inner != nullptr ? New<Source>(query, only->rtindex, inner, outer) : nullptr;
  }

  Source(Query& query, int index, Source* inner, const Source* outer)
      : query_(query), index_(index), inner_(inner), outer_(outer) {}

  [[nodiscard]] schema::Role RoleOf(const Var& var) const {
    if (var.varlevelsup == 1 && outer_ != nullptr) {
      Var own = var;
      own.varlevelsup = 0;
      return outer_->RoleOf(own);
    }
    if (var.varlevelsup != 0 || var.varno != index_ || var.varattno <= 0)
      RefuseUnmasked("a whole row, or a column of an outer query");
    if (inner_ != nullptr) return inner_->RoleOf(Behind(var));
    const schema::ColumnRef* column = Table().Find(entry().relid, var.varattno);
    return column != nullptr ? column->role : schema::Role::kMeasure;
  }

  [[nodiscard]] AttrNumber AttributeOf(const Var& var) const {
    return inner_ == nullptr ? var.varattno : inner_->AttributeOf(Behind(var));
  }

  [[nodiscard]] bool Reads(Node* node, schema::Role role) const {
    if (node == nullptr) return false;
    if (const auto* var = As<Var>(node)) return RoleOf(*var) == role;
    return AnyChild(node, [&](Node* child) { return Reads(child, role); });
  }

  [[nodiscard]] bool IsOfLevels(Node* node) const {
    return IsHarmless(node) && !Reads(node, schema::Role::kMeasure) &&
           !Reads(node, schema::Role::kEntity);
  }

  [[nodiscard]] bool IsEntity(Node* node) const {
    return IsA(node, Var) && RoleOf(*As<Var>(node)) == schema::Role::kEntity;
  }

  // Whether `test` holds for this query's WHERE and for each view's.
  [[nodiscard]] bool AllConditions(absl::FunctionRef<bool(const Source&, Node*)> test) const {
    return std::ranges::all_of(Each(Conjuncts(query_.jointree->quals)),
                               [&](Node* condition) { return test(*this, condition); }) &&
           (inner_ == nullptr || inner_->AllConditions(test));
  }

  void KeepConditionsOnLevels() const {
    List* kept = NIL;
    for (Node* condition : Each(Conjuncts(query_.jointree->quals))) {
      if (IsOfLevels(condition)) kept = lappend(kept, condition);
    }
    query_.jointree->quals = kept != NIL ? Conjunction(kept) : nullptr;
    if (inner_ != nullptr) inner_->KeepConditionsOnLevels();
  }

  // The views are made to pass it on. It needs no grant, since only its count is taken.
  Var* Entity() {
    if (inner_ == nullptr) {
      const pb::TableSchema& schema = Table().description().schema();
      if (!schema.has_entity()) RefuseUnmasked("a table that has no participants");
      const AttrNumber column = get_attnum(entry().relid, schema.entity().name().c_str());
      const Oid type = get_atttype(entry().relid, column);
      return makeVar(index_, column, type, -1, get_typcollation(type), 0);
    }
    List*& columns = inner_->query_.targetList;
    TargetEntry* passed =
        makeTargetEntry(AsExpr(inner_->Entity()), static_cast<AttrNumber>(list_length(columns) + 1),
                        pstrdup("participant"), false);
    columns = lappend(columns, passed);
    entry().eref->colnames = lappend(entry().eref->colnames, makeString(passed->resname));
    return makeVarFromTargetEntry(index_, passed);
  }

  [[nodiscard]] Oid Relation() const {
    return inner_ != nullptr ? inner_->Relation() : entry().relid;
  }

  [[nodiscard]] RTEPermissionInfo& Permission() const {
    return inner_ != nullptr ? inner_->Permission()
                             : *getRTEPermissionInfo(query_.rteperminfos, &entry());
  }

  // Only an UPDATE or INSERT has a use for these fields, and no fact table takes one.
  void Mark(std::uint32_t least) const {
    Permission().updatedCols = bms_make_singleton(static_cast<int>(least));
  }
  void MarkAsCohort() const { Permission().insertedCols = bms_make_singleton(0); }

  static bool OnlyChooses(const Query& query, bool may_be_distinct) {
    return query.commandType == CMD_SELECT && !IsGrouped(query) && !query.hasWindowFuncs &&
           (query.distinctClause == NIL || (may_be_distinct && !query.hasDistinctOn)) &&
           query.sortClause == NIL && query.limitCount == nullptr && query.limitOffset == nullptr &&
           query.setOperations == nullptr && query.cteList == NIL && query.rowMarks == NIL &&
           std::ranges::all_of(Each<TargetEntry>(query.targetList), [&](const TargetEntry* target) {
             // An earlier table gives NULL for each column that nothing reads, and casts a widened
             // one back. Behind lets neither be read.
             const auto* constant = As<Const>(target->expr);
             return !target->resjunk &&
                    (IsA(target->expr, Var) || (constant != nullptr && constant->constisnull) ||
                     (query.distinctClause == NIL && IsCastOfColumn(AsNode(target->expr))));
           });
  }

 private:
  static bool IsCastOfColumn(Node* node) {
    const auto* cast = As<FuncExpr>(node);
    return cast != nullptr && cast->funcformat == COERCE_EXPLICIT_CAST &&
           cast->funcid < FirstGenbkiObjectId && IsA(Nth(cast->args, 0), Var);
  }

  [[nodiscard]] RangeTblEntry& entry() const { return *rt_fetch(index_, query_.rtable); }

  [[nodiscard]] const Var& Behind(const Var& var) const {
    Node* value = AsNode(get_tle_by_resno(inner_->query_.targetList, var.varattno)->expr);
    // Its failure would tell that one of a few people has a large value.
    if (IsCastOfColumn(value))
      RefuseUnmasked("a subquery's cast, as in a view from before its column was widened");
    if (!IsA(value, Var)) RefuseUnmasked("a subquery's NULL column");
    return *As<Var>(value);
  }

  // Not the statement's snapshot: planning mustn't start a transaction's epoch.
  [[nodiscard]] const FactTable& Table() const {
    const auto find = [&] {
      const auto& tables = Snapshot::Latest().tables;
      return tables ? FindTable(*tables, entry().relid) : nullptr;
    };
    if (!std::exchange(has_looked_, true)) Snapshot::Look();  // It may have gained a level.
    if (find() == nullptr) RefuseUnmasked("a table that has been dropped");
    return *find();
  }

  Query& query_;
  int index_;
  Source* inner_;
  const Source* outer_;
  mutable bool has_looked_ = false;
};

class Masker {
 public:
  Masker(std::uint32_t least, ParamListInfo parameters) : least_(least), parameters_(parameters) {}

  // Whatever reads only masked results is free to do anything with them.
  void Visit(Node* node) {
    auto* query = As<Query>(node);
    if (query != nullptr && IsPartOfCohort(*query)) return;
    if (query != nullptr && (IsGrouped(*query) || query->distinctClause != NIL)) {
      if (Source* source = Source::Of(*query)) return Mask(*query, *source);
    }
    if (query != nullptr && AsksForNoRows(*query)) {
      if (const Source* source = Source::Of(*query)) return Empty(*query, *source);
    }
    if (const auto* entry = As<RangeTblEntry>(node)) {
      if (IsFactTable(*entry)) RefuseUnmasked("single facts, or a join before the aggregates");
      return;
    }
    ForEachChild(
        node, [&](Node* child) { Visit(child); }, QTW_EXAMINE_RTES_BEFORE | QTW_IGNORE_JOINALIASES);
  }

 private:
  // Rows that go back to the nodes are planned again, apart from the statement that was checked.
  static bool IsPartOfCohort(Query& query) {
    if (const Source* source = Source::Of(query)) return IsOfCohort(source->Permission());
    return std::ranges::any_of(Each<RTEPermissionInfo>(query.rteperminfos),
                               [](const auto* table) { return IsOfCohort(*table); });
  }

  // Clients ask so for a table's columns.
  static bool AsksForNoRows(const Query& query) {
    const auto is_zero = [](Node* node) {
      const auto* value =
          IsHarmless(node) ? As<Const>(eval_const_expressions(nullptr, node)) : nullptr;
      return value != nullptr && !value->constisnull && value->constvalue == 0;
    };
    return query.commandType == CMD_SELECT && !query.hasSubLinks && query.cteList == NIL &&
           query.jointree != nullptr &&
           (is_zero(query.limitCount) || is_zero(query.jointree->quals));
  }

  void Empty(Query& query, const Source& source) const {
    query.jointree->quals = makeBoolConst(false, false);
    query.limitCount = query.limitOffset = nullptr;
    query.limitOption = LIMIT_OPTION_COUNT;
    source.Mark(least_);
  }

  // It may test measures, so not even an error may tell whether some fact passes it.
  [[nodiscard]] bool IsSilent(const Source& source, Node* condition) const {
    if (condition == nullptr) return true;
    if (const auto* junction = As<BoolExpr>(condition)) {
      return std::ranges::all_of(Each(junction->args),
                                 [&](Node* part) { return IsSilent(source, part); });
    }
    if (const auto* link = As<SubLink>(condition)) return IsCohort(source, *link);
    if (const SubLink* link = AsExists(condition)) return IsCohort(source, *link);
    if (const auto* test = As<NullTest>(condition);
        test != nullptr && source.IsEntity(AsNode(test->arg)))
      return true;
    return CannotFail(WithoutShortShifts(condition)) &&
           !source.Reads(condition, schema::Role::kEntity);
  }

  // entity IN (SELECT entity FROM facts WHERE ...), or EXISTS (SELECT FROM facts WHERE entity =
  // outer.entity AND ...)
  [[nodiscard]] bool IsCohort(const Source& source, const SubLink& link) const {
    Query& members = *As<Query>(link.subselect);
    const Source* inner = Source::Of(members, &source);
    if (inner == nullptr) return false;
    const auto equality = [](Node* node) {
      const OpExpr* test = BinaryOperation(node);
      return test != nullptr && BuiltinOperatorName(test->opno) == "=" ? test : nullptr;
    };
    // So a condition on the outer fact is about one participant too.
    const auto is_tie = [&](Node* condition) {
      const OpExpr* test = equality(condition);
      return test != nullptr && inner->IsEntity(Nth(test->args, 0)) &&
             inner->IsEntity(Nth(test->args, 1)) &&
             Nth<Var>(test->args, 0)->varlevelsup != Nth<Var>(test->args, 1)->varlevelsup;
    };
    if (link.subLinkType == EXISTS_SUBLINK) {
      if (members.sortClause == NIL && members.distinctClause == NIL && !IsGrouped(members) &&
          !members.hasTargetSRFs)
        members.targetList = NIL;
      if (std::ranges::none_of(Each(Conjuncts(members.jointree->quals)), is_tie)) return false;
    } else {
      const OpExpr* test = link.subLinkType == ANY_SUBLINK ? equality(link.testexpr) : nullptr;
      if (test == nullptr || !source.IsEntity(Nth(test->args, 0)) ||
          !IsA(Nth(test->args, 1), Param) || ReachesOut(link.subselect) ||
          !inner->IsEntity(AsNode(Nth<TargetEntry>(members.targetList, 0)->expr))) {
        return false;
      }
    }
    const auto is_allowed = [&](const Source& of, Node* condition) {
      return (&of == inner && is_tie(condition)) || IsSilent(of, condition);
    };
    if (!Source::OnlyChooses(members, /*may_be_distinct=*/true) ||
        !inner->AllConditions(is_allowed))
      return false;
    inner->Mark(least_);
    inner->MarkAsCohort();
    return true;
  }

  // A masked group shows its keys. So if those came from a condition on anything but levels, they
  // would tell that about a few participants. Says whether such groups have to be left out.
  [[nodiscard]] bool CheckGroups(const Query& query, const Source& source) const {
    List* keys = IsGrouped(query) ? NIL : get_tlist_exprs(query.targetList, true);
    for (const auto* entry : Each<RangeTblEntry>(query.rtable)) {
      if (entry->rtekind == RTE_GROUP) keys = entry->groupexprs;
    }
    if (!source.IsOfLevels(AsNode(keys)))
      RefuseUnmasked("grouping by anything but levels and built-in functions of them");
    if (source.AllConditions(&Source::IsOfLevels)) return false;
    if (!IsGrouped(query) || !CannotFail(AsNode(keys)))
      RefuseUnmasked("DISTINCT, or functions in GROUP BY, where WHERE tests more than levels");
    if (!source.AllConditions(std::bind_front(&Masker::IsSilent, this)))
      RefuseUnmasked("this WHERE");
    return keys != NIL;
  }

  // Each has the participants that add to it counted, so no argument or filter can narrow it
  // unseen.
  Node* ParticipantsOf(const Aggref& call, const Source& source, Var* entity) const {
    static constexpr auto kAllowed =
        std::to_array<std::string_view>({"count", "sum", "avg", "stddev", "stddev_samp",
                                         "stddev_pop", "variance", "var_samp", "var_pop"});
    const char* name = FunctionName(call.aggfnoid);
    if (call.aggfnoid >= FirstGenbkiObjectId || !std::ranges::contains(kAllowed, name)) {
      RefuseUnmasked(call.aggkind == AGGKIND_ORDERED_SET
                         ? "a median or percentile, since that is one or two facts' value"
                         : psprintf("the aggregate %s", name));
    }
    Node* filter = AsNode(call.aggfilter);
    if (call.aggorder != NIL || checkExprHasSubLink(filter) || !IsSilent(source, filter))
      RefuseUnmasked("this FILTER, or ORDER BY in an aggregate");
    List* conditions = Conjuncts(Copy(filter));
    const bool is_count = name == std::string_view("count");
    Node* argument = call.args != NIL ? ArgumentOf(call) : nullptr;
    if (argument != nullptr && !(is_count && IsA(argument, Const))) {
      if (!IsA(argument, Var) ||
          (!is_count && (source.IsEntity(argument) || call.aggdistinct != NIL)))
        RefuseUnmasked("an aggregate of anything but a column, or a sum of participants' ids");
      if (!source.IsEntity(argument))
        conditions = lappend(conditions, IsNotNullTest(Copy(argument)));
    }
    return Participants(entity, conditions);
  }

  // What stands for each of the calls.
  List* Masked(const List* calls, const Source& source, Var* entity) const {
    List* people = NIL;
    for (const Aggref* call : Each<Aggref>(calls))
      people = lappend(people, ParticipantsOf(*call, source, entity));
    List* seen = NIL;
    const auto column_of = [&](Var& column) -> Node* {
      if (source.IsEntity(AsNode(&column))) return nullptr;
      for (Var* earlier : Each<Var>(seen)) {
        if (source.AttributeOf(*earlier) == source.AttributeOf(column)) return AsNode(earlier);
      }
      seen = lappend(seen, &column);
      return AsNode(&column);
    };
    const auto may_show_none = [&](List* filters) {
      return source.AllConditions(&Source::IsOfLevels) && source.IsOfLevels(AsNode(filters));
    };
    const List* conditions = ConditionsOfShowing(
        calls, {.entity = entity,
                .column_of = column_of,
                .parameters = parameters_,
                .least = least_,
                .may_show_none = may_show_none,
                .is_apart = OwnFunction("is_apart",
                                        {INT8ARRAYOID, INT8ARRAYOID, TEXTOID, INT8OID, BOOLOID})});
    List* masked = NIL;
    for (auto [call, count, needed] :
         std::views::zip(Each(calls), Each(people), Each<List>(conditions))) {
      // Within the one test, so that the totals above are masked whatever the reason is.
      if (needed != NIL) count = Choice(Conjunction(needed), count, BigintConstant(0));
      masked = lappend(masked, Choice(IsEnoughTest(count), call, NullLike(call)));
    }
    return masked;
  }

  [[nodiscard]] Const* Least() const {
    return makeConst(INT4OID, -1, InvalidOid, 4, UInt32GetDatum(least_), false, true);
  }

  Node* IsEnoughTest(Node* people) const {
    return AsNode(makeFuncExpr(IsEnoughFunction(), BOOLOID, ListOf(people, Least()), InvalidOid,
                               InvalidOid, COERCE_EXPLICIT_CALL));
  }

  // The notice comes whether or not any group is left out, since that is a secret too.
  ShownGroups GroupsOfEnough(Query& query, Var* entity) const {
    Query* by_levels = Copy(&query);
    Source::Of(*by_levels)->KeepConditionsOnLevels();
    return {.by_levels = by_levels,
            .condition = Operator(">=", Participants(entity, NIL), BigintConstant(least_)),
            .notice = AsNode(makeFuncExpr(OwnFunction("leaves_out_groups", {INT4OID}), INT8OID,
                                          ListOf(Least()), InvalidOid, InvalidOid,
                                          COERCE_EXPLICIT_CALL))};
  }

  // For what a query computes from its groups.
  Node* WithMasks(Node* node, Query& query, List* calls, const List* masked, Var* entity) {
    if (IsA(node, Aggref)) return Copy(Nth(masked, Intern(calls, node)));
    if (IsA(node, FuncExpr) && As<FuncExpr>(node)->funcid == OwnFunction("masked", {})) {
      query.hasAggs = true;
      return Negation(IsEnoughTest(Participants(entity, NIL)));
    }
    if (auto* link = As<SubLink>(node)) {
      if (ReachesOut(link->subselect)) RefuseUnmasked("a correlated subquery");
      Visit(link->subselect);
      if (link->testexpr != nullptr)
        link->testexpr = WithMasks(link->testexpr, query, calls, masked, entity);
      return node;
    }
    return MapChildren(node,
                       [&](Node* child) { return WithMasks(child, query, calls, masked, entity); });
  }

  void Mask(Query& query, Source& source) {
    if (query.commandType != CMD_SELECT || query.rowMarks != NIL) RefuseUnmasked("locking rows");
    const bool leaves_out_groups = CheckGroups(query, source);
    Var* entity = source.Entity();
    List* calls = NIL;
    AddAggregates(AsNode(ListOf(query.targetList, query.havingQual)), calls);
    const List* masked = Masked(calls, source, entity);
    const auto mask = [&](Node* node) { return WithMasks(node, query, calls, masked, entity); };
    if (IsGrouped(query) && query.targetList != NIL)
      query.targetList = AsList(mask(AsNode(query.targetList)));
    if (query.havingQual != nullptr) query.havingQual = mask(query.havingQual);
    if (query.cteList != NIL) Visit(AsNode(query.cteList));
    source.Mark(least_);
    // One's total, less the other's parts, would give a masked part.
    if (query.hasAggs && list_member_oid(aggregated_, source.Relation()))
      RefuseUnmasked("two SELECTs that aggregate one table, in one statement");
    if (query.hasAggs) aggregated_ = lappend_oid(aggregated_, source.Relation());
    MaskTotals(query, IsEnoughFunction(),
               leaves_out_groups ? std::optional(GroupsOfEnough(query, entity)) : std::nullopt);
  }

  std::uint32_t least_;
  ParamListInfo parameters_;
  List* aggregated_ = NIL;
};

}  // namespace

void MaskSmallCounts(Query& query, std::uint32_t least, ParamListInfo parameters) {
  Masker(least, parameters).Visit(AsNode(&query));
}

bool IsMasked(const RTEPermissionInfo& table, std::uint32_t least) {
  return table.requiredPerms == ACL_SELECT &&
         bms_next_member(table.updatedCols, static_cast<int>(least) - 1) >= 0;
}

bool IsOfCohort(const RTEPermissionInfo& table) {
  return IsMasked(table, 1) && table.insertedCols != nullptr;
}

bool IsEnough(std::int64_t participants, std::int32_t least) {
  if (participants >= least) return true;
  Tell(psprintf("aggregates of fewer than %d participants are masked as NULL", least));
  return false;
}

void TellOfLeftOutGroups(std::int32_t least) {
  Tell(
      psprintf("groups of fewer than %d participants are left out, and aggregates of so few are "
               "masked as NULL",
               least));
}

void RefuseUnmasked(const char* what) {
  Raise(ERRCODE_INSUFFICIENT_PRIVILEGE,
        psprintf("you are limited to aggregates, which doesn't allow %s", what),
        "Use count, sum, avg, stddev or variance of one table's columns, grouped by levels, "
        "in one SELECT. Compare measures only with constants. For totals, use ROLLUP or a window.");
}

}  // namespace shellcube::postgres
