#include "postgres/saved/capture.h"

#include <set>

#include "postgres/nodes.h"
#include "postgres/saved/edits.h"
#include "postgres/saved/more_schemas.h"
#include "postgres/saved/own_sql.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/shared_tables.h"

extern "C" {
#include <access/genam.h>
#include <catalog/objectaccess.h>
#include <catalog/pg_inherits.h>
#include <catalog/pg_sequence.h>
#include <commands/sequence.h>
#include <libpq/libpq.h>
#include <libpq/protocol.h>
#include <storage/lmgr.h>
}

namespace shellcube::postgres {
namespace {

// A gateway that is still at work after this is left to make its own readers wait.
constexpr std::chrono::minutes kLongestWait{5};

ProcessUtility_hook_type next_utility = nullptr;
ExecutorCheckPerms_hook_type next_check = nullptr;
object_access_hook_type next_access = nullptr;
const PQcommMethods* next_methods = nullptr;

// What this transaction may have done. A subtransaction that rolls back takes nothing away.
struct Pending {
  bool has_defined = false;
  bool has_counted = false;
  std::set<Oid> written;
  std::set<Address> taken_over;
};
Pending pending;
bool may_have_lost_counts = false;  // A transaction has failed since the last statement began.

// This session's commits that the other gateways may not show yet.
pb::AwaitSavedRequest& Awaited() {
  static pb::AwaitSavedRequest awaited;
  return awaited;
}

// Whether it surely leaves every lasting definition as it is. What it runs is judged by itself.
bool DefinesNothing(Node* statement) {
  const auto is_temporary = [](const RangeVar* name) {
    return name->relpersistence == RELPERSISTENCE_TEMP;
  };
  switch (nodeTag(statement)) {
    case T_CreateStmt:
      return is_temporary(castNode(CreateStmt, statement)->relation);
    case T_CreateTableAsStmt:
      return is_temporary(castNode(CreateTableAsStmt, statement)->into->rel);
    case T_ViewStmt:
      return is_temporary(castNode(ViewStmt, statement)->view);
    case T_ExplainStmt:
      return castNode(Query, castNode(ExplainStmt, statement)->query)->commandType != CMD_UTILITY;
    case T_TransactionStmt:
    case T_VariableSetStmt:
    case T_VariableShowStmt:
    case T_DeclareCursorStmt:
    case T_FetchStmt:
    case T_ClosePortalStmt:
    case T_PrepareStmt:
    case T_ExecuteStmt:
    case T_DeallocateStmt:
    case T_DiscardStmt:
    case T_CopyStmt:
    case T_DoStmt:
    case T_CallStmt:
    case T_LockStmt:
    case T_VacuumStmt:
    case T_ClusterStmt:
    case T_ReindexStmt:
    case T_ListenStmt:
    case T_UnlistenStmt:
    case T_NotifyStmt:
      return true;
    default:
      return false;
  }
}

void RunUtility(PlannedStmt* plan, const char* source, bool read_only,
                ProcessUtilityContext context, ParamListInfo parameters,
                QueryEnvironment* environment, DestReceiver* receiver,
                QueryCompletion* completion) {
  const bool may_define = !DefinesNothing(plan->utilityStmt);
  next_utility(plan, source, read_only, context, parameters, environment, receiver, completion);
  // Only now, since one that says CONCURRENTLY commits its unfinished work.
  if (may_define) NoteDefinitionsChanged();
}

// Another gateway may hand out the values that a failed transaction has cached. This loses the
// session's `currval`s too, so it is done only if any saved sequence has a cache.
void ForgetCachedValues() {
  bool has_cache = false;
  Relation sequences = table_open(SequenceRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(sequences, InvalidOid, false, nullptr, 0, nullptr);
  while (HeapTuple row = systable_getnext(scan)) {
    const auto& sequence = *static_cast<Form_pg_sequence>(GETSTRUCT(row));
    has_cache |= sequence.seqcache > 1 &&
                 FindSavedRecord(UnitOf({RelationRelationId, sequence.seqrelid})).has_value();
  }
  systable_endscan(scan);
  table_close(sequences, AccessShareLock);
  if (has_cache) ResetSequenceCaches();
}

// COPY, cascades and triggers all come here.
bool NoteWrites(List* entries, List* permissions, bool must_report) {
  if (std::exchange(may_have_lost_counts, false)) Entered(ForgetCachedValues);
  for (const auto* needed : Each<RTEPermissionInfo>(permissions)) {
    // Locking a row needs the right to update it, but names no column.
    const bool writes =
        (needed->requiredPerms & (ACL_INSERT | ACL_DELETE)) != 0 || needed->updatedCols != nullptr;
    if (!writes || needed->relid < FirstNormalObjectId ||
        get_rel_persistence(needed->relid) == RELPERSISTENCE_TEMP)
      continue;
    if (IsGatewaysOwn() && InSecurityRestrictedOperation() && !superuser())
      Raise(ERRCODE_INSUFFICIENT_PRIVILEGE,
            "an object can't write to a table as it is being copied");
    Entered([&] { return pending.written.insert(needed->relid); });
  }
  return next_check == nullptr || next_check(entries, permissions, must_report);
}

void NoteAccess(ObjectAccessType access, Oid catalog, Oid object, int part, void* argument) {
  if (next_access != nullptr) next_access(access, catalog, object, part, argument);
  pending.has_counted |=
      access == OAT_FUNCTION_EXECUTE && (object == F_NEXTVAL || object == F_SETVAL_REGCLASS_INT8 ||
                                         object == F_SETVAL_REGCLASS_INT8_BOOL);
}

bool IsLockedToWrite(Oid relation) {
  return CheckRelationOidLockedByMe(relation, RowExclusiveLock, /*orstronger=*/true);
}

void AddOwnChanges(Edits& edits) {
  if (pending.has_defined) {
    Vector<Address> units = ChangedUnits();
    if (std::ranges::contains(units, NamespaceRelationId, &Address::catalog) &&
        RestoreFirstSchemas())
      units = ChangedUnits();
    std::ranges::for_each(units, SettleOwner);
    for (const Address unit : units) edits.Define(unit);
  }
  for (const Oid table : pending.written) {
    if (get_rel_relkind(table) == '\0') continue;
    pending.has_counted |=
        get_rel_relispartition(table);  // Its parent may have an identity column.
    for (const ListCell& cell : Cells(find_all_inheritors(table, NoLock, nullptr))) {
      if (IsLockedToWrite(cell.oid_value)) edits.Write(cell.oid_value);
    }
  }
  if (!pending.has_counted) return;
  for (const OwnRow& row : RunOwn("SELECT seqrelid FROM pg_sequence")) {
    if (IsLockedToWrite(atooid(row[0]))) edits.Count(atooid(row[0]));
  }
}

void Save() {
  Edits& edits = *Own<Edits>();
  for (const Address unit : pending.taken_over) edits.Define(unit);
  if (!IsGatewaysOwn()) AddOwnChanges(edits);
  edits.Commit(Awaited());
}

bool MayHaveChanged() {
  if (MyProcPort == nullptr) return false;
  if (IsGatewaysOwn()) return !pending.taken_over.empty();
  return pending.has_counted || ((pending.has_defined || !pending.written.empty()) &&
                                 TransactionIdIsValid(GetTopTransactionIdIfAny()));
}

void OnTransaction(XactEvent event, void* /*argument*/) {
  if (event == XACT_EVENT_ABORT)
    may_have_lost_counts |= pending.has_counted || !pending.written.empty();
  if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT || event == XACT_EVENT_PREPARE)
    pending = {};
  if ((event != XACT_EVENT_PRE_COMMIT && event != XACT_EVENT_PRE_PREPARE) || !MayHaveChanged() ||
      !OidIsValid(SavedRecordsTable()))
    return;
  if (event == XACT_EVENT_PRE_PREPARE)
    Raise(ERRCODE_FEATURE_NOT_SUPPORTED, "a transaction that writes can't be prepared");
  MemoryContext memory =
      AllocSetContextCreate(TopTransactionContext, "shellcube saving", ALLOCSET_DEFAULT_SIZES);
  InContext(memory, [] {
    CommandCounterIncrement();
    Entered([] { AsExtension(Save); });
    return true;
  });
  MemoryContextDelete(memory);
}

// No error may come of it, since the transaction has committed.
void AwaitGateways() {
  MemoryContext memory =
      AllocSetContextCreate(TopMemoryContext, "shellcube awaiting", ALLOCSET_SMALL_SIZES);
  HOLD_INTERRUPTS();
  InContext(memory, [] {
    auto& request = NewMessage<pb::BackendRequest>(NewArena());
    *request.mutable_await_saved() = std::exchange(Awaited(), {});
    const auto deadline = std::chrono::steady_clock::now() + kLongestWait;
    while (QueryCancelPending == 0 && ProcDiePending == 0 && ClientConnectionLost == 0 &&
           std::chrono::steady_clock::now() < deadline) {
      const std::optional<Reply> reply = TryCall(request);
      if (!reply || !reply->message->has_failure()) break;
    }
    return true;
  });
  RESUME_INTERRUPTS();
  MemoryContextDelete(memory);
}

// The transaction's locks have gone by then, and the client is yet to hear.
int PutMessage(char type, const char* bytes, std::size_t size) {
  if (type == PqMsg_ReadyForQuery && Awaited().version() != 0 && !IsGatewaysOwn()) AwaitGateways();
  return next_methods->putmessage(type, bytes, size);
}

}  // namespace

void InstallCapture() {
  next_utility = ReplaceHook(ProcessUtility_hook, RunUtility, standard_ProcessUtility);
  next_check = std::exchange(ExecutorCheckPerms_hook, NoteWrites);
  next_access = std::exchange(object_access_hook, NoteAccess);
  RegisterXactCallback(OnTransaction, nullptr);

  static PQcommMethods methods = *PqCommMethods;
  methods.putmessage = PutMessage;
  next_methods = std::exchange(PqCommMethods, &methods);
}

void NoteDefinitionsChanged() { pending.has_defined = true; }

void SaveAtCommit(Address unit) { pending.taken_over.insert(unit); }

}  // namespace shellcube::postgres
