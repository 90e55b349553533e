// The calendar's operators, and hashes, as PostgreSQL computes them.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "proto/cuboid.pb.h"
#include "query/expression/calendar.h"
#include "query/expression/operators.h"

namespace shellcube::query {

// Gives nothing beyond the last date or the first. Requires: IsDate(days).
std::optional<std::int64_t> AddMonths(std::int64_t days, std::int64_t months);

// PostgreSQL's hash of some bytes.
std::int32_t HashOfBytes(std::string_view bytes);

inline bool IsFunction(pb::Expr::Op op) {
  return (op >= pb::Expr::YEAR && op <= pb::Expr::HASH) ||
         (op >= pb::Expr::SHIFT_ZONE && op <= pb::Expr::FIRST_DAY);
}

// Gives nothing for a date beyond PostgreSQL's range. Requires: IsFunction(expr.op()).
std::optional<std::int64_t> ApplyFunction(const pb::Expr& expr, std::int64_t a, std::int64_t b);
// The same, as Apply does it.
void ApplyFunction(const pb::Expr& expr, Input a, Input b, std::size_t words, std::int64_t* out,
                   Word* doubtful);

}  // namespace shellcube::query
