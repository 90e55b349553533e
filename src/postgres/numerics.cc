#include "postgres/numerics.h"

#include "postgres/nodes.h"

namespace shellcube::postgres {

Datum NumericOf(Int128 scaled, int scale) {
  const NumericImage image = ImageOf(scaled, scale);
  const std::size_t bytes = image.size * sizeof image.words[0];
  void* number = palloc(VARHDRSZ + bytes);
  SET_VARSIZE(number, VARHDRSZ + bytes);
  memcpy(VARDATA(number), image.words.data(), bytes);
  return PointerGetDatum(number);
}

Datum ParseNumeric(const char* text) {
  return DirectFunctionCall3(numeric_in, CStringGetDatum(text), ObjectIdGetDatum(InvalidOid),
                             Int32GetDatum(-1));
}

Datum Shifted(Datum number, int exponent) {
  if (exponent == 0) return number;
  if (std::abs(exponent) > kMaxArithmeticScale) {
    return Product(number, ParseNumeric(psprintf("1e%d", exponent)));
  }
  return Product(number, exponent > 0 ? NumericOf(PowerOfTen(exponent)) : NumericOf(1, -exponent));
}

Datum Rounded(Datum number, int scale) {
  return DirectFunctionCall2(numeric_round, number, Int32GetDatum(scale));
}

bool IsFinite(Datum number) {
  return !numeric_is_nan(DatumGetNumeric(number)) && !numeric_is_inf(DatumGetNumeric(number));
}

int ScaleOf(Datum finite) { return DatumGetInt32(DirectFunctionCall1(numeric_scale, finite)); }

int Compare(Datum a, Datum b) { return DatumGetInt32(DirectFunctionCall2(numeric_cmp, a, b)); }

Value ScaledInteger(Datum number, int scale) {
  bool failed = false;
  const std::int64_t scaled =
      numeric_int8_opt_error(DatumGetNumeric(Shifted(number, scale)), &failed);
  return failed ? Value() : scaled;
}

// The scale is a signed number of 11 bits.
std::optional<NumericType> NumericTypeOf(Node* modifier) {
  const auto* constant = As<Const>(modifier);
  const int both = constant != nullptr && !constant->constisnull
                       ? DatumGetInt32(constant->constvalue) - VARHDRSZ
                       : -1;
  if (both < 0) return std::nullopt;
  return NumericType{.precision = both >> 16, .scale = (both & 0x3ff) - (both & 0x400)};
}

}  // namespace shellcube::postgres
