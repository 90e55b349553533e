// The calendar's operators, and hashes, as PostgreSQL computes them.
#pragma once

#include <cstdint>
#include <optional>

#include "proto/cuboid.pb.h"
#include "query/expression/calendar.h"
#include "query/expression/operators.h"

namespace shellcube::query {

// Gives nothing beyond the last date or the first. Requires: IsDate(days).
std::optional<std::int64_t> AddMonths(std::int64_t days, std::int64_t months);

inline bool IsFunction(pb::Expr::Op op) {
  return (op >= pb::Expr::YEAR && op <= pb::Expr::HASH_TEXT) ||
         (op >= pb::Expr::SHIFT_ZONE && op <= pb::Expr::FIRST_DAY);
}

// Gives nothing for a date beyond PostgreSQL's range. Requires: IsFunction(expr.op()).
std::optional<std::int64_t> ApplyFunction(const pb::Expr& expr, std::int64_t a, std::int64_t b);
// The same, as Apply does it.
void ApplyFunction(const pb::Expr& expr, Input a, Input b, std::size_t words, std::int64_t* out,
                   Word* doubtful);

}  // namespace shellcube::query
