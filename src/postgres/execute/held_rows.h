// Stands between a statement and its receiver, so that a second plan can take the first one's
// place. Rows are held back at first. Once some have gone, the second plan must begin with the
// same.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

struct RowDigest {
  uint64 count = 0;
  std::size_t sum = 0;    // Of the rows' hashes, whatever their order.
  std::size_t chain = 0;  // Of the same, in their order.

  void Add(TupleTableSlot& row);
};

// What a statement has sent, over all its fetches.
struct SentRows {
  RowDigest rows;
  uint64 position = 0;      // Less than their count, once a cursor has gone back.
  bool may_repeat = false;  // Whether making them again would have no effects.
  bool is_final = false;    // No other plan can go on from them.
};

// For one fetch. It starts the query's receiver, which gets the current memory context.
class HeldRows {
 public:
  // `owner` is for the receiver's resources, and must outlast each attempt.
  HeldRows(const QueryDesc& query, SentRows& sent, const ResourceOwner& owner);
  // Null unless the receiver is one of these.
  static HeldRows* Of(DestReceiver* receiver);

  [[nodiscard]] DestReceiver* receiver() { return &methods_; }
  [[nodiscard]] SentRows& sent() const { return *sent_; }

  // Forgets the rows of an attempt that has been undone, as far as it can.
  void Discard();
  // Runs a new executor past the rows that have gone, and on to `count` rows of this fetch, or with
  // 0 to the end. False if it begins with other rows, or can scroll and has them in another order.
  // Requires: some have gone.
  [[nodiscard]] bool Resume(QueryDesc& query, uint64 count);
  // Sends what is held, and shuts the receiver down.
  void Finish();

 private:
  static bool Receive(TupleTableSlot* row, DestReceiver* self);
  bool Forward(TupleTableSlot* row);
  bool Release();

  DestReceiver methods_;
  DestReceiver* receiver_;
  SentRows* sent_;
  const ResourceOwner* owner_;
  bool has_rows_;
  TupleTableSlot* slot_;
  uint64 sent_before_;
  MemoryContext memory_ = CurrentMemoryContext;
  List* held_ = NIL;  // Of MinimalTuples.
  std::size_t held_bytes_ = 0;
};

}  // namespace shellcube::postgres
