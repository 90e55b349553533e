// Numbers the combinations of several keys from 0, in the order that they are first seen.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/work_vector.h"
#include "query/scan/group/key_table.h"
#include "query/scan/group/mixed_radix.h"

namespace shellcube::query::scan {

// The keys' numbers are the digits of one code. It has a cell for every possible code while those
// are few, and its rows repay clearing them. Otherwise it hashes.
class TupleNumbering {
 public:
  // Requires: there are at least two.
  explicit TupleNumbering(std::size_t keys) : columns_(keys), radices_(keys) {}

  // Requires: no key's count is less than last time, and `out` came from Take.
  void NumberAll(std::span<const Digits> keys, std::size_t rows, std::uint32_t* out);

  // The same in two steps, for a caller that can join the digits itself. The first gives the
  // radices of a cell, or none if rows must be hashed. It needs only the keys' counts.
  std::span<const std::uint64_t> RadicesOfCells(std::span<const Digits> keys);
  void NumberCells(std::span<std::uint32_t> cells);

  // Numbers every combination in order, so that until a key has more, a row's cell is its number.
  // Requires: none has been numbered.
  void NumberAllCells(std::span<const Digits> keys);

  [[nodiscard]] bool hashes() const { return table_.has_value(); }
  [[nodiscard]] std::size_t size() const { return columns_[0].size(); }
  // That key's number in each combination.
  [[nodiscard]] std::span<const std::uint32_t> NumbersOf(std::size_t key) const {
    return columns_[key];
  }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  using Radices = absl::InlinedVector<std::uint64_t, 8>;

  // Returns false if there would be too many.
  bool FitCells(std::span<const Digits> keys);
  void FitTable(std::span<const Digits> keys);
  std::uint32_t AddCell(std::uint32_t cell);
  // Calls use(first, hashes) for a few rows at a time.
  template <class Use>
  void ForEachHash(std::span<const Digits> keys, std::size_t rows, Use use);

  std::vector<WorkVector<std::uint32_t>> columns_;
  std::size_t rows_ = 0;
  Radices radices_;
  MixedRadix radix_;  // With cells, of all the keys but the last.
  WorkVector<std::uint32_t> cells_;
  bool are_cells_numbers_ = false;
  std::optional<KeyTable> table_;
  // Once codes would pass 64 bits, it numbers all the keys but the last, to make one digit of them.
  std::unique_ptr<TupleNumbering> head_;
};

}  // namespace shellcube::query::scan
