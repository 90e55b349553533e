#include "postgres/session/derived_names.h"

#include "postgres/session/draft_log.h"

extern "C" {
#include <access/genam.h>
}

namespace shellcube::postgres {
namespace {

// The gateway writes the server's row whenever it renames a table.
bool HasMissedRename(::Snapshot snapshot) {
  HeapTuple row = SearchSysCache1(FOREIGNSERVERNAME, CStringGetDatum(kDerivedServer));
  const TransactionId writer = HeapTupleHeaderGetXmin(row->t_data);
  ReleaseSysCache(row);
  return XidInMVCCSnapshot(writer, snapshot);
}

// Null if the snapshot doesn't have the relation.
const char* NameUnder(Oid relation, ::Snapshot snapshot) {
  ScanKeyData key;
  ScanKeyInit(&key, Anum_pg_class_oid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(relation));
  Relation classes = table_open(RelationRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(classes, ClassOidIndexId, true, snapshot, 1, &key);
  HeapTuple row = systable_getnext(scan);
  const char* name = row != nullptr
                         ? pstrdup(NameStr(static_cast<Form_pg_class>(GETSTRUCT(row))->relname))
                         : nullptr;
  systable_endscan(scan);
  table_close(classes, AccessShareLock);
  return name;
}

}  // namespace

char* NameAsParsed(Oid relation) {
  char* name = get_rel_name(relation);
  if (!ActiveSnapshotSet() || !HasMissedRename(GetActiveSnapshot()) ||
      HasDraft(relation, &Draft::defines))
    return name;
  const char* earlier = NameUnder(relation, GetActiveSnapshot());
  if (earlier != nullptr && strcmp(earlier, name) != 0) RaiseTableChanged(earlier);
  return name;
}

void CheckHasName(Oid relation, const char* name, const Snapshot& epoch) {
  const FactTable* table = FindTable(epoch.tables(), relation);
  if (table != nullptr && table->description().derived().definition().name() != name &&
      !HasDraft(relation, &Draft::defines))
    RaiseTableChanged(name);
}

void CheckLockedName(Oid relation, const char* name, const pb::TableSchema& locked) {
  if (!locked.name().ends_with(psprintf(".%s", name)) && !HasDraft(relation, &Draft::defines))
    RaiseTableChanged(name);
}

void RaiseTableChanged(const char* name) {
  Raise(ERRCODE_T_R_SERIALIZATION_FAILURE,
        psprintf("table \"%s\" has just been changed by another transaction", name),
        "Run the statement again.");
}

}  // namespace shellcube::postgres
