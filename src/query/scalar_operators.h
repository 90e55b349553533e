// The operators, and the cases of them, that go one row at a time. They also word every failure.
#pragma once

#include <cstdint>

#include "query/operators.h"

namespace shellcube::query {

// Every power of ten up to this one is a double.
inline constexpr int kMaxExactPower = 22;
double PowerOfTen(int exponent);

// A BIN is a double's sign, 10 bits of its exponent and 5 of its mantissa.
inline constexpr std::int64_t kBinsOfEachSign = 1 << 15;
inline constexpr int kBinShift = 47;
inline constexpr std::int64_t kLeastBinned = (1023 - 512) << 5;  // After that shift.

// The value in the bin that is nearest to 0. Requires: the bin has a value of that kind.
std::int64_t ValueInBin(std::int64_t bin, bool is_double);

// As Apply, for any operator but NOT, BIN and the comparisons.
Result<Column> ApplyByRow(const pb::Expr& expr, Input left, Input right, ActiveRows active);

}  // namespace shellcube::query
