// Numbers the distinct rows of some key columns.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/column.h"
#include "base/work.h"
#include "base/work_vector.h"

namespace shellcube::query {

// Groups are numbered from 0 in the order of their first rows.
struct Grouping {
  WorkVector<std::uint32_t> ids;     // Each row's group.
  WorkVector<std::uint32_t> firsts;  // Each group's first row.

  [[nodiscard]] std::size_t groups() const { return firsts.size(); }
};

// NULLs are equal to one another. Requires: every key has `rows` rows, fewer than 2^32.
Grouping GroupRows(std::span<const Column* const> keys, std::size_t rows);

// The same, and leaves only each group's first row in `keys`.
Grouping KeepDistinctRows(std::span<Column> keys, std::size_t rows);

// The same for keys that are small numbers, which it joins as the digits of one code a row.
class RowCodes {
 public:
  explicit RowCodes(std::size_t rows) : codes_(rows) {}

  // Requires: digit(row) <= max_digit < 2^32.
  template <class Digit>
  void AddDigit(std::uint64_t max_digit, Digit digit) {
    MakeRoom(max_digit);
    const std::span<std::uint64_t> codes = codes_;
    for (std::size_t row = 0; row < codes.size(); ++row) {
      codes[row] = (codes[row] * (max_digit + 1)) + digit(row);
    }
    max_code_ = (max_code_ * (max_digit + 1)) + max_digit;
  }

  [[nodiscard]] Grouping Group() const;

 private:
  // If another digit would overflow, the codes give way to the numbers of their groups.
  void MakeRoom(std::uint64_t max_digit);

  WorkVector<std::uint64_t> codes_;
  std::uint64_t max_code_ = 0;
};

template <class T, class Allocator>
std::vector<T, Allocator> Gather(const std::vector<T, Allocator>& values,
                                 std::span<const std::uint32_t> rows) {
  std::vector<T, Allocator> gathered(rows.size());
  InStretches(rows.size(), [&](std::size_t i) { gathered[i] = values[rows[i]]; });
  return gathered;
}

inline Column Gather(const Column& column, std::span<const std::uint32_t> rows) {
  return {.values = Gather(column.values, rows), .nulls = Gather(column.nulls, rows)};
}

// Adds the rows of `from` to the end of `to`.
void Append(Column& to, const Column& from, std::size_t first, std::size_t count);
inline void Append(Column& to, const Column& from) { Append(to, from, 0, from.size()); }

}  // namespace shellcube::query
