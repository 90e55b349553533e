#include "postgres/compile/limbs.h"

namespace shellcube::postgres {
namespace {

// The number times 10^scale, in pieces of `digits` digits, lowest first, each with its sign.
// Printing it is several times as quick as dividing it.
void Split(Datum number, int scale, int digits, Vector<std::int64_t>& pieces) {
  char* printed = DatumGetCString(DirectFunctionCall1(numeric_out, number));
  const std::int64_t sign = *printed == '-' ? -1 : 1;
  int place = scale - ScaleOf(number);
  std::int64_t unit = PowerOfTen(place % digits);
  pieces.assign(static_cast<std::size_t>(place / digits) + 1, 0);
  for (const char digit : std::string_view(printed) | std::views::reverse) {
    if (digit == '.' || digit == '-') continue;
    pieces.back() += sign * unit * (digit - '0');
    unit = ++place % digits == 0 ? 1 : 10 * unit;
    if (unit == 1) pieces.push_back(0);
  }
  while (!pieces.empty() && pieces.back() == 0) pieces.pop_back();
  pfree(printed);
}

// With no `scale`, each number has its own.
Limbs Cut(Terms& terms, const Tabulation& table, int digits, std::optional<int> scale) {
  Limbs limbs{.digits = digits, .scale = scale.value_or(0)};
  Vector<std::int64_t> own;
  Vector<Entry> zeros;
  Vector<Vector<Entry>> lowest_first;
  for (const auto& [from, value] : std::views::zip(table.from, table.values)) {
    if (!value || !IsFinite(*value)) continue;
    Split(*value, scale.value_or(ScaleOf(*value)), digits, own);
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
  if (std::ranges::all_of(table.values, [](SqlValue value) { return !value || IsFinite(*value); }))
    return limbs;
  limbs.special = LookupIn(terms, table, true, [](Datum value) {
    return IsFinite(value)
               ? Value()
               : EncodeDouble(DatumGetFloat8(DirectFunctionCall1(numeric_float8, value)));
  });
  return limbs;
}

}  // namespace

Limbs LimbsOf(Terms& terms, const Tabulation& table, int digits) {
  int scale = 0;
  for (const SqlValue& value : table.values) {
    if (value && IsFinite(*value)) scale = std::max(scale, ScaleOf(*value));
  }
  return Cut(terms, table, digits, scale);
}

Limbs DigitsOf(Terms& terms, const Tabulation& table) {
  return Cut(terms, table, kMaxArithmeticScale, std::nullopt);
}

Compound CompoundOf(const Limbs& limbs) {
  Compound numeric{.terms = limbs.terms, .digits = limbs.digits, .scale = limbs.scale};
  if (limbs.special != nullptr) numeric.terms.insert(numeric.terms.begin(), limbs.special);
  numeric.witness = numeric.terms.size();
  numeric.terms.push_back(limbs.shown);
  numeric.decoder = Own<Compound::Decoder>([limbs](std::span<const Value> values) {
    const std::size_t first = limbs.special != nullptr ? 1 : 0;
    if (const Value special = first != 0 ? values.front() : Value();
        special && !std::isfinite(DecodeDouble(*special)))
      return SpecialNumeric(*special);
    return limbs.Join([&](std::size_t i) { return NumericOf(values[first + i].value_or(0)); },
                      static_cast<int>(values.back().value_or(0)));
  });
  return numeric;
}

Limbs LimbsIn(Terms& terms, const Compound& numeric) {
  const Term first = numeric.terms.front();
  Limbs limbs{
      .terms = {numeric.terms.begin() + (first->is_double() ? 1 : 0), numeric.terms.end() - 1},
      .digits = numeric.digits,
      .scale = numeric.scale,
      .shown = numeric.terms.back()};
  if (!first->is_double()) return limbs;
  const pb::ValueSet special = Union(RangeSet(kLowest, EncodeDouble(-get_float8_infinity())),
                                     RangeSet(EncodeDouble(get_float8_infinity()), kHighest));
  limbs.special = terms.If(terms.InSet(first, special), first, terms.Constant(std::nullopt, true));
  return limbs;
}

Datum SpecialNumeric(std::int64_t encoded) {
  return DirectFunctionCall1(float8_numeric, Float8GetDatum(DecodeDouble(encoded)));
}

}  // namespace shellcube::postgres
