// Small whole powers of numerics. PostgreSQL rounds them to about 17 digits, so the decimals that
// one shows depend on the size of its base.
#pragma once

#include "postgres/compile/polynomial.h"

namespace shellcube::postgres {

// The base and the exponent, if it is a power of numerics. Otherwise null.
const List* PowerArguments(Node* node);

// It overflows unless the unrounded power fits 64 bits.
std::optional<Polynomial> PowerOf(Terms& terms, const Operand& base, Node* exponent);

}  // namespace shellcube::postgres
