#include "postgres/session/saved_records.h"

#include "base/bytes.h"

extern "C" {
#include <access/genam.h>
#include <access/relscan.h>
#include <access/tableam.h>
#include <storage/lmgr.h>
}

namespace shellcube::postgres {
namespace {

// The table's first columns.
enum Column : std::uint8_t {
  kHash = 1,
  kCatalog,
  kObject,
  kKey,
  kToken,
  kStamp,
  kForm,
  kAsOf,
  kIsCopy,
  kShape,
  kProblem,
  kHasIds,
  kId,
  kWas,
};

Oid Private(const char* relation) {
  const Oid schema = get_namespace_oid("shellcube private", /*missing_ok=*/true);
  return OidIsValid(schema) ? get_relname_relid(relation, schema) : InvalidOid;
}

SavedRecord RecordIn(HeapTuple row, TupleDesc columns) {
  bool is_null = false;
  const auto value = [&](Column column) { return heap_getattr(row, column, columns, &is_null); };
  SavedRecord record{.address = {.classId = DatumGetObjectId(value(kCatalog)),
                                 .objectId = DatumGetObjectId(value(kObject))},
                     .key = TextDatumGetCString(value(kKey)),
                     .token = TextDatumGetCString(value(kToken)),
                     .stamp = DatumGetUInt64(value(kStamp)),
                     .form = DatumGetUInt64(value(kForm)),
                     .as_of = DatumGetUInt64(value(kAsOf)),
                     .is_copy = DatumGetBool(value(kIsCopy)),
                     .has_problem = !heap_attisnull(row, kProblem, columns),
                     .has_ids = DatumGetBool(value(kHasIds)),
                     .id = DatumGetUInt64(value(kId))};
  if (const Datum was = value(kWas); !is_null) record.was = TextDatumGetCString(was);
  if (const Datum shape = value(kShape); !is_null) record.shape = TextDatumGetCString(shape);
  return record;
}

}  // namespace

Oid SavedRecordsTable() { return Private("saved"); }

std::uint32_t HashOfObject(Oid object) {
  return GetSysCacheHashValue1(PROCOID, ObjectIdGetDatum(object));
}

Vector<SavedRecord> FindSavedRecords(Oid catalog, std::uint32_t hash, ::Snapshot snapshot) {
  Vector<SavedRecord> found;
  const Oid table = SavedRecordsTable();
  if (!OidIsValid(table)) return found;
  ScanKeyData key;
  ScanKeyInit(&key, kHash, BTEqualStrategyNumber, F_INT4EQ, UInt32GetDatum(hash));
  Relation records = table_open(table, AccessShareLock);
  snapshot = RegisterSnapshot(snapshot != nullptr ? snapshot : GetLatestSnapshot());
  // A scan under the snapshot itself would make unrelated serializable transactions conflict.
  SysScanDesc scan =
      systable_beginscan(records, Private("saved_by_hash"), true,
                         IsolationIsSerializable() ? SnapshotAny : snapshot, 1, &key);
  while (HeapTuple row = systable_getnext(scan)) {
    if (!table_tuple_satisfies_snapshot(records, scan->slot, snapshot)) continue;
    const SavedRecord record = RecordIn(row, RelationGetDescr(records));
    if (record.address.classId == catalog) found.push_back(record);
  }
  systable_endscan(scan);
  UnregisterSnapshot(snapshot);
  table_close(records, AccessShareLock);
  return found;
}

std::optional<SavedRecord> FindSavedRecord(const ObjectAddress& address, ::Snapshot snapshot) {
  for (const SavedRecord& record :
       FindSavedRecords(address.classId, HashOfObject(address.objectId), snapshot)) {
    if (record.address.objectId == address.objectId) return record;
  }
  return std::nullopt;
}

void LockSavedSchema(std::string_view token, LOCKMODE mode) {
  LockDatabaseObject(SavedRecordsTable(), static_cast<Oid>(Checksum(token)), 0, mode);
}

void AwaitLocalCommits(std::string_view token) {
  LockSavedSchema(token, ShareLock);
  UnlockDatabaseObject(SavedRecordsTable(), static_cast<Oid>(Checksum(token)), 0, ShareLock);
}

}  // namespace shellcube::postgres
