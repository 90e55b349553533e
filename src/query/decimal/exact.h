// Evaluates one row of a DECIMAL expression, however long its numbers are, in microseconds.
#pragma once

#include <cstdint>
#include <span>

#include "base/error.h"
#include "proto/expression.pb.h"
#include "query/decimal/number.h"

namespace shellcube::query::decimal {

// PostgreSQL gives a quotient, a root, a logarithm and a power at least so many.
inline constexpr int kSignificantDigits = 16;

// How many numbers a step takes from the stack, and how many of the expression's arguments.
inline int OperandsOf(const pb::DecimalStep& step) {
  if (step.op() == pb::DecimalStep::NUMBER || step.op() == pb::DecimalStep::DOUBLE) return 0;
  return step.op() >= pb::DecimalStep::ABS && step.op() <= pb::DecimalStep::FIT ? 1 : 2;
}
inline std::uint32_t ArgumentsOf(const pb::DecimalStep& step) {
  if (step.op() == pb::DecimalStep::NUMBER) return 1 + step.value();
  return step.op() == pb::DecimalStep::CHOOSE || step.op() == pb::DecimalStep::DOUBLE ? 1 : 0;
}

// An overflow, after which PostgreSQL is given the expression.
std::unexpected<Error> TooLong();

struct Numeric {
  [[nodiscard]] bool is_finite() const { return special == 0; }

  Number number = Number(0);
  double special = 0;  // Unless 0, it is this NaN or infinity, and `number` is 0.
};

// Fails as PostgreSQL does, or with TooLong past 150 digits on either side of the point.
Result<Numeric> EvaluateExactly(const pb::Expr& expr, std::span<const std::int64_t> args);

}  // namespace shellcube::query::decimal
