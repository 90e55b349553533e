#include "postgres/derived/statements.h"

#include "postgres/derived/commit.h"
#include "postgres/derived/create.h"
#include "postgres/derived/lineage.h"
#include "postgres/derived/ordinary.h"
#include "postgres/saved/units.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/derived_names.h"
#include "postgres/session/derived_rights.h"
#include "postgres/session/draft_log.h"
#include "postgres/session/rights.h"
#include "postgres/session/shared_tables.h"

extern "C" {
#include <commands/defrem.h>
}

namespace shellcube::postgres {
namespace {

ProcessUtility_hook_type next_utility = nullptr;
planner_hook_type next_planner = nullptr;
ExecutorEnd_hook_type next_end = nullptr;

// Rows that the nodes can't hold, from their writer's end until their executor has let go of the
// table.
struct Leftovers {
  Oid relation;
  Tuplestorestate* rows;
};
std::optional<Leftovers> leftovers;
bool is_only_explaining = false;

// An executor that is replaced before it runs must leave no trace, so writing starts with a row.
TupleTableSlot* Insert(EState* executor, ResultRelInfo* target, TupleTableSlot* row,
                       TupleTableSlot* /*planned*/) {
  Entered([&] {
    if (target->ri_FdwState == nullptr) {
      target->ri_FdwState = InContext(executor->es_query_cxt, [&] {
        auto* writer = Own<RowWriter>(RelationGetRelid(target->ri_RelationDesc));
        writer->Open(*executor);
        return writer;
      });
    }
    static_cast<RowWriter*>(target->ri_FdwState)->Add(*row);
  });
  return row;
}

void EndInsert(EState* executor, ResultRelInfo* target) {
  auto* writer = static_cast<RowWriter*>(target->ri_FdwState);
  if (writer == nullptr) return;
  Tuplestorestate* kept =
      Entered([&] { return InContext(executor->es_query_cxt, [&] { return writer->Finish(); }); });
  if (kept != nullptr) leftovers = {RelationGetRelid(target->ri_RelationDesc), kept};
}

void TakeLeftovers() {
  if (const auto left = std::exchange(leftovers, std::nullopt))
    Entered([&] { MakeOrdinary(left->relation, "rows that the nodes can't take", left->rows); });
}

void Truncate(List* tables, DropBehavior /*behavior*/, bool /*restarts_sequences*/) {
  Entered([&] {
    for (Relation table : Each<RelationData>(tables)) {
      const Oid relation = RelationGetRelid(table);
      const char* name = get_rel_name(relation);
      ConfirmDefinition(relation);
      auto& request = NewMessage<pb::BackendRequest>(NewArena());
      pb::DeriveRequest& derive = *request.mutable_derive();
      derive.set_table(TableIdOf(relation).value_or(0));
      derive.set_step(NewStepNumber());
      derive.set_truncate(true);
      CheckLockedName(relation, name, Derive(request).schema());
      NoteDraft({.relation = relation, .table = derive.table(), .step = derive.step()});
    }
  });
}

// Whether the nodes can take the rows of an INSERT.
bool CanAppend(Query& insert, Oid relation) {
  if (insert.onConflict != nullptr) return false;
  auto* snapshot = Own<Snapshot>();
  snapshot->PinVersion();
  CatchUpWithRights(Snapshot::Clock::now());
  const FactTable* table = FindTable(snapshot->tables(), relation);
  if (table == nullptr) RaiseDropped();
  const std::optional<ResultLineage> lineage = TraceResults(insert, snapshot->tables());
  return lineage &&
         (lineage->entity == nullptr ||
          (table->entity() == lineage->entity &&
           std::cmp_equal(lineage->id - 1, table->description().derived().entity_position())));
}

void RefreshKinds(Node* node) {
  auto* entry = As<RangeTblEntry>(node);
  if (entry == nullptr) return ForEachChildWithQueries(node, RefreshKinds, QTW_EXAMINE_RTES_BEFORE);
  if (entry->relkind == RELKIND_FOREIGN_TABLE) entry->relkind = get_rel_relkind(entry->relid);
}

void PrepareTargets(Query& query) {
  const RTEPermissionInfo* appended = nullptr;
  if (query.commandType == CMD_INSERT) {
    appended =
        getRTEPermissionInfo(query.rteperminfos, rt_fetch(query.resultRelation, query.rtable));
  }
  for (auto* needed : Each<RTEPermissionInfo>(PermissionsIn(query))) {
    if (needed->requiredPerms == ACL_SELECT || needed->requiredPerms == 0 ||
        !IsDerived(needed->relid))
      continue;
    // A plan may be made and never run.
    if (!ExecCheckOneRelPerms(needed))
      aclcheck_error(ACLCHECK_NO_PRIV, OBJECT_TABLE, get_rel_name(needed->relid));
    if (needed == appended && CanAppend(query, needed->relid)) continue;
    MakeOrdinary(needed->relid, needed == appended ? "this INSERT" : "a change of its rows");
    RefreshKinds(AsNode(&query));
  }
}

PlannedStmt* PlanQuery(Query* query, const char* source, int options, ParamListInfo parameters) {
  if (!is_only_explaining &&
      (query->commandType != CMD_SELECT || query->hasModifyingCTE || query->rowMarks != NIL)) {
    MemoryContext scratch =
        AllocSetContextCreate(CurrentMemoryContext, "shellcube targets", ALLOCSET_SMALL_SIZES);
    MemoryContext outer = MemoryContextSwitchTo(scratch);
    Entered([&] { PrepareTargets(*query); });
    MemoryContextSwitchTo(outer);
    MemoryContextDelete(scratch);
  }
  return next_planner(query, source, options, parameters);
}

void End(QueryDesc* query) {
  next_end(query);
  TakeLeftovers();
}

// InvalidOid unless it names a derived table.
Oid DerivedNamed(const RangeVar* name) {
  const Oid relation = name != nullptr ? RangeVarGetRelid(name, NoLock, true) : InvalidOid;
  return IsDerived(relation) ? relation : InvalidOid;
}

// The tables that a statement needs to be ordinary ones.
List* NeededAsOrdinary(Node* node) {
  switch (nodeTag(node)) {
    case T_AlterTableStmt: {
      List* names = ListOf(castNode(AlterTableStmt, node)->relation);
      for (const auto* command : Each<AlterTableCmd>(castNode(AlterTableStmt, node)->cmds)) {
        if (command->def == nullptr) continue;
        if (IsA(command->def, RangeVar)) names = lappend(names, command->def);
        if (IsA(command->def, PartitionCmd))
          names = lappend(names, castNode(PartitionCmd, command->def)->name);
      }
      return names;
    }
    case T_RenameStmt: {
      const auto& rename = *castNode(RenameStmt, node);
      return rename.renameType == OBJECT_COLUMN || rename.renameType == OBJECT_ATTRIBUTE
                 ? ListOf(rename.relation)
                 : NIL;
    }
    case T_GrantStmt: {
      const auto& grant = *castNode(GrantStmt, node);
      const bool has_columns =
          grant.is_grant && grant.objtype == OBJECT_TABLE && grant.targtype == ACL_TARGET_OBJECT &&
          std::ranges::any_of(Each<AccessPriv>(grant.privileges), &AccessPriv::cols);
      return has_columns ? grant.objects : NIL;
    }
    case T_AlterObjectSchemaStmt:
      return ListOf(castNode(AlterObjectSchemaStmt, node)->relation);
    case T_IndexStmt:
      return ListOf(castNode(IndexStmt, node)->relation);
    case T_ReindexStmt:
      return ListOf(castNode(ReindexStmt, node)->relation);
    case T_ClusterStmt:
      return ListOf(castNode(ClusterStmt, node)->relation);
    case T_CreateTrigStmt:
      return ListOf(castNode(CreateTrigStmt, node)->relation);
    case T_RuleStmt:
      return ListOf(castNode(RuleStmt, node)->relation);
    case T_CreatePolicyStmt:
      return ListOf(castNode(CreatePolicyStmt, node)->table);
    case T_CreateStmt:
      return castNode(CreateStmt, node)->inhRelations;
    case T_SecLabelStmt: {  // Withdrawals go by labels only in those.
      const auto& label = *castNode(SecLabelStmt, node);
      const List* names = label.objtype == OBJECT_COLUMN ? AsList(label.object) : NIL;
      if (list_length(names) < 2) return NIL;
      return ListOf(makeRangeVarFromNameList(list_copy_head(names, list_length(names) - 1)));
    }
    case T_LockStmt:
      return castNode(LockStmt, node)->relations;
    default:
      return NIL;
  }
}

// Moves the members that name derived tables to the result.
List* TakeDerived(List*& list, absl::FunctionRef<const RangeVar*(void*)> name_of) {
  List* derived = NIL;
  List* others = NIL;
  for (Node* one : Each(list)) {
    List*& into = OidIsValid(DerivedNamed(name_of(one))) ? derived : others;
    into = lappend(into, one);
  }
  list = others;
  return derived;
}

// InvalidOid unless it is on a derived table, or a column of one.
Oid AdaptComment(CommentStmt& comment) {
  if (comment.objtype != OBJECT_TABLE && comment.objtype != OBJECT_FOREIGN_TABLE &&
      comment.objtype != OBJECT_COLUMN)
    return InvalidOid;
  const List* names = AsList(comment.object);
  if (comment.objtype == OBJECT_COLUMN) names = list_copy_head(names, list_length(names) - 1);
  const Oid relation = names != NIL ? DerivedNamed(makeRangeVarFromNameList(names)) : InvalidOid;
  if (OidIsValid(relation) && comment.objtype == OBJECT_TABLE)
    comment.objtype = OBJECT_FOREIGN_TABLE;
  return relation;
}

// The cluster has their schema's name.
void CheckHasNoDerived(const char* name) {
  const Oid schema = get_namespace_oid(name, /*missing_ok=*/false);
  for (const Address unit : DependentsOf({NamespaceRelationId, schema})) {
    if (!unit.is_relation() || !IsDerived(unit.object) || IsSetAside(unit.object)) continue;
    Raise(ERRCODE_DEPENDENT_OBJECTS_STILL_EXIST,
          psprintf("the schema can't be renamed, since its table \"%s\" is on the nodes",
                   get_rel_name(unit.object)),
          "Make its tables again in a new schema.");
  }
}

void Explain(const ExplainStmt& explain, absl::FunctionRef<void()> run) {
  bool analyzes = false;
  for (auto* option : Each<DefElem>(explain.options)) {
    if (strcmp(option->defname, "analyze") == 0) analyzes = defGetBoolean(option);
  }
  const volatile bool before = is_only_explaining;
  is_only_explaining = !analyzes;
  PG_TRY();
  {
    run();
  }
  PG_FINALLY();
  {
    is_only_explaining = before;
  }
  PG_END_TRY();
}

// `run` may be given a changed copy of the statement.
void Adapt(Node* node, absl::FunctionRef<void(void*)> run) {
  for (const auto* name : Each<RangeVar>(NeededAsOrdinary(node))) {
    const Oid relation = DerivedNamed(name);
    if (OidIsValid(relation) && object_ownercheck(RelationRelationId, relation, GetUserId()))
      MakeOrdinary(relation, GetCommandTagName(CreateCommandTag(node)));
  }
  if (IsA(node, RenameStmt) && castNode(RenameStmt, node)->renameType == OBJECT_SCHEMA)
    CheckHasNoDerived(castNode(RenameStmt, node)->subname);
  if (IsA(node, ExplainStmt)) return Explain(*castNode(ExplainStmt, node), [&] { run(node); });
  if (IsA(node, DropStmt) && castNode(DropStmt, node)->removeType == OBJECT_TABLE) {
    DropStmt* ordinary = Shallow(castNode(DropStmt, node));
    DropStmt* derived = Shallow(ordinary);
    derived->removeType = OBJECT_FOREIGN_TABLE;
    derived->objects = TakeDerived(
        ordinary->objects, [](void* names) { return makeRangeVarFromNameList(AsList(names)); });
    if (ordinary->objects != NIL) run(ordinary);
    if (derived->objects != NIL) run(derived);
  } else if (IsA(node, VacuumStmt) && castNode(VacuumStmt, node)->rels != NIL) {
    VacuumStmt* rest = Shallow(castNode(VacuumStmt, node));
    TakeDerived(rest->rels, [](void* one) { return static_cast<VacuumRelation*>(one)->relation; });
    if (rest->rels != NIL) run(rest);
  } else if (IsA(node, CommentStmt)) {
    CommentStmt* comment = Shallow(castNode(CommentStmt, node));
    const Oid relation = AdaptComment(*comment);
    run(comment);
    if (OidIsValid(relation)) NoteAltered(relation);
  } else {
    run(node);
    if (IsA(node, CopyStmt)) TakeLeftovers();
    if (IsA(node, RenameStmt) || IsA(node, GrantStmt) || IsA(node, DropOwnedStmt))
      NoteAlteredTables(/*moves=*/IsA(node, RenameStmt));
  }
}

void RunUtility(PlannedStmt* plan, const char* source, bool read_only,
                ProcessUtilityContext context, ParamListInfo parameters,
                QueryEnvironment* environment, DestReceiver* receiver,
                QueryCompletion* completion) {
  const auto run = [&](void* statement) {
    PlannedStmt own = *plan;
    own.utilityStmt = AsNode(statement);
    next_utility(&own, source, read_only, context, parameters, environment, receiver, completion);
  };
  Node* statement = plan->utilityStmt;
  if (IsA(statement, TransactionStmt) || IsGatewaysOwn()) return run(statement);
  if (!IsA(statement, CreateTableAsStmt)) return Entered([&] { Adapt(statement, run); });
  const auto rows = Entered([&] { return CreateDerived(*plan, source, parameters, environment); });
  if (!rows) return run(statement);
  if (completion != nullptr && !castNode(CreateTableAsStmt, statement)->into->skipData)
    SetQueryCompletion(completion, CMDTAG_SELECT, *rows);
}

}  // namespace

FdwRoutine* WithWrites(FdwRoutine* routine) {
  routine->ExecForeignInsert = Insert;
  routine->EndForeignModify = EndInsert;
  routine->EndForeignInsert = EndInsert;
  routine->ExecForeignTruncate = Truncate;
  return routine;
}

void InstallDerivedUtilityHook() {
  next_utility = ReplaceHook(ProcessUtility_hook, RunUtility, standard_ProcessUtility);
}

void InstallDerivedPlanHooks() {
  next_planner = ReplaceHook(planner_hook, PlanQuery, standard_planner);
  next_end = ReplaceHook(ExecutorEnd_hook, End, standard_ExecutorEnd);
  RegisterXactCallback([](XactEvent, void*) { leftovers.reset(); }, nullptr);
}

}  // namespace shellcube::postgres
