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
  kMembers,
  kLacks,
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

// With SnapshotAny, every version of a row that some snapshot may still need.
void ForEachRow(const char* index, ScanKeyData& key, ::Snapshot snapshot,
                absl::FunctionRef<void(HeapTuple, TupleDesc)> visit) {
  const Oid table = SavedRecordsTable();
  if (!OidIsValid(table)) return;
  Relation records = table_open(table, AccessShareLock);
  const bool is_any = snapshot == SnapshotAny;
  if (!is_any) snapshot = RegisterSnapshot(snapshot != nullptr ? snapshot : GetLatestSnapshot());
  // A scan under the snapshot itself would make unrelated serializable transactions conflict.
  SysScanDesc scan = systable_beginscan(
      records, Private(index), true, IsolationIsSerializable() ? SnapshotAny : snapshot, 1, &key);
  while (HeapTuple row = systable_getnext(scan)) {
    if (table_tuple_satisfies_snapshot(records, scan->slot, snapshot))
      visit(row, RelationGetDescr(records));
  }
  systable_endscan(scan);
  if (!is_any) UnregisterSnapshot(snapshot);
  table_close(records, AccessShareLock);
}

void ForEachRowWithHash(std::uint32_t hash, ::Snapshot snapshot,
                        absl::FunctionRef<void(HeapTuple, TupleDesc)> visit) {
  ScanKeyData key;
  ScanKeyInit(&key, kHash, BTEqualStrategyNumber, F_INT4EQ, UInt32GetDatum(hash));
  ForEachRow("saved_by_hash", key, snapshot, visit);
}

}  // namespace

Oid SavedRecordsTable() { return Private("saved"); }

std::uint32_t HashOfObject(Oid object) {
  return GetSysCacheHashValue1(PROCOID, ObjectIdGetDatum(object));
}

Vector<SavedRecord> FindSavedRecords(Oid catalog, std::uint32_t hash, ::Snapshot snapshot) {
  Vector<SavedRecord> found;
  ForEachRowWithHash(hash, snapshot, [&](HeapTuple row, TupleDesc columns) {
    const SavedRecord record = RecordIn(row, columns);
    if (record.address.classId == catalog) found.push_back(record);
  });
  return found;
}

std::optional<SavedRecord> FindSavedRecord(const ObjectAddress& address, ::Snapshot snapshot) {
  for (const SavedRecord& record :
       FindSavedRecords(address.classId, HashOfObject(address.objectId), snapshot)) {
    if (record.address.objectId == address.objectId) return record;
  }
  return std::nullopt;
}

Vector<SavedRecord> SavedRecordsOfSchema(const char* token, ::Snapshot snapshot) {
  Vector<SavedRecord> found;
  ScanKeyData key;
  ScanKeyInit(&key, kToken, BTEqualStrategyNumber, F_TEXTEQ, CStringGetTextDatum(token));
  ForEachRow("saved_token_idx", key, snapshot,
             [&](HeapTuple row, TupleDesc columns) { found.push_back(RecordIn(row, columns)); });
  return found;
}

std::optional<std::pair<const char*, const char*>> FindMissingChild(
    std::span<const char* const> keys, ::Snapshot snapshot) {
  std::optional<std::pair<const char*, const char*>> found;
  if (keys.empty()) return found;
  ScanKeyData any;
  ScanKeyInit(&any, kKey, BTGreaterEqualStrategyNumber, F_TEXT_GE, CStringGetTextDatum(""));
  // It has only those with problems.
  ForEachRow("saved_key_idx", any, snapshot, [&](HeapTuple row, TupleDesc columns) {
    bool is_null = false;
    const Datum value = heap_getattr(row, kLacks, columns, &is_null);
    const char* lacks = is_null ? "" : TextDatumGetCString(value);
    if (strchr(lacks, '\n') == nullptr) return;
    for (const char* key : keys) {
      if (strstr(lacks, psprintf("\n%s\n", key)) != nullptr)
        found = {RecordIn(row, columns).key, key};
    }
  });
  return found;
}

std::optional<std::uint64_t> NextLocalChange(const ObjectAddress& address,
                                             const std::optional<SavedRecord>& seen) {
  std::optional<std::uint64_t> next;
  bool has_copy = false;
  // A dead row's long values may be gone.
  ForEachRowWithHash(HashOfObject(address.objectId), SnapshotAny,
                     [&](HeapTuple row, TupleDesc columns) {
                       bool is_null = false;
                       const auto value = [&](Column column) {
                         return heap_getattr(row, column, columns, &is_null);
                       };
                       const std::uint64_t as_of = DatumGetUInt64(value(kAsOf));
                       if (DatumGetObjectId(value(kCatalog)) != address.classId ||
                           DatumGetObjectId(value(kObject)) != address.objectId ||
                           as_of <= (seen ? seen->as_of : 0) ||
                           (seen && DatumGetUInt64(value(kStamp)) == seen->stamp))
                         return;
                       has_copy |= DatumGetBool(value(kIsCopy));
                       next = std::min(next.value_or(as_of), as_of);
                     });
  return has_copy ? std::nullopt : next;
}

void LockSavedSchema(std::string_view token, LOCKMODE mode) {
  LockDatabaseObject(SavedRecordsTable(), static_cast<Oid>(Checksum(token)), 0, mode);
}

void AwaitLocalCommits(std::string_view token) {
  LockSavedSchema(token, ShareLock);
  UnlockDatabaseObject(SavedRecordsTable(), static_cast<Oid>(Checksum(token)), 0, ShareLock);
}

}  // namespace shellcube::postgres
