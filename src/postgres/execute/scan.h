// Runs a request and gives its rows. Both kinds of plan node wrap it.
#pragma once

#include "postgres/compile/answers.h"

namespace shellcube::postgres {

// Lives in the executor's memory.
class Scan {
 public:
  // With `by_attribute`, each key goes to its Var's place in the slot, and the rest are NULL.
  Scan(ScanState& node, const List* packed, List* arguments, bool by_attribute, int flags);

  // The request is sent for the first row, when InitPlans can run. An empty slot is the end.
  TupleTableSlot* Next();
  // The same rows, a table at a time, without moving on.
  struct Table {
    std::span<const Reader* const> readers;
    Row row;  // The first.
  };
  Vector<Table> Tables();
  // Whether a reader gives that attribute of a custom scan's slot.
  [[nodiscard]] bool IsColumn(AttrNumber attribute) const {
    return attribute > 0 && std::cmp_less_equal(attribute, slot_positions_.size());
  }
  // Whether there are rows that Tables lacks, since they are fetched as they are read.
  [[nodiscard]] bool HasLaterPieces() const;
  void Rewind();
  void Explain(ExplainState& state, List* ancestors, bool shows_arguments) const;

 private:
  void Fetch();
  [[nodiscard]] Request Bound(absl::FunctionRef<bool(const Request&)> has_rows) const;
  bool NextTable();
  const query::AnswerTable& FetchPiece(pb::Cuboid& piece);
  [[nodiscard]] const pb::RunReply* Prediction() const;
  [[nodiscard]] Row FirstRow(const Batch& batch, std::size_t table,
                             std::span<int> key_columns) const;

  ScanState& node_;
  Request request_;
  List* arguments_;
  List* argument_states_;
  Vector<int> slot_positions_;
  TupleDesc whole_row_ = nullptr;  // Set if the slot ends with a record of its other columns.
  MemoryContext answer_memory_;
  MemoryContext piece_memory_ = nullptr;  // Made for the first piece.

  const Answers* answers_ = nullptr;
  std::size_t batch_ = 0;
  std::size_t next_table_ = 0;
  Vector<int> key_columns_;
  Row row_;

  // For EXPLAIN ANALYZE, over every loop. Null otherwise.
  struct Totals {
    pb::RunReply sum;
    std::int64_t requests = 0;
    std::uint64_t epoch = 0;
    std::chrono::steady_clock::duration elapsed{};
  };
  Totals* totals_ = nullptr;
};

}  // namespace shellcube::postgres
