// Which slices a pb::SliceRange takes.
#pragma once

#include <xxhash.h>

#include <bit>
#include <cstdint>
#include <utility>

#include "base/ids.h"
#include "proto/cuboid.pb.h"

namespace shellcube::query::scan {

// The least and the greatest of the high halves of the hashes that a slice holds.
inline std::uint32_t StartOf(SliceId slice) {
  const std::uint64_t id = std::to_underlying(slice);
  return static_cast<std::uint32_t>(id << (33 - std::bit_width(id)));
}
inline std::uint32_t LastOf(SliceId slice) {
  return StartOf(slice) | (~0U >> (std::bit_width(std::to_underlying(slice)) - 1));
}

// Different sets of slices have different sums of these, but for a chance of one in 2^64.
inline std::uint64_t PrintOf(SliceId slice) { return XXH3_64bits(&slice, sizeof slice); }

inline bool Takes(const pb::Cuboid& cuboid, SliceId slice) {
  return !cuboid.has_slices() ||
         (cuboid.slices().first() <= StartOf(slice) && StartOf(slice) <= cuboid.slices().last());
}

}  // namespace shellcube::query::scan
