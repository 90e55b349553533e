// The hashes of an integer that analysts draw samples by. PostgreSQL would have to evaluate them
// for every entity.
#pragma once

#include "postgres/compile/compiler.h"

namespace shellcube::postgres {

// Nothing unless the node is hashtext, hashint4 or hashint8, or a few digits of md5 as text or as
// an integer, or a comparison of md5 with a few digits. Text is an integer's digits between
// constants.
std::optional<Operand> HashValue(Compiler& compiler, Node* node);

// If `digest` is a call of md5, a bigint that sorts as its first digits do. Otherwise null.
Node* LeadingDigits(Node* digest);

}  // namespace shellcube::postgres
