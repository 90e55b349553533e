// Vector kernels for the operators. They work on whole words of 64 rows, and know nothing of NULL.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "fragment/bits.h"
#include "proto/cuboid.pb.h"

namespace shellcube::query {

using fragment::Word;

// An argument's rows, or a constant.
struct Input {
  // A constant is held as this many copies, which is at least a vector's worth.
  static constexpr std::size_t kConstantRows = 8;
  static constexpr std::size_t kConstant = 0;

  [[nodiscard]] std::int64_t operator[](std::size_t row) const { return values[row & mask]; }

  const std::int64_t* values = nullptr;
  std::size_t mask = ~std::size_t{0};  // Of a row's number.
};

// Applies an operator that gives NULL for NULL, to ordinary values. It marks in `doubtful` the rows
// that might fail or need more care, whose results mean nothing. A unary operator is given its
// argument twice.
void Apply(const pb::Expr& expr, Input left, Input right, std::size_t words, std::int64_t* out,
           Word* doubtful);

// For EQUAL, LESS and LESS_OR_EQUAL.
void Compare(pb::Expr::Op op, bool of_doubles, Input left, Input right, std::size_t words,
             Word* holds);

// Overwrites the chosen rows of `into`.
void CopyRows(Input from, const Word* chosen, std::size_t words, std::int64_t* into);

// Adds the hash of each value, as the key at `position`, to its sum, for any number of rows.
void AddHashes(const std::int64_t* values, int position, std::span<std::uint32_t> sums);

}  // namespace shellcube::query
