// PostgreSQL's numerics, to and from the engine's scaled integers.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// The most decimals that the engine's arithmetic keeps.
inline constexpr int kMaxArithmeticScale = 18;

// `scaled` / 10^scale, shown with `scale` decimals. Requires: scale <= kMaxImageScale.
Datum NumericOf(Int128 scaled, int scale = 0);
Datum ParseNumeric(const char* text);
// `number` times 10^exponent, exactly.
Datum Shifted(Datum number, int exponent);
Datum Rounded(Datum number, int scale);

bool IsFinite(Datum number);
int ScaleOf(Datum finite);
int Compare(Datum a, Datum b);
// `number` times 10^scale, rounded, if that is finite and fits.
Value ScaledInteger(Datum number, int scale);

struct NumericType {
  int precision;
  int scale;
};
// From the modifier that a cast is given. Nothing unless that is a constant that has them.
std::optional<NumericType> NumericTypeOf(Node* modifier);

inline Datum Plus(Datum a, Datum b) { return DirectFunctionCall2(numeric_add, a, b); }
inline Datum Minus(Datum a, Datum b) { return DirectFunctionCall2(numeric_sub, a, b); }
inline Datum Product(Datum a, Datum b) { return DirectFunctionCall2(numeric_mul, a, b); }
inline Datum Quotient(Datum a, Datum b) { return DirectFunctionCall2(numeric_div, a, b); }

}  // namespace shellcube::postgres
