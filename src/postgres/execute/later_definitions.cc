#include "postgres/execute/later_definitions.h"

#include "postgres/nodes.h"

extern "C" {
#include <access/genam.h>
#include <catalog/pg_inherits.h>
}

namespace shellcube::postgres {
namespace {

struct Dependencies {
  List* tables = NIL;
  List* others = NIL;
};

Dependencies DependenciesOf(Query& query) {
  Dependencies all;
  bool has_row_security = false;
  extract_query_dependencies(AsNode(&query), &all.tables, &all.others, &has_row_security);
  return all;
}

// It takes no locks, since somebody may hold a partition that the plan has pruned.
List* DescendantsOf(const List* tables) {
  List* all = list_copy(tables);
  for (int i = 0; i < list_length(all); ++i) {
    const Oid table = list_nth_oid(all, i);
    if (SearchSysCacheExists1(RELOID, ObjectIdGetDatum(table)))
      all = list_concat(all, find_inheritance_children(table, NoLock));
  }
  return list_copy_tail(all, list_length(tables));
}

}  // namespace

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

// A plan's own list lacks the calls that it has replaced by their values. It has the domains that
// it has found to have no checks.
bool UsesUsersDefinition(Query& query, const PlannedStmt& plan) {
  const auto has = [](const List* items, int cache) {
    return std::ranges::contains(Each<PlanInvalItem>(items), cache, &PlanInvalItem::cacheId);
  };
  return has(DependenciesOf(query).others, PROCOID) || has(plan.invalItems, TYPEOID);
}

OpeningTables::OpeningTables(Query& query, const PlannedStmt& plan)
    : named_(list_concat(DependenciesOf(query).tables, plan.relationOids)),
      descendants_(DescendantsOf(named_)) {}

bool OpeningTables::HasLostAnyOf(const PlannedStmt& plan) const {
  const List* lost = list_difference_oid(descendants_, DescendantsOf(named_));
  return std::ranges::any_of(Each<RangeTblEntry>(plan.rtable), [&](const RangeTblEntry* entry) {
    return list_member_oid(lost, entry->relid);
  });
}

bool OpeningTables::Cover(const PlannedStmt& plan) const {
  return std::ranges::all_of(Each<RangeTblEntry>(plan.rtable), [&](const RangeTblEntry* entry) {
    return entry->rtekind != RTE_RELATION || list_member_oid(named_, entry->relid) ||
           list_member_oid(descendants_, entry->relid);
  });
}

}  // namespace shellcube::postgres
