// The operators, and the cases of them, that go one row at a time. They also word every failure.
#pragma once

#include <cstdint>

#include "base/error.h"
#include "proto/cuboid.pb.h"

namespace shellcube::query {

// Every power of ten up to this one is a double.
inline constexpr int kMaxExactPower = 22;
double PowerOfTen(int exponent);

// For the operators that Apply takes. `a` and `b` aren't NULL.
Result<std::int64_t> ApplyToOne(const pb::Expr& expr, std::int64_t a, std::int64_t b);

}  // namespace shellcube::query
