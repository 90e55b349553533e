// The functions of doubles and reals, and the operators on bits. Where PostgreSQL would raise an
// error, the nodes report an overflow.
#pragma once

#include "postgres/compile/compiler.h"

namespace shellcube::postgres {

// Nothing unless the node is one of those.
std::optional<Operand> MathValue(Compiler& compiler, Node* node);

inline Operand DoubleOperand(Term term) {
  return {.term = term, .type = FLOAT8OID, .form = Form::kDouble};
}

}  // namespace shellcube::postgres
