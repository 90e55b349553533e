// The operators, and the cases of them, that go one row at a time. They also word every failure.
#pragma once

#include <cstdint>

#include "query/operators.h"

namespace shellcube::query {

// Every power of ten up to this one is a double.
inline constexpr int kMaxExactPower = 22;
double PowerOfTen(int exponent);

// As Apply, for any operator but NOT, BIN and the comparisons.
Result<Column> ApplyByRow(const pb::Expr& expr, Input left, Input right, ActiveRows active);

}  // namespace shellcube::query
