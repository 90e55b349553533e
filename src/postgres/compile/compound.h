// A value that takes several terms: a long numeric, a tuple, a text that is put together, a digest
// or a list. The nodes group and sort by the terms, and the backend makes the value of them.
#pragma once

#include "postgres/compile/operand.h"

namespace shellcube::postgres {

// What is wanted of a value's terms. Each includes those before it.
enum class Use : std::uint8_t { kValue, kEquality, kOrder };

// What the terms of a string_agg hold: see pb::Call::PACK.
struct PackedWords {
  int bits;
  const Tabulation* words;  // By their codes.
  std::string_view separator;
};

struct Compound {
  using Decoder = std::function<SqlValue(std::span<const Value>)>;

  [[nodiscard]] std::span<const Term> Compared() const { return std::span(terms).first(compared); }
  // NULL exactly where the value is.
  [[nodiscard]] Term Witness() const { return terms[witness]; }
  // Takes each term's value.
  [[nodiscard]] SqlValue Decode(std::span<const Value> values) const {
    return values[witness] ? (*decoder)(values) : SqlValue();
  }

  Vector<Term> terms;
  std::size_t witness = 0;
  Use suits = Use::kValue;
  // Unless it suits only kValue, so many of the terms are equal where the values are, and sort in
  // turn as they do. Any others tell equal values apart, as 1.0 from 1.00.
  std::size_t compared = 0;
  const Decoder* decoder = nullptr;
  Term rough = nullptr;  // If set, it never sorts against the values, and seldom ties unequal ones.
  // Of a numeric's limbs: see LimbsIn.
  int digits = 0;
  int scale = 0;
  const PackedWords* packed = nullptr;
};

inline Operand OperandOf(const Compound& compound, Oid type) {
  return {.term = compound.Witness(),
          .type = type,
          .form = Form::kCompound,
          .compound = New<Compound>(compound)};
}

// Any operand as one. Requires: a kCompound suits the use.
Compound PartsOf(Terms& terms, const Operand& operand, Use use);

// Of one dimension.
Datum ArrayOf(std::span<const SqlValue> elements, Oid type);

}  // namespace shellcube::postgres
