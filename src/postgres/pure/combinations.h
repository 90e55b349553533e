// Whether sums and differences of aggregates over overlapping sets of facts can be about only a few
// people: see journal/masked-totals.md.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace shellcube::postgres {

struct Overlap {
  std::span<const std::int64_t> sets;   // The participants of each. Those of too few aren't shown.
  std::span<const std::int64_t> parts;  // The same for the parts into which they cut the facts.
  std::string_view membership;          // For each part in turn, '1' or '0' for each set.
  std::int64_t least = 0;
  bool may_show_none = false;  // Otherwise an empty part is as secret as a small one.
};

// Whether the last set may be shown beside the others.
// Requires: there is a set, and `membership` has the right length.
bool IsLastApart(const Overlap& overlap);

}  // namespace shellcube::postgres
