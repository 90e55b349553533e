// Merges the rows that wait to be sent, as an Exchange's `totals` allow.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "proto/relation.pb.h"
#include "query/relation/rows.h"

namespace shellcube::query::relation {

// Thread-safety: one thread at a time.
class Combiner {
 public:
  using Total = pb::Step::Exchange::Total;

  // One for each column.
  explicit Combiner(std::vector<Total> totals) : totals_(std::move(totals)) {}

  // Merges the rows that have been appended since the last call into the earlier ones, and closes
  // the gaps. Two rows stay apart if a sum would overflow.
  void Combine(std::span<Field> columns);
  // For when the columns have been emptied.
  void Clear();

 private:
  void MakeRoom(std::size_t rows);

  std::vector<Total> totals_;
  std::size_t kept_ = 0;
  WorkVector<std::uint64_t> table_;  // Each is 0, or a hash above one more than its row.
};

}  // namespace shellcube::query::relation
