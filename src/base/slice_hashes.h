// The stretch of entities' hashes that a slice holds. An entity's hash is Mix of its id.
#pragma once

#include <bit>
#include <cstdint>
#include <utility>

#include "base/ids.h"

namespace shellcube {

struct SliceHashes {
  std::uint64_t first = 0;
  std::uint64_t last = 0;  // Inclusive.
};

// Requires: `slice` isn't 0.
constexpr SliceHashes HashesOf(SliceId slice) {
  const int depth = std::bit_width(std::to_underlying(slice)) - 1;
  const std::uint64_t first = std::uint64_t{std::to_underlying(slice)} << (63 - depth) << 1;
  return {.first = first, .last = first | (~std::uint64_t{0} >> depth)};
}

}  // namespace shellcube
