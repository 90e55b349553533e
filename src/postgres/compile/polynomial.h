// Numeric arithmetic that is too long for a LongNumeric, such as a product of two. PostgreSQL
// adds, subtracts and multiplies exactly, so it can be multiplied out and summed piece by piece.
#pragma once

#include "postgres/compile/operand.h"

namespace shellcube::postgres {

struct Polynomial {
  struct Monomial {
    Datum coefficient;     // A numeric.
    Vector<Term> numbers;  // Whole operands, whose product may well fit 64 bits.
    Vector<Term> limbs;
  };
  Vector<Monomial> monomials;
  Vector<Term> shown;      // It shows as many decimals as the greatest of these.
  Term present = nullptr;  // Where it isn't NULL.
  Vector<Term> checks;     // Every row must evaluate these, for their errors.
};

// Nothing if it may be NaN or infinite.
std::optional<Polynomial> FromOperand(Terms& terms, const Operand& operand);
// Nothing if the engine couldn't sum it. With `may_overflow`, it multiplies at most two terms.
std::optional<Polynomial> ProductOf(Terms& terms, const Polynomial& a, const Polynomial& b,
                                    bool may_overflow);
// At most two terms, whose product is the monomial's.
Vector<Term> FactorsOf(Terms& terms, const Polynomial::Monomial& monomial);
}  // namespace shellcube::postgres
