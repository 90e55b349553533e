// Runs a request and gives its rows. Both kinds of plan node wrap it.
#pragma once

#include "postgres/compile/answers.h"
#include "postgres/session/traffic.h"

namespace shellcube::postgres {

// Lives in the executor's memory.
class Scan {
 public:
  // With `by_attribute`, each key goes to its Var's place in the slot, and the rest are NULL.
  Scan(ScanState& node, const List* packed, List* arguments, bool by_attribute, int flags);

  // The request is sent for the first row, when InitPlans can run. An empty slot is the end.
  TupleTableSlot* Next();
  struct Table {
    std::span<const Reader* const> readers;
    Row row;  // The first.
  };
  // The same rows, a table at a time. Each lasts until the next call, and may be empty.
  std::optional<Table> NextTable();
  // Whether tables are fetched as they are read.
  bool ComesInPieces();
  // All the tables, without moving on. Requires: they don't come in pieces.
  Vector<Table> Tables();
  // Other sessions will give other parts of its rows. Requires: it hasn't been run.
  void ExpectTwins() { has_twins_ = true; }
  // Gives only one of so many parts of the rows. Requires: none has been read.
  void KeepPart(int part, int parts);
  // How many rows all the parts have, or 0 if that isn't known.
  std::int64_t TotalRows();
  // Which of a table's readers gives that attribute of the slot, if any.
  [[nodiscard]] std::optional<std::size_t> ReaderOf(AttrNumber attribute) const;
  void Rewind();
  void Explain(ExplainState& state, List* ancestors, bool shows_arguments) const;

  struct Estimate {
    double rows = 0;
    bool is_partial = false;  // It ignores what needs an outer row or a costly subquery.
  };
  // About how many rows would come. It asks some of the nodes, and may run small subqueries.
  [[nodiscard]] std::optional<Estimate> EstimateRows(const Snapshot& snapshot) const;
  std::optional<Estimate> estimate;  // For Explain to show.

 private:
  const Answers& Fetched();
  void Compile(CompileOptions options);
  void Count(const pb::RunReply& report) const;
  void TellOfLimits(std::uint64_t rows, const Traffic& traffic);
  [[nodiscard]] Request Bound(absl::FunctionRef<bool(const Request&)> has_rows) const;
  const query::AnswerTable& FetchPiece();
  [[nodiscard]] const pb::RunReply* Prediction() const;
  [[nodiscard]] Row FirstRow(const Batch& batch, std::size_t set, const query::AnswerTable& table,
                             Vector<int>& key_columns) const;

  ScanState& node_;
  Request request_;
  List* arguments_;
  List* argument_states_;
  Vector<int> slot_positions_;
  TupleDesc whole_row_ = nullptr;  // Set if the slot ends with a record of its other columns.
  MemoryContext answer_memory_;
  MemoryContext piece_memory_ = nullptr;  // Made for the first piece.

  const Request* bound_ = nullptr;
  const Answers* answers_ = nullptr;
  std::optional<Pieces> pieces_;    // What is left of the present batch's.
  std::size_t rows_in_pieces_ = 0;  // Of that batch, so far.
  bool has_twins_ = false;
  int part_ = 0;
  int parts_ = 1;
  std::size_t batch_ = 0;
  std::size_t next_table_ = 0;
  Vector<int> key_columns_;
  Table table_;  // Its row is the next.
  bool has_told_of_limits_ = false;

  // For EXPLAIN ANALYZE, over every loop. Null otherwise.
  struct Totals {
    pb::RunReply sum;
    std::int64_t requests = 0;
    std::uint64_t evaluated_inputs = 0;
    Traffic traffic;
    std::uint64_t rows = 0;       // That it has given.
    std::uint64_t most_rows = 0;  // In one run.
    std::uint64_t epoch = 0;
    std::chrono::steady_clock::duration elapsed{};
  };
  Totals* totals_ = nullptr;
};

}  // namespace shellcube::postgres
