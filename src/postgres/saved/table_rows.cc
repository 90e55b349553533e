#include "postgres/saved/table_rows.h"

#include "postgres/saved/own_sql.h"
#include "postgres/session/coordinator.h"

extern "C" {
#include <access/heapam.h>
#include <access/tableam.h>
#include <commands/matview.h>
#include <storage/bufmgr.h>
}

namespace shellcube::postgres {
namespace {

// A withdrawal rewrites whole parts. With a long row, one is still less than a request may be.
constexpr std::size_t kPartBytes = 2 << 20;
constexpr std::size_t kMostRowBytes = kMaxRequestBytes - 4 * kPartBytes;

void ForEachRow(Relation table, ::Snapshot snapshot,
                absl::FunctionRef<void(TupleTableSlot*)> visit) {
  TupleTableSlot* row = table_slot_create(table, nullptr);
  // A scan that joined another's would begin in the middle.
  TableScanDesc scan = table_beginscan_strat(table, snapshot, 0, nullptr, true, false);
  while (table_scan_getnextslot(scan, ForwardScanDirection, row)) visit(row);
  table_endscan(scan);
  ExecDropSingleTupleTableSlot(row);
}

void ForEachVisibleRow(Relation table, absl::FunctionRef<void(TupleTableSlot*)> visit) {
  ::Snapshot snapshot = RegisterSnapshot(GetLatestSnapshot());
  ForEachRow(table, snapshot, visit);
  UnregisterSnapshot(snapshot);
}

bool IsDeletedByUs(const BufferHeapTupleTableSlot& row) {
  HeapTupleHeader header = row.base.tuple->t_data;
  // Nobody else writes to the header of a row that this transaction has deleted.
  if (HeapTupleHeaderGetRawXmax(header) == InvalidTransactionId) return false;
  LockBuffer(row.buffer, BUFFER_LOCK_SHARE);
  const bool is_deleted = (header->t_infomask & HEAP_XMAX_INVALID) == 0 &&
                          !HEAP_XMAX_IS_LOCKED_ONLY(header->t_infomask) &&
                          TransactionIdIsCurrentTransactionId(HeapTupleHeaderGetUpdateXid(header));
  LockBuffer(row.buffer, BUFFER_LOCK_UNLOCK);
  return is_deleted;
}

// Converts rows to text, or back.
class Codec {
 public:
  Codec(Relation table, bool reads_text)
      : scratch_(AllocSetContextCreate(CurrentMemoryContext, "shellcube saved row",
                                       ALLOCSET_DEFAULT_SIZES)) {
    for (int at = 0; at < RelationGetNumberOfAttributes(table); ++at) {
      const FormData_pg_attribute& attribute = *TupleDescAttr(RelationGetDescr(table), at);
      if (attribute.attisdropped) continue;
      Column& column = *columns_.emplace_back(New<Column>(at, attribute.atttypmod));
      Oid function = InvalidOid;
      bool is_varlena = false;
      // A value that passed its domain's checks once may not pass them now.
      reads_text ? getTypeInputInfo(getBaseTypeAndTypmod(attribute.atttypid, &column.modifier),
                                    &function, &column.parameter)
                 : getTypeOutputInfo(attribute.atttypid, &function, &is_varlena);
      // It is stored as text, of which it would leave out the declaration and a line's end.
      if (function == F_XML_OUT) function = F_TEXTOUT;
      fmgr_info(function, &column.function);
    }
  }

  // Gives about how many bytes it takes.
  std::size_t Write(TupleTableSlot* slot, pb::SharedRows::Row& row) const {
    MemoryContextReset(scratch_);
    slot_getallattrs(slot);
    return InContext(scratch_, [&] {
      std::size_t bytes = 2;
      for (Column* column : columns_) {
        const bool is_null = slot->tts_isnull[column->at];
        if (is_null) row.add_null_at(row.values_size());
        const std::string_view text =
            is_null ? "" : OutputFunctionCall(&column->function, slot->tts_values[column->at]);
        bytes += text.size() + 4;
        if (bytes > kMostRowBytes) {
          Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED,
                psprintf("a row of %s takes over %zu MiB as text, which is too much to save",
                         get_rel_name(slot->tts_tableOid), kMostRowBytes >> 20),
                "Split its longest values, or use a temporary table.");
        }
        row.add_values(text);
      }
      return bytes;
    });
  }

  // The values last until the next call.
  void Read(const pb::SharedRows::Row& row, TupleTableSlot* slot) const {
    ExecClearTuple(slot);
    MemoryContextReset(scratch_);
    if (std::cmp_not_equal(row.values_size(), columns_.size()))
      Raise(ERRCODE_DATA_CORRUPTED, "a saved row has other columns than its table");
    std::fill_n(slot->tts_isnull, slot->tts_tupleDescriptor->natts, true);
    InContext(scratch_, [&] {
      for (const auto [place, column] : std::views::enumerate(columns_)) {
        if (std::ranges::contains(row.null_at(), static_cast<std::uint32_t>(place))) continue;
        slot->tts_values[column->at] =
            InputFunctionCall(&column->function, CString(row.values(static_cast<int>(place))),
                              column->parameter, column->modifier);
        slot->tts_isnull[column->at] = false;
      }
      return ExecStoreVirtualTuple(slot);
    });
  }

