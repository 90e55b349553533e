#include "postgres/supply/upload.h"

#include "postgres/session/coordinator.h"
#include "postgres/session/statement.h"
#include "postgres/supply/claim.h"
#include "postgres/supply/column_coder.h"
#include "query/relation/supplied_rows.h"

namespace shellcube::postgres {
namespace {

using query::relation::kMostChunkValues;
using query::relation::kNullEntity;

// A batch's values stay in the processor's cache until they are encoded.
constexpr std::size_t kBatchValues = 8192;
constexpr std::size_t kBatchBytes = 1 << 20;

// Lives in a memory context, by Own.
class Uploader : public DestReceiver {
 public:
  // `coded` has the positions of the columns that can't be direct.
  Uploader(const UploadOrder& order, const Claim& claim, const Bitmapset* coded)
      : DestReceiver(*None_Receiver), order_(order), claim_(claim), coded_(coded) {
    rStartup = [](DestReceiver* self, int /*operation*/, TupleDesc columns) {
      Entered([&] { static_cast<Uploader*>(self)->Start(*columns); });
    };
    receiveSlot = [](TupleTableSlot* slot, DestReceiver* self) {
      return Entered([&] { return static_cast<Uploader*>(self)->Add(*slot); });
    };
  }

  // Ends early if a column turns out not to be direct, and returns its position.
  std::optional<int> Run() {
    QueryDesc* run = CreateQueryDesc(order_.plan, order_.source, GetActiveSnapshot(), nullptr, this,
                                     nullptr, StatementEnvironment(), 0);
    // Without the hooks, it is part of the statement that is running, at that one's epoch.
    standard_ExecutorStart(run, 0);
    standard_ExecutorRun(run, ForwardScanDirection, 0);
    standard_ExecutorFinish(run);
    standard_ExecutorEnd(run);
    FreeQueryDesc(run);
    if (!indirect_) FlushBatch();
    return indirect_;
  }

  // What it returns is in `results`.
  Uploaded Finish(MemoryContext results) {
    SendChunk();
    google::protobuf::Arena* arena = InContext(results, NewArena);
    auto& request = NewMessage<pb::BackendRequest>(arena);
    pb::SupplyRequest::Finish& finish = *request.mutable_supply()->mutable_finish();
    auto& summary = NewMessage<pb::SupplySummary>(NewArena());
    summary.set_rows(rows_);
    summary.set_has_null_key(has_null_key_);
    for (ColumnCoder* coder : coders_) coder->Finish(*finish.add_columns(), *summary.add_columns());
    auto& bytes = *google::protobuf::Arena::Create<std::string>(arena);
    if (!summary.SerializeToString(&bytes)) {
      Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED, "a joined table's distinct values exceed 2 GiB",
            "Read fewer of its columns of text.");
    }
    if (bytes.size() < kMaxRequestBytes / 2) {  // Or else it is read again each time.
      *finish.mutable_key() = order_.key;
      finish.set_summary(bytes);
    }
    return {.name = claim_.Ask(request).name(), .summary = bytes};
  }

 private:
  void Start(TupleDescData& columns) {
    key_type_ = getBaseType(TupleDescAttr(&columns, 0)->atttypid);
    if (ComparisonFamily(key_type_) != INT8OID) {
      Raise(ERRCODE_INTERNAL_ERROR, "the key of supplied rows is not an integer");
    }
    for (int position = 1; position < columns.natts; ++position) {
      const FormData_pg_attribute& column = *TupleDescAttr(&columns, position);
      // Only numerics can change their form from batch to batch.
      const bool may_be_direct =
          !bms_is_member(position, coded_) &&
          (order_.may_run_twice || getBaseType(column.atttypid) != NUMERICOID);
      coders_.push_back(InContext(memory_, [&] {
        return Own<ColumnCoder>(column.atttypid, column.attcollation, may_be_direct);
      }));
    }
    chunk_.columns.resize(coders_.size());
  }

