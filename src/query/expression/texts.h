// Hashes of a text that is put together from its arguments: see pb::TextPiece.
#pragma once

#include <cstdint>
#include <span>

#include "proto/expression.pb.h"
#include "query/expression/operators.h"

namespace shellcube::query {

// For MD5 and HASH_TEXT. Takes each argument's rows, and sets only the `wanted` of `out`.
void HashTexts(const pb::Expr& expr, std::span<const Input> args, std::span<const Word> wanted,
               std::int64_t* out);

}  // namespace shellcube::query
