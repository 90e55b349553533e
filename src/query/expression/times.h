// The operators for times of day and zones. A time counts microseconds since 2000.
#pragma once

#include <cstdint>
#include <optional>

#include "query/expression/operators.h"

namespace shellcube::query {

// The Gregorian calendar, and so every zone's last rule, repeats after 400 years.
inline constexpr std::int64_t kCalendarCycleMicros = 146'097 * 86'400'000'000;

inline bool IsOfTimes(pb::Expr::Op op) {
  return op == pb::Expr::SHIFT_ZONE || op == pb::Expr::FLOOR_MODULO;
}

// SHIFT_ZONE treats a time before its map's first as that first. If its `value` is set, a time from
// then on has the offset of one in the cycle before. Gives nothing for an overflow.
// Requires: IsOfTimes(expr.op()).
std::optional<std::int64_t> ApplyToTime(const pb::Expr& expr, std::int64_t time);
// The same, as Apply does it.
void ApplyToTimes(const pb::Expr& expr, Input times, std::size_t words, std::int64_t* out,
                  Word* doubtful);

}  // namespace shellcube::query
