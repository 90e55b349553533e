// Intervals, which are either listed or of the form kSpan.
#pragma once

#include "postgres/compile/operand.h"

namespace shellcube::postgres {

// What the `-` of two timestamps gives. Unless `may_be_infinite`, an infinite one is an overflow.
Operand Difference(Terms& terms, Term later, Term earlier, bool may_be_infinite);

// A term that compares with a kSpan's as the interval would.
Term LengthOf(Terms& terms, const Operand& interval);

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
