// One group's values, for the aggregates that need them all: percentiles, the mode and DISTINCT.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/column.h"
#include "base/packing.h"
#include "base/work_vector.h"
#include "query/aggregate/tally.h"

namespace shellcube::query {

// Each occurrence of a value is in one of four parts, whichever is cheapest. Any of them may have
// more occurrences of the same value. Once it has had a tally of bits, its counts mean only that
// values occur.
struct ValueBag {
  // Values from `low` to `high` that were only counted, since no percentile should be among them.
  struct Gap {
    std::int64_t low = 0;
    std::int64_t high = 0;
    std::int64_t count = 0;
  };

  void Add(const ValueBag& other);
  // Adds each of `more`, which may be in any order and repeat, so many times.
  void AddEach(WorkVector<std::int64_t> more, std::int64_t times);
  // Leaves each value so many times fewer, or not at all. Requires: it has no gaps, nor bits.
  void TakeFromEach(std::int64_t times);
  // Takes each value v to mean EncodeDouble(v / divisor). Requires: it has no gaps or divisor yet.
  void Divide(double by);

  // Moves loose values to the tally where they are dense, and sorts the rest if many repeat.
  void Compact();
  // Leaves nothing loose, and no value in two parts.
  void Separate();
  // Leaves only `values`, `counts` and `gaps`, with no value inside a gap.
  void Sort();

  [[nodiscard]] std::int64_t total() const;
  // The value that `rank` others come before, unless that is in a gap. Requires: it is sorted.
  [[nodiscard]] Value AtRank(std::int64_t rank) const;
  [[nodiscard]] std::size_t memory_bytes() const {
    return sizeof(ValueBag) + (16 * values.size()) + (8 * loose.size()) + tally.bytes.size() +
           (sizeof(Gap) * gaps.size());
  }

  WorkVector<std::int64_t> loose;   // In any order.
  WorkVector<std::int64_t> values;  // Ascending, each once.
  WorkVector<std::int64_t> counts;  // Of each of those.
  Tally tally;
  double divisor = 0;  // If not 0, the tally's integers are doubles' multiples of this.
  absl::InlinedVector<Gap, 2> gaps;  // Ascending and disjoint.
};

// Evenly spaced ones of the values, sorted. Requires: there are some.
std::array<std::int64_t, 64> SortedSample(std::span<const std::int64_t> values);

// Deals the values out into `pieces` bags. Requires: it has no gaps.
WorkVector<ValueBag> CutBag(const ValueBag& bag, std::size_t pieces,
                            absl::FunctionRef<std::size_t(std::int64_t value)> piece_of);

void PackBags(std::span<const ValueBag> bags, Packer& out);
// If `in` fails, the bags are unusable.
WorkVector<ValueBag> UnpackBags(std::size_t count, Unpacker& in);

}  // namespace shellcube::query
