#include "postgres/execute/held_rows.h"

#include <absl/hash/hash.h>

#include "postgres/nodes.h"

namespace shellcube::postgres {
namespace {

constexpr std::size_t kMostHeldBytes = 256 << 10;
// A second plan may fetch no more facts than this, so a long extract needn't hash all its rows.
constexpr uint64 kMostDigested = 1'000'000;

DestReceiver Receiving(bool (*receive)(TupleTableSlot*, DestReceiver*), CommandDest kind) {
  return {.receiveSlot = receive,
          .rStartup = [](DestReceiver*, int, TupleDesc) {},
          .rShutdown = [](DestReceiver*) {},
          .mydest = kind};
}

struct Skipper {
  DestReceiver methods = Receiving(Receive, DestNone);
  RowDigest rows;

  static bool Receive(TupleTableSlot* row, DestReceiver* self) {
    reinterpret_cast<Skipper*>(self)->rows.Add(*row);
    return true;
  }
};

}  // namespace

void RowDigest::Add(TupleTableSlot& row) {
  slot_getallattrs(&row);
  std::size_t hash = 0;
  for (int i = 0; i < row.tts_tupleDescriptor->natts; ++i) {
    const CompactAttribute& column = *TupleDescCompactAttr(row.tts_tupleDescriptor, i);
    if (row.tts_isnull[i]) continue;
    const Datum value = row.tts_values[i];
    hash = absl::HashOf(hash, i,
                        column.attbyval ? value : datum_image_hash(value, false, column.attlen));
  }
  sum += hash;
  chain = absl::HashOf(chain, hash);
  ++count;
}

HeldRows::HeldRows(const QueryDesc& query, SentRows& sent, const ResourceOwner& owner)
    : methods_(Receiving(Receive, query.dest->mydest)),
      receiver_(query.dest),
      sent_(&sent),
      owner_(&owner),
      has_rows_(query.operation == CMD_SELECT || query.plannedstmt->hasReturning),
      slot_(MakeTupleTableSlot(query.tupDesc, &TTSOpsMinimalTuple)),
      sent_before_(sent.position) {
  if (has_rows_) receiver_->rStartup(receiver_, query.operation, query.tupDesc);
}

HeldRows* HeldRows::Of(DestReceiver* receiver) {
  return receiver->receiveSlot == Receive ? reinterpret_cast<HeldRows*>(receiver) : nullptr;
}

bool HeldRows::Receive(TupleTableSlot* row, DestReceiver* self) {
  HeldRows& rows = *reinterpret_cast<HeldRows*>(self);
  if (rows.sent_->is_final || rows.held_bytes_ >= kMostHeldBytes) return rows.Forward(row);
  rows.held_bytes_ += InContext(rows.memory_, [&] {
    MinimalTuple copy = ExecCopySlotMinimalTuple(row);
    rows.held_ = lappend(rows.held_, copy);
    return copy->t_len;
  });
  return rows.held_bytes_ < kMostHeldBytes || rows.Release();
}

bool HeldRows::Forward(TupleTableSlot* row) {
  // The receiver's own error may leave half a row behind, and so is final.
  const bool is_final = std::exchange(sent_->is_final, true) || !sent_->may_repeat ||
                        sent_->rows.count == kMostDigested;
  if (!is_final && sent_->position++ == sent_->rows.count) sent_->rows.Add(*row);
  ResourceOwner attempt = std::exchange(CurrentResourceOwner, *owner_);
  const bool wants_more =
      InContext(memory_, [&] { return receiver_->receiveSlot(row, receiver_); });
  CurrentResourceOwner = attempt;
  // A materialized view is refreshed with frozen rows, of which some may outlast the attempt.
  sent_->is_final = is_final || receiver_->mydest == DestTransientRel;
  return wants_more;
}

bool HeldRows::Release() {
  return std::ranges::all_of(
      Each<MinimalTupleData>(std::exchange(held_, NIL)),
      [&](MinimalTuple row) { return Forward(ExecStoreMinimalTuple(row, slot_, false)); });
}

void HeldRows::Discard() {
  held_ = NIL;
  held_bytes_ = 0;
  // Those of a new table were undone with the attempt.
  if (receiver_->mydest == DestIntoRel) *sent_ = {.may_repeat = sent_->may_repeat};
}

bool HeldRows::Resume(QueryDesc& query, uint64 count) {
  Skipper& skipper = *New<Skipper>();
  query.dest = &skipper.methods;
  standard_ExecutorRun(&query, ForwardScanDirection, sent_->rows.count);
  const bool can_scroll = (query.estate->es_top_eflags & EXEC_FLAG_REWIND) != 0;
  const auto hash = can_scroll ? &RowDigest::chain : &RowDigest::sum;
  if (skipper.rows.count != sent_->rows.count || skipper.rows.*hash != sent_->rows.*hash)
    return false;
  if (sent_->position < sent_->rows.count) {
    ExecutorRewind(&query);
    if (sent_->position > 0) standard_ExecutorRun(&query, ForwardScanDirection, sent_->position);
  }
  query.dest = &methods_;
  const uint64 given = sent_->position - sent_before_;
  query.estate->es_processed = 0;
  if (count == 0 || count > given)
    standard_ExecutorRun(&query, ForwardScanDirection, count == 0 ? 0 : count - given);
  query.estate->es_processed += given;
  return true;
}

void HeldRows::Finish() {
  Release();
  if (has_rows_) receiver_->rShutdown(receiver_);
}

}  // namespace shellcube::postgres
