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

struct Hierarchy {
  List* tables = NIL;
  List* links = NIL;  // Each names a version of a row of pg_inherits, which any ATTACH makes anew.
};

// It locks no table, since somebody may hold a partition that the plan has pruned.
Hierarchy HierarchyUnder(const List* tables) {
  Hierarchy all{.tables = list_copy(tables)};
  Relation links = table_open(InheritsRelationId, AccessShareLock);
  for (int i = 0; i < list_length(all.tables); ++i) {
    ScanKeyData key;
    ScanKeyInit(&key, Anum_pg_inherits_inhparent, BTEqualStrategyNumber, F_OIDEQ,
                ObjectIdGetDatum(list_nth_oid(all.tables, i)));
    SysScanDesc scan = systable_beginscan(links, InheritsParentIndexId, true, nullptr, 1, &key);
    while (HeapTuple row = systable_getnext(scan)) {
      all.tables = list_append_unique_oid(
          all.tables, reinterpret_cast<Form_pg_inherits>(GETSTRUCT(row))->inhrelid);
      all.links =
          lappend(all.links, makeString(psprintf("%u %u %u", HeapTupleHeaderGetRawXmin(row->t_data),
                                                 ItemPointerGetBlockNumber(&row->t_self),
                                                 ItemPointerGetOffsetNumber(&row->t_self))));
    }
    systable_endscan(scan);
  }
  table_close(links, AccessShareLock);
  return all;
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

OpeningTables::OpeningTables(Query& query, const PlannedStmt& plan) {
  const Hierarchy all =
      HierarchyUnder(list_concat_unique_oid(DependenciesOf(query).tables, plan.relationOids));
  tables_ = all.tables;
  links_ = all.links;
}

bool OpeningTables::AreRelinked() const {
  const List* now = HierarchyUnder(tables_).links;
  return list_length(now) != list_length(links_) || list_difference(links_, now) != NIL;
}

bool OpeningTables::Cover(const PlannedStmt& plan) const {
  return std::ranges::all_of(Each<RangeTblEntry>(plan.rtable), [&](const RangeTblEntry* entry) {
    return entry->rtekind != RTE_RELATION || list_member_oid(tables_, entry->relid);
  });
}

}  // namespace shellcube::postgres