  bool Add(TupleTableSlot& slot) {
    slot_getallattrs(&slot);
    MemoryContext outer = MemoryContextSwitchTo(batch_memory_);
    has_null_key_ |= slot.tts_isnull[0];
    chunk_.entities.push_back(slot.tts_isnull[0] ? kNullEntity : EntityOf(slot.tts_values[0]));
    for (std::size_t position = 1; ColumnCoder* coder : coders_) {
      batch_bytes_ +=
          coder->Add(slot.tts_isnull[position] ? SqlValue() : slot.tts_values[position]);
      ++position;
    }
    MemoryContextSwitchTo(outer);
    ++rows_;
    const std::size_t width = coders_.size() + 1;
    batch_values_ += width;
    const bool is_full = (chunk_.size() + 1) * width > kMostChunkValues;
    if (is_full || batch_values_ >= kBatchValues || batch_bytes_ >= kBatchBytes) FlushBatch();
    if (is_full && !indirect_) SendChunk();
    return !indirect_;
  }

  [[nodiscard]] std::int64_t EntityOf(Datum key) const {
    std::int64_t entity = DatumGetInt64(key);
    if (key_type_ == INT2OID) entity = DatumGetInt16(key);
    if (key_type_ == INT4OID) entity = DatumGetInt32(key);
    if (entity == kNullEntity) {
      Raise(ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE,
            psprintf("a joined table has the id " INT64_FORMAT ", which stands for NULL", entity),
            "Give that participant another id.");
    }
    return entity;
  }

  void FlushBatch() {
    MemoryContext outer = MemoryContextSwitchTo(batch_memory_);
    for (std::size_t i = 0; i < coders_.size() && !indirect_; ++i) {
      if (!coders_[i]->Flush(chunk_.columns[i])) indirect_ = static_cast<int>(i + 1);
    }
    MemoryContextSwitchTo(outer);
    MemoryContextReset(batch_memory_);
    batch_values_ = batch_bytes_ = 0;
  }

  void SendChunk() {
    if (chunk_.size() == 0) return;
    auto& request = NewMessage<pb::BackendRequest>(InContext(batch_memory_, NewArena));
    request.mutable_supply()->set_chunk(Pack(chunk_));
    claim_.Ask(request);
    MemoryContextReset(batch_memory_);
    chunk_.entities.clear();
    for (Column& column : chunk_.columns) column.resize(0);
  }

  const UploadOrder& order_;
  const Claim& claim_;
  const Bitmapset* coded_;
  MemoryContext memory_ = CurrentMemoryContext;
  MemoryContext batch_memory_ =
      AllocSetContextCreateInternal(memory_, "shellcube batch", ALLOCSET_DEFAULT_SIZES);
  Oid key_type_ = InvalidOid;
  std::vector<ColumnCoder*> coders_;
  query::relation::SuppliedRows chunk_;  // Its columns lack the batch.
  std::size_t batch_values_ = 0;
  std::size_t batch_bytes_ = 0;
  std::uint64_t rows_ = 0;
  bool has_null_key_ = false;
  std::optional<int> indirect_;
};

}  // namespace

Uploaded Upload(const UploadOrder& order) {
  MemoryContext results = CurrentMemoryContext;
  MemoryContext scratch =
      AllocSetContextCreate(results, "shellcube upload", ALLOCSET_DEFAULT_SIZES);
  for (Bitmapset* coded = nullptr;; MemoryContextReset(scratch)) {
    const Claim& claim = *Own<Claim>(order.version);
    auto* uploader = InContext(scratch, [&] { return Own<Uploader>(order, claim, coded); });
    if (const std::optional<int> indirect = InContext(scratch, [&] { return uploader->Run(); })) {
      coded = bms_add_member(coded, *indirect);
      continue;
    }
    const Uploaded uploaded = InContext(scratch, [&] { return uploader->Finish(results); });
    MemoryContextDelete(scratch);
    return uploaded;
  }
}

}  // namespace shellcube::postgres
