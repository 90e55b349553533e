#include "postgres/saved/source_flow.h"

#include "postgres/nodes.h"
#include "postgres/saved/capture.h"
#include "postgres/saved/units.h"
#include "postgres/session/derived_rights.h"
#include "postgres/session/holders.h"
#include "postgres/session/portal_reads.h"
#include "postgres/session/rights.h"
#include "postgres/session/shared_tables.h"

extern "C" {
#include <catalog/pg_inherits.h>
#include <storage/lmgr.h>
}

namespace shellcube::postgres {
namespace {

ExecutorFinish_hook_type next_finish = nullptr;
ProcessUtility_hook_type next_utility = nullptr;

bool IsExempt() { return MyProcPort == nullptr || IsGatewaysOwn(); }

// The analyst whose code is running, or else the session's. Empty for the administrator.
const char* AuthorAs(Oid user) {
  for (const Oid role : {user, GetOuterUserId(), GetSessionUserId()}) {
    if (IsClustersUser(role)) return HolderFor(role).value_or(Holder{.token = ""}).token;
  }
  return "";
}

bool HasReadAnySource() {
  bool has_read = false;
  ForEachRunningPortal(
      [&](const PortalReads& reads) { has_read |= reads.policies || !reads.sources.empty(); });
  return has_read;
}

void AddFacts(const PortalReads& reads, Sources& all) {
  for (const PortalReads::Read& read : reads.relations) {
    if (!reads.policies || !TableIdOf(read.relation) || IsDerived(read.relation)) continue;
    Bitmapset* columns = nullptr;
    for (const int bit : read.columns) columns = bms_add_member(columns, bit);
    // A procedure may have outlasted a change of them.
    for (const Policies* policies : {reads.policies.get(), LatestPolicies().get()}) {
      auto& source = *Own<pb::DerivedSource>();
      DescribeSource(read.relation, columns, *policies, source);
      AddSource(source, policies->min_participants(), all);
    }
  }
}

// What the administrator keeps and grants is handed over on purpose.
bool IsFollowed(Oid table) {
  return get_rel_persistence(table) == RELPERSISTENCE_TEMP ||
         HolderFor(OwnerOf({.catalog = RelationRelationId, .object = table}));
}

bool HasAll(Oid table, const Sources& sources) {
  Sources& own = *Own<Sources>();
  if (const Sources* known = SourcesOf(table)) AddSources(*known, "", own);
  Sources& both = *Own<Sources>(own);
  AddSources(sources, "", both);
  return both == own;
}

void NoteWritten(Oid table, Oid user = GetUserId()) {
  if (get_rel_relkind(table) == '\0' || !IsFollowed(table)) return;
  Sources& others = *Own<Sources>();
  Sources& own = *Own<Sources>();  // They may go to another partition, or outlast a TRUNCATE.
  ForEachRunningPortal([&](const PortalReads& reads) {
    AddFacts(reads, others);
    for (const auto& [relation, sources] : reads.sources)
      AddSources(sources, "", relation == table ? own : others);
  });
  if (others.empty() && own.empty()) return;
  const char* author = AuthorAs(user);
  for (const ListCell& cell : Cells(find_all_inheritors(table, NoLock, nullptr))) {
    if (!CheckRelationOidLockedByMe(cell.oid_value, RowExclusiveLock, /*orstronger=*/true))
      continue;
    if (!own.empty() && !HasAll(cell.oid_value, own)) NoteSources(cell.oid_value, own, author);
    if (!others.empty()) NoteSources(cell.oid_value, others, author);
  }
}

// A procedure may run it many times, in memory that lasts.
void InScratch(absl::FunctionRef<void()> body) {
  MemoryContext scratch =
      AllocSetContextCreate(CurrentMemoryContext, "shellcube sources", ALLOCSET_SMALL_SIZES);
  InContext(scratch, [&] {
    Entered(body);
    return true;
  });
  MemoryContextDelete(scratch);
}

void Finish(QueryDesc* query) {
  next_finish(query);
  const PlannedStmt& plan = *query->plannedstmt;
  if (plan.resultRelations == NIL || IsExempt() || !HasReadAnySource()) return;
  InScratch([&] {
    // Locking a row needs the right to update it, but names no column.
    for (const auto* needed : Each<RTEPermissionInfo>(plan.permInfos)) {
      if ((needed->requiredPerms & (ACL_INSERT | ACL_DELETE)) != 0 ||
          needed->updatedCols != nullptr)
        NoteWritten(needed->relid);
    }
  });
}

Oid Named(const RangeVar* name) { return RangeVarGetRelid(name, NoLock, /*missing_ok=*/true); }

bool ComputesValues(const AlterTableCmd* command) {
  return command->subtype == AT_AlterColumnType || command->subtype == AT_AddColumn;
}

// For a statement that has just written to a table with no plan of its own, or emptied one.
void NoteUtility(Node* statement) {
  if (IsA(statement, ExplainStmt))
    statement = castNode(Query, castNode(ExplainStmt, statement)->query)->utilityStmt;
  if (statement == nullptr) return;
  if (IsA(statement, CreateTableAsStmt) && HasReadAnySource()) {
    const RangeVar* name = castNode(CreateTableAsStmt, statement)->into->rel;
    NoteWritten(get_relname_relid(name->relname, RangeVarGetCreationNamespace(name)));
  } else if (IsA(statement, RefreshMatViewStmt)) {
    const auto& refresh = *castNode(RefreshMatViewStmt, statement);
    const Oid view = Named(refresh.relation);
    if (!refresh.concurrent) NoteEmptied(view);
    NoteWritten(view, OwnerOf({.catalog = RelationRelationId, .object = view}));
  } else if (IsA(statement, TruncateStmt)) {
    for (const auto* name : Each<RangeVar>(castNode(TruncateStmt, statement)->relations)) {
      List* tables = name->inh ? find_all_inheritors(Named(name), NoLock, nullptr)
                               : lappend_oid(NIL, Named(name));
      for (const ListCell& cell : Cells(tables)) NoteEmptied(cell.oid_value);
    }
  } else if (IsA(statement, AlterTableStmt)) {
    const auto& alter = *castNode(AlterTableStmt, statement);
    if (std::ranges::any_of(Each<AlterTableCmd>(alter.cmds), ComputesValues))
      NoteWritten(Named(alter.relation));
  } else if (const auto* copy = As<CopyStmt>(statement); copy != nullptr && copy->is_from) {
    NoteWritten(Named(copy->relation));
  }
}

// An index or a constraint runs over the rows, and tells of them in its notices and errors.
void CheckMayAlter(Node* statement) {
  const RangeVar* name = IsA(statement, IndexStmt) ? castNode(IndexStmt, statement)->relation
                         : IsA(statement, AlterTableStmt)
                             ? castNode(AlterTableStmt, statement)->relation
                             : nullptr;
  if (name != nullptr && !superuser() && SourcesOf(Named(name)) != nullptr)
    ConfirmTable(Named(name));
}

void RunUtility(PlannedStmt* plan, const char* source, bool read_only,
                ProcessUtilityContext context, ParamListInfo parameters,
                QueryEnvironment* environment, DestReceiver* receiver,
                QueryCompletion* completion) {
  // A procedure's COMMIT may free the statement.
  const bool may_write = !IsExempt() && !IsA(plan->utilityStmt, TransactionStmt) &&
                         !IsA(plan->utilityStmt, CallStmt) && !IsA(plan->utilityStmt, DoStmt);
  if (may_write) InScratch([&] { CheckMayAlter(plan->utilityStmt); });
  next_utility(plan, source, read_only, context, parameters, environment, receiver, completion);
  if (may_write) InScratch([&] { NoteUtility(plan->utilityStmt); });
}

void OnTransaction(XactEvent event, void* /*argument*/) {
  if (event == XACT_EVENT_PRE_COMMIT && Entered(WriteSources)) NoteDefinitionsChanged();
}

}  // namespace

void InstallSourceFlow() {
  InstallTableSources();
  next_finish = ReplaceHook(ExecutorFinish_hook, Finish, standard_ExecutorFinish);
  next_utility = ReplaceHook(ProcessUtility_hook, RunUtility, standard_ProcessUtility);
  RegisterXactCallback(OnTransaction, nullptr);
}

void KeepSources(Oid derived) {
  if (const Sources* sources = SourcesOfDerived(derived))
    NoteSources(derived, *sources, AuthorAs(GetUserId()));
}

}  // namespace shellcube::postgres
