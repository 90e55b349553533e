// Sums over ranges of rows, which may overlap. An empty range gives NULL.
#pragma once

#include "base/error.h"
#include "query/relation/rows.h"

namespace shellcube::query::relation {

Result<Field> Sums(const Array<std::int64_t>& values, bool are_doubles, const Ranges& ranges);
// n*sum(x*y) - sum(x)*sum(y).
Result<Field> Comoments(const Array<std::int64_t>& xs, const Array<std::int64_t>& ys,
                        bool are_doubles, const Ranges& ranges);

// `compute(begin, end)` gives a Result, and is never given an empty range.
template <class Compute>
Result<Field> OfEachRange(const Ranges& ranges, Compute compute) {
  Field field{Array<std::int64_t>(ranges.size()), Flags(ranges.size())};
  const std::uint32_t* begins = ranges.begins.data();
  const std::uint32_t* ends = ranges.ends.data();
  std::int64_t* __restrict values = field.values.data();
  std::uint8_t* __restrict nulls = field.nulls.data();
  bool has_nulls = false;
  for (std::size_t i = 0, count = ranges.size(); i < count; ++i) {
    const bool is_empty = begins[i] == ends[i];
    has_nulls |= is_empty;
    nulls[i] = is_empty ? 1 : 0;
    values[i] = is_empty ? 0 : SC_TRY(compute(begins[i], ends[i]));
  }
  if (!has_nulls) field.nulls = {};
  return field;
}

}  // namespace shellcube::query::relation
