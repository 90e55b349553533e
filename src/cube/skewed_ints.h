// Packs integers of which most are small and a few are large, as cells' counts and sums are.
//
// Each is its excess over the least, in an exponential Golomb code of the order that suits them
// best. The lengths and the digits are kept apart, so that neither waits for the other.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/packing.h"

namespace shellcube::cube {

inline constexpr std::size_t kMostSkewedInts = 512;

// Both require no more values than that. If `in` fails, they are unusable.
void PackSkewed(std::span<const std::int64_t> values, Packer& out);
void UnpackSkewed(Unpacker& in, std::span<std::int64_t> values);

}  // namespace shellcube::cube
