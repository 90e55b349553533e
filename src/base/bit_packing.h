// Puts integers of one width end to end, lowest bit first, and takes them out again. Each width has
// code of its own, in which every shift is a constant.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace shellcube {

// Up to this width, one unaligned word holds an integer wherever in a byte it starts. The only
// wider one is 64.
inline constexpr unsigned kMaxNarrowWidth = 56;

// Both work on each value's excess over `base`, and may touch 8 bytes past the last one.
void PackBits(std::span<const std::int64_t> values, std::uint64_t base, unsigned width, char* out);
void UnpackBits(const char* in, std::uint64_t base, unsigned width, std::span<std::int64_t> values);

// A bit for each flag. Requires: each is 0 or 1.
void PackFlags(std::span<const std::uint8_t> flags, char* out);
void UnpackFlags(const char* in, std::span<std::uint8_t> flags);

}  // namespace shellcube
