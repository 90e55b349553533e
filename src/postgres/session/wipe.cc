#include "postgres/session/wipe.h"

#include "postgres/session/earlier_tables.h"
#include "postgres/session/saved_records.h"
#include "postgres/session/shared_tables.h"

extern "C" {
#include <access/genam.h>
#include <access/heapam.h>
#include <access/xloginsert.h>
#include <catalog/pg_statistic.h>
#include <catalog/pg_statistic_ext_data.h>
#include <commands/defrem.h>
#include <storage/bufmgr.h>
#include <storage/procarray.h>
}

namespace shellcube::postgres {
namespace {

// Is told of each deleted row that has to stay for now, while its page is locked.
using Spared = absl::FunctionRef<void(const HeapTupleData&)>;

// PostgreSQL leaves a dropped column's values in each row until that is written again.
void WipeDroppedColumns(TupleDesc columns, HeapTupleHeader row) {
  char* values = reinterpret_cast<char*>(row) + row->t_hoff;
  std::size_t at = 0;
  for (int number = 0; number < std::min<int>(HeapTupleHeaderGetNatts(row), columns->natts);
       ++number) {
    if ((row->t_infomask & HEAP_HASNULL) != 0 && att_isnull(number, row->t_bits)) continue;
    const CompactAttribute& column = *TupleDescCompactAttr(columns, number);
    at = att_pointer_alignby(at, column.attalignby, column.attlen, values + at);
    char* value = values + at;
    at = att_addlength_pointer(at, column.attlen, value);
    if (!column.attisdropped) continue;
    // Deleting the row reads a long value's pointer, and anything needs the lengths.
    if (column.attlen < 0 && (VARATT_IS_EXTERNAL(value) || VARATT_IS_COMPRESSED(value))) continue;
    std::fill(column.attlen < 0 ? VARDATA_ANY(value) : value, values + at, 0);
  }
}

// Keeps only the page's directory, the rows that somebody may read, and the other rows' headers.
void WipePage(Relation relation, Buffer buffer, TransactionId oldest, Spared spared) {
  char* page = BufferGetPage(buffer);
  if (PageIsNew(page)) return;
  alignas(MAXIMUM_ALIGNOF) std::array<char, BLCKSZ> kept{};
  for (OffsetNumber number = FirstOffsetNumber; number <= PageGetMaxOffsetNumber(page); ++number) {
    ItemId item = PageGetItemId(page, number);
    if (!ItemIdIsNormal(item)) continue;
    HeapTupleData row{.t_len = ItemIdGetLength(item),
                      .t_tableOid = RelationGetRelid(relation),
                      .t_data = reinterpret_cast<HeapTupleHeader>(PageGetItem(page, item))};
    ItemPointerSet(&row.t_self, BufferGetBlockNumber(buffer), number);
    const HTSV_Result state = HeapTupleSatisfiesVacuum(&row, oldest, buffer);
    if (state == HEAPTUPLE_RECENTLY_DEAD) spared(row);
    std::memcpy(&kept[ItemIdGetOffset(item)], row.t_data,
                state == HEAPTUPLE_DEAD ? row.t_data->t_hoff : row.t_len);
    if (state != HEAPTUPLE_DEAD) {
      WipeDroppedColumns(RelationGetDescr(relation),
                         reinterpret_cast<HeapTupleHeader>(&kept[ItemIdGetOffset(item)]));
    }
  }
  const std::size_t start = reinterpret_cast<PageHeader>(page)->pd_lower;
  if (std::memcmp(page + start, &kept[start], BLCKSZ - start) == 0) return;
  START_CRIT_SECTION();
  for (std::size_t at = start; at < BLCKSZ; ++at) {
    if (page[at] != kept[at]) page[at] = 0;  // Others may be reading the rest with only a pin.
  }
  MarkBufferDirty(buffer);
  if (RelationNeedsWAL(relation)) log_newpage_buffer(buffer, /*page_std=*/true);
  END_CRIT_SECTION();
}

// With its long values, which are deleted together with their rows.
void WipeTable(Oid table, TransactionId oldest, Spared spared) {
  Relation relation = try_table_open(table, AccessShareLock);
  if (relation == nullptr) return;
  const BlockNumber pages = RelationGetNumberOfBlocks(relation);
  for (BlockNumber page = 0; page < pages; ++page) {
    CHECK_FOR_INTERRUPTS();
    const Buffer buffer = ReadBuffer(relation, page);
    LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE);
    WipePage(relation, buffer, oldest, spared);
    UnlockReleaseBuffer(buffer);
  }
  if (OidIsValid(relation->rd_rel->reltoastrelid))
    WipeTable(relation->rd_rel->reltoastrelid, oldest, [](const HeapTupleData&) {});
  table_close(relation, AccessShareLock);
}

bool HoldsSavedIds(Oid table) {
  if (table < FirstNormalObjectId) return false;
  const auto record = FindSavedRecord({.classId = RelationRelationId, .objectId = table});
  if (!record || record->has_ids) return record.has_value();
  if (!RELKIND_HAS_TABLE_AM(get_rel_relkind(table))) return false;
  for (AttrNumber column = 1; AttributeOf(table, column).attnum == column; ++column) {
    if (AttributeOf(table, column).attisdropped) return true;  // It may have had them.
  }
  return false;
}

Vector<Oid> SharedTables() {
  Vector<Oid> tables;
  Relation classes = table_open(RelationRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(classes, InvalidOid, false, nullptr, 0, nullptr);
  while (HeapTuple row = systable_getnext(scan)) {
    const auto& form = *reinterpret_cast<Form_pg_class>(GETSTRUCT(row));
    if ((form.relkind == RELKIND_RELATION && IsShared(form.oid)) || HoldsSavedIds(form.oid))
      tables.push_back(form.oid);
  }
  systable_endscan(scan);
  table_close(classes, AccessShareLock);
  return tables;
}

}  // namespace

TransactionId WipeDeleted(TransactionId up_to) {
  const TransactionId oldest = GetOldestNonRemovableTransactionId(nullptr);
  TransactionId last = InvalidTransactionId;
  const auto await = [&](TransactionId deletion) {
    if (TransactionIdIsValid(up_to) && TransactionIdFollows(deletion, up_to)) return;
    if (TransactionIdFollows(deletion, last)) last = deletion;
  };
  for (const Oid table : SharedTables()) {
    WipeTable(table, oldest,
              [&](const HeapTupleData& row) { await(HeapTupleHeaderGetUpdateXid(row.t_data)); });
  }
  Vector<std::pair<Oid, TransactionId>> statistics;
  WipeTable(StatisticRelationId, oldest, [&](const HeapTupleData& row) {
    statistics.emplace_back(reinterpret_cast<Form_pg_statistic>(GETSTRUCT(&row))->starelid,
                            HeapTupleHeaderGetUpdateXid(row.t_data));
  });
  Vector<std::pair<Oid, TransactionId>> extended;
  WipeTable(StatisticExtDataRelationId, oldest, [&](const HeapTupleData& row) {
    extended.emplace_back(reinterpret_cast<Form_pg_statistic_ext_data>(GETSTRUCT(&row))->stxoid,
                          HeapTupleHeaderGetUpdateXid(row.t_data));
  });
  for (const auto& [object, deletion] : extended)
    statistics.emplace_back(StatisticsGetRelation(object, /*missing_ok=*/true), deletion);
  for (const auto& [table, deletion] : statistics) {
    // One that has been dropped may have been shared.
    if (IsShared(table) || HoldsSavedIds(table) || get_rel_relkind(table) == '\0') await(deletion);
  }
  return last;
}

}  // namespace shellcube::postgres
