// Kernels that change the shape of a vector of values. All arrays hold whole words of 64 rows, and
// a vector more.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/column.h"
#include "query/expression/formula.h"

namespace shellcube::query {

// Keeps the values whose bit is set, and returns how many. `out` may be `values`.
std::size_t KeepValues(const std::int64_t* values, const Word* bits, std::size_t words,
                       std::int64_t* out);

// sums[i] = (sums[i] + more[i]) & mask. Null `more` is zeros.
void AddAndMask(const std::uint32_t* more, std::size_t rows, std::uint32_t mask,
                std::uint32_t* sums);

// Rows `first` to `first + rows` of a column, in scratch memory.
Vector ToVector(const Column& column, std::size_t first, std::size_t rows);
void Append(Column& column, Vector vector, std::size_t rows);
// The parts of those two. These write, and in scratch memory make bits of, flags that are 1 for
// NULL.
void Store(Vector vector, std::size_t rows, std::int64_t* values, std::uint8_t* nulls);
Word* PresentBits(const std::uint8_t* nulls, std::size_t rows);

// Numbers NULL, 0, -1, 1, -2 and so on from 0, and returns a number above all that it wrote. That
// is past kMostSmallNumbers, and `out` means nothing, unless the rows are such small whole numbers.
inline constexpr std::uint64_t kMostSmallNumbers = 1 << 17;
std::uint64_t NumberSmallValues(Vector vector, std::size_t rows, bool is_double,
                                std::uint32_t* out);
Value SmallValueOf(std::uint32_t number, bool is_double);

}  // namespace shellcube::query
