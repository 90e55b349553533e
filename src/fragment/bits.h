// Kernels on bitmaps. Bit i is bit i % 64 of word i / 64. Each may write a few words, or up to
// kWriteAhead values, past its result.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace shellcube::fragment {

using Word = std::uint64_t;

inline constexpr std::size_t kWriteAhead = 64;

constexpr std::size_t WordsFor(std::size_t bits) { return (bits + 63) / 64; }
constexpr bool TestBit(const Word* bits, std::size_t at) {
  return ((bits[at / 64] >> (at % 64)) & 1) != 0;
}
constexpr void SetBit(Word* bits, std::size_t at) { bits[at / 64] |= Word{1} << (at % 64); }

std::size_t CountBits(const Word* bits, std::size_t words);

bool HasBits(const Word* bits, std::size_t words);

// `out` becomes `a` and `b`, or with `invert`, `a` and not `b`. It may be either.
void Intersect(const Word* a, const Word* b, bool invert, std::size_t words, Word* out);

// Adds `bits` to `out`.
void Unite(const Word* bits, std::size_t words, Word* out);

// Packs together the bits of `bits` where `where` is set, after `skip` zeros (fewer than 64).
// Returns the length of the result, whose last word ends in zeros.
std::size_t Extract(const Word* bits, const Word* where, std::size_t words, std::size_t skip,
                    Word* out);

// The inverse: puts `packed`, from its bit `skip` on, where `where` is set, and zeros elsewhere.
void Deposit(const Word* packed, std::size_t skip, const Word* where, std::size_t words, Word* out);

// Lists the set bits, of which there are `count`. Requires: at most 1,024 words.
void Positions(const Word* bits, std::size_t words, std::size_t count, std::uint16_t* out);

// Keeps values[i] where bit i is set, or clear if `invert`, and returns how many.
std::size_t Keep(const std::uint32_t* values, std::size_t n, const Word* bits, bool invert,
                 std::uint32_t* out);

// The inverse: writes n values, taking the next of `values` at each set bit. At a clear bit it
// writes `gap`, or without one repeats the last, which before any set bit is values[-1].
void Expand(const std::uint32_t* values, const Word* bits, std::size_t n,
            std::optional<std::uint32_t> gap, std::uint32_t* out);

}  // namespace shellcube::fragment
