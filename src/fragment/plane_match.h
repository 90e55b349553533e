// Tests a block's rows as they are stored, which takes a fraction of the time of unpacking them.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <span>

#include "base/work_vector.h"
#include "fragment/planes.h"

namespace shellcube::fragment {

// Some of the numbers that a column stores, as either `ranges` or `bits`.
struct NumberSet {
  static constexpr unsigned kMostListedBits = 16;
  static constexpr std::uint8_t kMixer = 37;  // A mixed byte is the low plus this times the high.

  struct Range {
    std::uint32_t low = 0;
    std::uint32_t high = 0;
  };
  using Screen = std::array<Word, 4>;  // A bit for each value of a byte.

  // Requires: `bits` has one for each number of that `length`, which is at most kMostListedBits.
  static NumberSet Of(WorkVector<Word> bits, unsigned length);

  bool is_inverted = false;  // The rest is then of the numbers outside the set.
  absl::InlinedVector<Range, 2> ranges;
  WorkVector<Word> bits;  // Empty if ranges are quicker.
  // Of those numbers' low bytes, and of a mix of both bytes. They rule most other numbers out.
  Screen low_bytes{};
  Screen mixed_bytes{};
};

// Sets a bit for each row whose number is in the set. Those past the last row mean nothing.
// Requires: at most 32 planes, and room for a whole block's words and 8 more.
void MatchBlock(const PackedBlock& block, const NumberSet& set, Word* out);

}  // namespace shellcube::fragment
