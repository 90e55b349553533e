// Evaluates DECIMAL expressions in vectors, for the rows whose numbers have up to 30 digits.
#pragma once

#include <algorithm>

#include "query/decimal/program.h"

namespace shellcube::query::decimal {

inline constexpr int kMostNumbers = 16;  // On the stack.

inline bool WantsLimbs(const Parts& parts) {
  return std::count(parts.begin(), parts.begin() + kScale, nullptr) < kScale;
}

// Does 64 rows from `first`. Returns the wanted ones whose parts it couldn't prove, which get 0 as
// the unwanted do.
Word EvaluateWord(const pb::Expr& expr, std::span<const Input> args, std::size_t first, Word wanted,
                  const Parts& parts);

}  // namespace shellcube::query::decimal