 private:
  struct Column {
    int at = 0;
    std::int32_t modifier = 0;
    Oid parameter = InvalidOid;
    FmgrInfo function{};
  };

  MemoryContext scratch_;
  Vector<Column*> columns_;
};

void AddRows(Relation table, const pb::SharedRows& rows, int options = 0) {
  const Codec codec(table, /*reads_text=*/true);
  EState* state = CreateExecutorState();
  ResultRelInfo* target = makeNode(ResultRelInfo);
  InitResultRelInfo(target, table, 0, nullptr, 0);
  ExecOpenIndices(target, /*speculative=*/false);
  TupleTableSlot* slot = MakeSingleTupleTableSlot(RelationGetDescr(table), &TTSOpsVirtual);
  BulkInsertState bulk = GetBulkInsertState();
  const CommandId command = GetCurrentCommandId(/*used=*/true);
  for (const pb::SharedRows::Row& row : rows.rows()) {
    CHECK_FOR_INTERRUPTS();
    codec.Read(row, slot);
    table_tuple_insert(table, slot, command, options, bulk);
    if (target->ri_NumIndices > 0)
      list_free(ExecInsertIndexTuples(target, slot, state, false, false, nullptr, NIL, false));
    ResetPerTupleExprContext(state);
  }
  FreeBulkInsertState(bulk);
  ExecDropSingleTupleTableSlot(slot);
  ExecCloseIndices(target);
  FreeExecutorState(state);
}

void RemoveRows(Relation table, const pb::SharedRows& rows) {
  auto& wanted = *Own<absl::flat_hash_map<std::string, std::uint64_t>>();
  for (const pb::SharedRows::Row& row : rows.rows()) ++wanted[row.SerializeAsString()];
  const Codec codec(table, /*reads_text=*/false);
  auto& row = *Own<pb::SharedRows::Row>();
  ForEachVisibleRow(table, [&](TupleTableSlot* slot) {
    if (wanted.empty()) return;
    row.Clear();
    codec.Write(slot, row);
    const auto found = wanted.find(row.SerializeAsString());
    if (found == wanted.end()) return;
    if (--found->second == 0) wanted.erase(found);
    simple_heap_delete(table, &slot->tts_tid);
  });
  if (!wanted.empty()) Raise(ERRCODE_DATA_CORRUPTED, "a row that is to be removed isn't there");
}

}  // namespace

void ForEachOwnChange(Relation table, absl::FunctionRef<void(TupleTableSlot*, bool)> visit) {
  ForEachRow(table, SnapshotAny, [&](TupleTableSlot* slot) {
    const auto& row = *reinterpret_cast<BufferHeapTupleTableSlot*>(slot);
    const bool is_removal = IsDeletedByUs(row);
    if (TransactionIdIsCurrentTransactionId(HeapTupleHeaderGetXmin(row.base.tuple->t_data)) !=
        is_removal)
      visit(slot, is_removal);
  });
}

void ReadRows(Oid table, bool is_whole, absl::FunctionRef<void(pb::SharedRows&, bool)> send) {
  Relation relation = table_open(table, AccessShareLock);
  const Codec codec(relation, /*reads_text=*/false);
  auto& part = *Own<pb::SharedRows>();
  std::size_t bytes = 0;
  const auto flush = [&](bool is_removal) {
    if (!part.rows().empty()) send(part, is_removal);
    part.Clear();
    bytes = 0;
  };
  const auto add = [&](TupleTableSlot* row, bool is_removal) {
    bytes += codec.Write(row, *part.add_rows());
    if (bytes > kPartBytes) flush(is_removal);
  };
  if (is_whole) {
    ForEachVisibleRow(relation, [&](TupleTableSlot* row) { add(row, false); });
  } else {
    ForEachOwnChange(relation, [&](TupleTableSlot* row, bool is_removal) {
      if (is_removal) add(row, true);
    });
    flush(true);
    ForEachOwnChange(relation, [&](TupleTableSlot* row, bool is_removal) {
      if (!is_removal) add(row, false);
    });
  }
  flush(false);
  part = {};
  table_close(relation, NoLock);
}

void ClearRows(Oid table) {
  Relation relation = table_open(table, RowExclusiveLock);
  if (!RelationIsPopulated(relation)) SetMatViewPopulatedState(relation, true);
  ForEachVisibleRow(relation,
                    [&](TupleTableSlot* row) { simple_heap_delete(relation, &row->tts_tid); });
  table_close(relation, NoLock);
}

void ChangeRows(Oid table, const pb::SharedRows& rows, bool is_removal) {
  Relation relation = table_open(table, RowExclusiveLock);
  // Indexes, and domains within other types, run their owner's code.
  AsOwner(relation->rd_rel->relowner,
          [&] { is_removal ? RemoveRows(relation, rows) : AddRows(relation, rows); });
  table_close(relation, NoLock);
}

void CopyRows(Oid from, Oid to) {
  ClearRows(to);
  Relation relation = table_open(to, RowExclusiveLock);
  AsOwner(relation->rd_rel->relowner, [&] {
    ReadRows(from, /*is_whole=*/true, [&](pb::SharedRows& rows, bool /*is_removal*/) {
      AddRows(relation, rows, TABLE_INSERT_FROZEN);
    });
  });
  table_close(relation, NoLock);
}

}  // namespace shellcube::postgres
