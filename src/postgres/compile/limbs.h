// Numerics that are too long for one term, as several that can be summed apart.
#pragma once

#include "postgres/compile/compound.h"
#include "postgres/numerics.h"

namespace shellcube::postgres {

struct Limbs {
  // The number that the sums of `terms` make. `sum_of` gives each, by its position.
  template <class SumOf>
  [[nodiscard]] Datum Join(SumOf sum_of, int decimals) const {
    Datum total = NumericOf(0);
    for (std::size_t i = 0; i < terms.size(); ++i) total = Plus(Shifted(total, digits), sum_of(i));
    return Rounded(Shifted(total, -scale), decimals);
  }

  Vector<Term> terms;                // Highest first, each with the number's sign. NULL is 0.
  int digits = kMaxArithmeticScale;  // In each of them but the first.
  int scale = 0;
  // The decimals that the number shows, of which those past `scale` are zeros. NULL exactly where
  // the number is.
  Term shown = nullptr;
  Term special = nullptr;  // If not null, a double that is NULL unless the number isn't finite.
};

// No term of a finite number is NULL.
Limbs LimbsOf(Terms& terms, const Tabulation& table, int digits = kMaxArithmeticScale);

// The same for each number without its point, which `shown` then places.
Limbs DigitsOf(Terms& terms, const Tabulation& table);

// The number as a Compound that suits kValue. Its terms are any `special`, the limbs and `shown`.
// There, a finite double in `special` means what NULL does.
Compound CompoundOf(const Limbs& limbs);
Limbs LimbsIn(Terms& terms, const Compound& numeric);

// The numeric for a sum of Limbs::special.
Datum SpecialNumeric(std::int64_t encoded);

}  // namespace shellcube::postgres
