// A numeric is known to pass 64 bits only once the nodes overflow. So a test against a bound that
// is as large can't be folded: the nodes must still compute the value.
#pragma once

#include "postgres/compile/operand.h"
#include "postgres/numerics.h"

namespace shellcube::postgres {

// Requires: as Locate.
inline bool IsWideBound(const Operand& operand, SqlValue bound) {
  if (operand.form != Form::kNumeric || !bound || !IsFinite(*bound)) return false;
  const auto [first, end] = Locate(operand, *bound, NUMERICOID);
  return first <= kLowest || end > kHighest;
}

// A condition that is never true, but overflows where the value does.
inline Term NeverUnlessWide(Terms& terms, Term value) {
  return terms.Apply(pb::Expr::LESS, {value, value});
}

// As InSet, but no folding or merging of sets spares the value from being computed.
inline Term ComputedInSet(Terms& terms, Term value, const pb::ValueSet& set) {
  const Term never = NeverUnlessWide(terms, value);
  return terms.Either(never, terms.Both(terms.Not(never), terms.InSet(value, set)));
}

}  // namespace shellcube::postgres
