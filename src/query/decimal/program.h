// Evaluates a DECIMAL expression: numeric arithmetic, with the digits and the scale that PostgreSQL
// gives. See journal/long-numerics.md.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/error.h"
#include "proto/expression.pb.h"
#include "query/expression/operators.h"

namespace shellcube::query::decimal {

inline constexpr int kLimbDigits = 18;
inline constexpr std::int64_t kLimbUnit = 1'000'000'000'000'000'000;
inline constexpr int kLimbsScale = 3 * kLimbDigits;

// What the expression's `value` asks for. A number that doesn't fit it is an overflow. NaN and the
// infinities have 0 for their limbs and scale, and don't fit kDigits.
enum Part : std::uint8_t {
  // The limbs, highest first, each with the number's sign.
  kHigh,
  kWhole,
  kFirstDecimals,
  kMiddleDecimals,
  kLastDecimals,
  kScale,
  kDigits,  // The number without its point.
  kDouble,
  kPartCount
};
// Added to a part, it makes a number an overflow if it needs kHigh or kLastDecimals, or isn't
// finite.
inline constexpr std::int64_t kIsNarrow = 0x10;

inline Part PartOf(const pb::Expr& expr) { return static_cast<Part>(expr.value() & ~kIsNarrow); }

bool IsValid(const pb::Expr& expr);
// Whether they differ only in their parts.
bool AreOfOneNumber(const pb::Expr& a, const pb::Expr& b);

// Room for the rows of each part that is wanted, and otherwise null.
using Parts = std::array<std::int64_t*, kPartCount>;

// Takes each argument's rows, in words of 64. Only the `wanted` can fail, and the others get 0.
// Requires: IsValid(expr).
Status Evaluate(const pb::Expr& expr, std::span<const Input> args, std::span<const Word> wanted,
                const Parts& parts);

}  // namespace shellcube::query::decimal
