#include "postgres/execute/later_definitions.h"

#include "postgres/nodes.h"

extern "C" {
#include <access/genam.h>
}

namespace shellcube::postgres {

bool CallsLaterFunction(const PlannedStmt& plan, ::Snapshot snapshot) {
  ScanKeyData key;
  ScanKeyInit(&key, Anum_pg_proc_oid, BTGreaterEqualStrategyNumber, F_OIDGE,
              ObjectIdGetDatum(FirstNormalObjectId));
  Relation functions = table_open(ProcedureRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(functions, ProcedureOidIndexId, true, nullptr, 1, &key);
  bool is_later = false;
  while (HeapTuple row = systable_getnext(scan)) {
    const TransactionId maker = HeapTupleHeaderGetXmin(row->t_data);
    const Datum function = ObjectIdGetDatum(reinterpret_cast<Form_pg_proc>(GETSTRUCT(row))->oid);
    is_later |=
        (TransactionIdIsCurrentTransactionId(maker)
             ? HeapTupleHeaderGetCmin(row->t_data) >= snapshot->curcid
             : XidInMVCCSnapshot(maker, snapshot)) &&
        std::ranges::contains(Each<PlanInvalItem>(plan.invalItems),
                              GetSysCacheHashValue1(PROCOID, function), &PlanInvalItem::hashValue);
  }
  systable_endscan(scan);
  table_close(functions, AccessShareLock);
  return is_later;
}

// A plan's own list lacks the calls that it has replaced by their values.
bool CallsUsersFunction(Query& query) {
  List* tables = NIL;
  List* others = NIL;
  bool has_row_security = false;
  extract_query_dependencies(AsNode(&query), &tables, &others, &has_row_security);
  return std::ranges::contains(Each<PlanInvalItem>(others), int{PROCOID}, &PlanInvalItem::cacheId);
}

bool HasOtherTable(const PlannedStmt& second, const PlannedStmt& first) {
  return std::ranges::any_of(Each<RangeTblEntry>(second.rtable), [&](const RangeTblEntry* entry) {
    return entry->rtekind == RTE_RELATION &&
           !std::ranges::contains(Each<RangeTblEntry>(first.rtable), entry->relid,
                                  &RangeTblEntry::relid);
  });
}

}  // namespace shellcube::postgres
