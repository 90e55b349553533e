// Chooses the slices of a cuboid's sample, the same way every time.
#pragma once

#include <cstdint>
#include <utility>

#include "base/bytes.h"
#include "base/ids.h"
#include "proto/cuboid.pb.h"

namespace shellcube::query::scan {

// Gives 1 or 2, or 0 for a slice that isn't in the sample. Guides judge their error by slices that
// are drawn independently. A sample of groups may be a single slice, so it draws one from each
// stretch of consecutive ids.
inline std::uint32_t HalfOf(const pb::Sample& sample, SliceId slice) {
  const std::uint64_t id = std::to_underlying(slice);
  const std::uint64_t draw =
      Mix(Mix(sample.seed()) + (sample.most_groups() == 0 ? id : id >> sample.halvings()));
  return (draw ^ id) % (std::uint64_t{1} << sample.halvings()) == 0 ? 1 + (draw >> 63) : 0;
}

}  // namespace shellcube::query::scan
