// The operators, and the cases of them, that go one row at a time. They also word every failure.
#pragma once

#include <cstdint>

#include "base/error.h"
#include "proto/cuboid.pb.h"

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

// For the operators that Apply takes. `a` and `b` aren't NULL.
Result<std::int64_t> ApplyToOne(const pb::Expr& expr, std::int64_t a, std::int64_t b);

}  // namespace shellcube::query
