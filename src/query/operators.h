// The operators that take whole columns and give one.
#pragma once

#include <cstdint>
#include <span>

#include "base/column.h"
#include "base/error.h"
#include "proto/cuboid.pb.h"

namespace shellcube::query {

// 1 for each row whose result is wanted. The others get some valid value, and never fail.
using ActiveRows = std::span<const std::uint8_t>;

Result<Column> ApplyUnary(const pb::Expr& expr, const Column& arg, ActiveRows active);
Result<Column> ApplyBinary(const pb::Expr& expr, const Column& left, const Column& right,
                           ActiveRows active);

}  // namespace shellcube::query
