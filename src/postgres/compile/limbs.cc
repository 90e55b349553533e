#include "postgres/compile/limbs.h"

namespace shellcube::postgres {
namespace {

// The digits of a whole number in a base, lowest first, each with its sign.
Vector<std::int64_t> DigitsOf(Datum whole, Datum base) {
  Vector<std::int64_t> digits;
  for (; Compare(whole, NumericOf(0)) != 0;
       whole = DirectFunctionCall2(numeric_div_trunc, whole, base)) {
    digits.push_back(ScaledInteger(DirectFunctionCall2(numeric_mod, whole, base), 0).value_or(0));
  }
  return digits;
}

}  // namespace

Limbs LimbsOf(Terms& terms, const Tabulation& table, int digits) {
  Limbs limbs{.digits = digits};
  for (const SqlValue& value : table.values) {
    if (value && IsFinite(*value)) limbs.scale = std::max(limbs.scale, ScaleOf(*value));
  }
  const Datum base = NumericOf(PowerOfTen(digits));
  Vector<Entry> zeros;
  Vector<Vector<Entry>> lowest_first;
  for (const auto& [from, value] : std::views::zip(table.from, table.values)) {
    if (!value || !IsFinite(*value)) continue;
    Vector<std::int64_t> own = DigitsOf(Shifted(*value, limbs.scale), base);
    if (own.size() > lowest_first.size()) lowest_first.resize(own.size(), zeros);
    own.resize(lowest_first.size());
    for (const auto& [limb, digit] : std::views::zip(lowest_first, own))
      limb.emplace_back(from, digit);
    zeros.emplace_back(from, 0);
  }
  for (Vector<Entry>& limb : lowest_first | std::views::reverse) {
    limbs.terms.push_back(terms.Lookup(table.index, limb));
  }
  limbs.shown = LookupIn(terms, table, false,
                         [](Datum value) { return IsFinite(value) ? ScaleOf(value) : 0; });
  limbs.special = LookupIn(terms, table, true, [](Datum value) {
    return IsFinite(value)
               ? Value()
               : EncodeDouble(DatumGetFloat8(DirectFunctionCall1(numeric_float8, value)));
  });
  return limbs;
}

Datum SpecialNumeric(std::int64_t encoded) {
  return DirectFunctionCall1(float8_numeric, Float8GetDatum(DecodeDouble(encoded)));
}

}  // namespace shellcube::postgres
