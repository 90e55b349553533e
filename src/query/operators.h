// The operators that take whole columns and give one, and the steps of those that choose rows.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/column.h"
#include "base/error.h"
#include "proto/cuboid.pb.h"

namespace shellcube::query {

// 1 for each row whose result is wanted. The others get some valid value, and never fail.
using ActiveRows = std::span<const std::uint8_t>;

// An argument's rows, or a constant. It points into a column.
struct Input {
  // A constant is held as this many copies, which is at least a vector's worth.
  static constexpr std::size_t kConstantRows = 8;

  Input(const Column& column, bool is_constant)
      : values(column.values.data()), nulls(column.nulls.data()), mask(is_constant ? 0 : ~0UL) {}

  [[nodiscard]] Value operator[](std::size_t row) const {
    return nulls[row & mask] != 0 ? Value() : values[row & mask];
  }

  const std::int64_t* values;
  const std::uint8_t* nulls;
  std::size_t mask;  // Of a row's number.
};

// A unary operator is given its argument twice.
Result<Column> Apply(const pb::Expr& expr, Input left, Input right, ActiveRows active);

// A BUCKET is the low bits of the sum of its arguments' hashes. This adds one argument's.
void AddHashes(Input arg, int position, std::span<std::uint32_t> sums);

// Moves the rows whose condition is `wanted` from `rows` to `taken`.
void TakeRowsWhere(Input condition, bool wanted, std::span<std::uint8_t> rows,
                   std::span<std::uint8_t> taken);

void CopyRows(Input from, ActiveRows rows, Column& into);

}  // namespace shellcube::query
