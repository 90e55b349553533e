// The encoded bitmap index: one bitmap for each bit of a code, most significant first. The planes
// are also the only copy of the codes.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "fragment/bits.h"

namespace shellcube::fragment {

// The first `bits` planes of a dimension, which spell the prefixes of its codes.
struct Planes {
  const Word* first = nullptr;
  std::size_t stride = 0;  // Words from one plane to the next.
  std::uint32_t bits = 0;

  [[nodiscard]] Planes From(std::size_t word) const {
    return {.first = first + word, .stride = stride, .bits = bits};
  }
};

struct CodeRange {
  std::uint32_t low = 0;
  std::uint32_t high = 0;  // Inclusive.
};

// Long planes start on cache lines.
constexpr std::size_t PlaneStride(std::size_t codes) {
  return codes < 4096 ? WordsFor(codes) : (codes + 511) / 512 * 8;
}

// Returns `bits` planes of PlaneStride(codes.size()) words.
std::vector<Word> ToPlanes(std::span<const std::uint32_t> codes, std::uint32_t bits);

// Writes 64 codes for each word.
void DecodePlanes(Planes planes, std::size_t words, std::uint32_t* out);

// Writes the codes where `chosen` is set, and up to kWriteAhead more.
void SelectCodes(Planes planes, const Word* chosen, std::size_t words, std::uint32_t* out);

// Writes the codes at a few positions.
void PickCodes(Planes planes, std::span<const std::uint16_t> positions, std::uint32_t* out);

// MatchRanges reads and writes whole multiples of this many words.
inline constexpr std::size_t kMatchWords = 32;

// Clears each bit of `mask` whose code is in none of the ranges.
void MatchRanges(Planes planes, std::size_t words, std::span<const CodeRange> ranges, Word* mask);

inline constexpr std::size_t kLeastSetWords = 16;

// Clears each bit of `mask` whose code's bit is clear in `wanted`. The cost hardly depends on how
// many codes are wanted. Requires: `wanted` has 2^bits bits, and at least kLeastSetWords words.
void MatchSet(Planes planes, std::size_t words, const Word* wanted, Word* mask);

}  // namespace shellcube::fragment
