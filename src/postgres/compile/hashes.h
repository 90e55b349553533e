// The hashes that analysts draw samples by. PostgreSQL would have to evaluate them
// for every entity.
#pragma once

#include "postgres/compile/compiler.h"

namespace shellcube::postgres {

// Nothing unless the node is hashtext, hashint4 or hashint8, or a few digits of md5 as text or as
// an integer, or a comparison of md5 with a few digits. What is hashed must be a Text.
std::optional<Operand> HashValue(Compiler& compiler, Node* node);

// Nothing unless the node is md5, or more than a few of its digits.
std::optional<Compound> DigestOf(Compiler& compiler, Node* node);

}  // namespace shellcube::postgres
