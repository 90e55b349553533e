// The whole numbers that a value of one of PostgreSQL's range types holds.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace shellcube::cluster {

// Both ends are in it.
struct IdRange {
  std::int64_t first = 0;
  std::int64_t last = 0;
};

// Whether it is a range or a multirange of numbers, or an array of either.
bool HoldsRanges(std::string_view type);

// `text` is as PostgreSQL prints a value of such a type. None is empty.
std::vector<IdRange> RangesIn(std::string_view text);

}  // namespace shellcube::cluster
