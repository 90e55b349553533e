// Intervals, which are either listed or of the form kSpan.
#pragma once

#include "postgres/compile/operand.h"

namespace shellcube::postgres {

// What the `-` of two timestamps gives. Unless `may_be_infinite`, an infinite one is an overflow.
Operand Difference(Terms& terms, Term later, Term earlier, bool may_be_infinite);

// A term that compares with a difference's as the interval would.
Term LengthOf(Terms& terms, const Operand& interval);
// The same for a kSpan, of which an infinite one is an overflow.
Term FiniteLengthOf(Terms& terms, const Operand& span);

// For operand.cc, as its Decode, Unify and ComparedTerm. Unifying requires a kSpan among them.
Datum DecodeSpan(const Operand& span, std::int64_t value);
bool UnifySpans(Terms& terms, std::span<Operand> intervals);
Term WithoutSpellings(Terms& terms, const Operand& span);

// Each is null if it is always 0, but not all are. An infinite interval's mean nothing.
struct IntervalParts {
  Term months = nullptr;
  Term days = nullptr;
  Term micros = nullptr;
};
IntervalParts PartsOf(Terms& terms, const Operand& interval);

// Whether the time or the kSpan is either infinity.
Term IsInfinite(Terms& terms, Term term);

}  // namespace shellcube::postgres
