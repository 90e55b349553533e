// The operators that take whole columns and give one, and the steps of those that choose rows.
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

// Mixes `arg` into each row's hash, then keeps its top `bits`.
void MixInto(const Column& arg, int bits, std::span<std::int64_t> hashes);

// Moves the rows whose condition is `wanted` from `rows` to `taken`.
void TakeRowsWhere(const Column& condition, bool wanted, std::span<std::uint8_t> rows,
                   std::span<std::uint8_t> taken);

// Requires: `into` is NULL in those rows.
void CopyRows(const Column& from, ActiveRows rows, Column& into);

}  // namespace shellcube::query
