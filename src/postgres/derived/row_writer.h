// Sends one statement's rows to a derived table, a chunk at a time.
#pragma once

#include "postgres/nodes.h"

extern "C" {
#include <utils/tuplestore.h>
}

namespace shellcube::postgres {

// Gives `column` the engine's type for such values. False if it has none.
bool DescribeType(Oid type, std::int32_t modifier, Oid collation, pb::ColumnSchema& column);

// Gives `write` the session's user, and the start of the statement at that place in `text`.
void DescribeWrite(const char* text, int location, int length, pb::DerivedWrite& write);

// Lives in a memory context.
class RowWriter {
 public:
  explicit RowWriter(Oid relation);

  // Call it first. `executor` has no plan under COPY.
  void Open(const EState& executor);
  void Add(TupleTableSlot& row);

  // The rows are then a step of the transaction's. But from the first that the nodes can't hold,
  // they have only been kept, and it gives those. They last as long as the transaction.
  Tuplestorestate* Finish();

 private:
  struct Column {
    pb::ColumnSchema* schema = nullptr;
    int place = 0;  // In a row.
    std::vector<std::int64_t> values;
    std::string nulls;
    absl::flat_hash_map<std::string, std::int64_t> labels;
    pb::Labels listed;
  };

  Value Encode(Column& column, Datum value);
  bool TryAdd(TupleTableSlot& row);
  void Send();

  Oid relation_;
  pb::BackendRequest& finish_;
  std::vector<Column> columns_;  // In the order of schema::Columns.
  MemoryContext scratch_;
  std::uint32_t rows_ = 0;  // In this chunk.
  std::size_t bytes_ = 0;
  bool has_sent_ = false;
  Tuplestorestate* kept_ = nullptr;
};

}  // namespace shellcube::postgres
