#include "postgres/execute/later_definitions.h"

#include "postgres/nodes.h"

extern "C" {
#include <access/genam.h>
#include <catalog/objectaccess.h>
}

namespace shellcube::postgres {
namespace {

object_access_hook_type next_access = nullptr;
// When this session last made, altered or dropped anything.
TransactionId defining_transaction = InvalidTransactionId;
CommandId defining_command = InvalidCommandId;

void NoteAccess(ObjectAccessType access, Oid catalog, Oid object, int part, void* details) {
  if (access == OAT_POST_CREATE || access == OAT_POST_ALTER || access == OAT_DROP) {
    defining_transaction = GetTopTransactionId();
    defining_command = GetCurrentCommandId(/*used=*/true);
  }
  if (next_access != nullptr) next_access(access, catalog, object, part, details);
}

bool HasDefinedSince(::Snapshot snapshot) {
  return TransactionIdIsCurrentTransactionId(defining_transaction) &&
         defining_command >= snapshot->curcid;
}

// Nothing records which functions another one calls, and a plan locks none.
bool HasAnothersFunctionSince(::Snapshot snapshot) {
  ScanKeyData key;
  ScanKeyInit(&key, Anum_pg_proc_oid, BTGreaterEqualStrategyNumber, F_OIDGE,
              ObjectIdGetDatum(FirstNormalObjectId));
  Relation functions = table_open(ProcedureRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(functions, ProcedureOidIndexId, true, nullptr, 1, &key);
  bool is_later = false;
  while (HeapTuple row = systable_getnext(scan)) {
    const TransactionId maker = HeapTupleHeaderGetXmin(row->t_data);
    is_later |= !TransactionIdIsCurrentTransactionId(maker) && XidInMVCCSnapshot(maker, snapshot);
  }
  systable_endscan(scan);
  table_close(functions, AccessShareLock);
  return is_later;
}

}  // namespace

void WatchDefinitions() { next_access = std::exchange(object_access_hook, NoteAccess); }

// A plan's own list lacks the calls that it has replaced by their values.
bool CallsMayHaveChanged(Query& query, const char* search_path, ::Snapshot snapshot) {
  List* tables = NIL;
  List* others = NIL;
  bool has_row_security = false;
  extract_query_dependencies(AsNode(&query), &tables, &others, &has_row_security);
  return std::ranges::contains(Each<PlanInvalItem>(others), int{PROCOID},
                               &PlanInvalItem::cacheId) &&
         (strcmp(search_path, namespace_search_path) != 0 || HasDefinedSince(snapshot) ||
          HasAnothersFunctionSince(snapshot));
}

bool HasOtherTable(const PlannedStmt& second, const PlannedStmt& first) {
  return std::ranges::any_of(Each<RangeTblEntry>(second.rtable), [&](const RangeTblEntry* entry) {
    return entry->rtekind == RTE_RELATION &&
           !std::ranges::contains(Each<RangeTblEntry>(first.rtable), entry->relid,
                                  &RangeTblEntry::relid);
  });
}

}  // namespace shellcube::postgres
