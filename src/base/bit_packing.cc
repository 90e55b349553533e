#include "base/bit_packing.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

namespace shellcube {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::size_t kGroup = 8;  // So many values of any width fill whole bytes.
constexpr std::uint64_t kLowBits = 0x0101'0101'0101'0101;

// Inlined with a constant width and count, these have no loop or variable shift.
[[gnu::always_inline]] inline void PackSome(const std::int64_t* values, std::size_t count,
                                            std::uint64_t base, unsigned width, char* out) {
  std::uint64_t word = 0;
  unsigned filled = 0;
#pragma GCC unroll 8
  for (std::size_t i = 0; i < count; ++i) {
    word |= (static_cast<std::uint64_t>(values[i]) - base) << filled;
    filled += width;
    if (filled + width <= 64 && i + 1 < count) continue;
    std::memcpy(out, &word, sizeof word);
    out += filled / 8;
    word = filled >= 64 ? 0 : word >> (filled & ~7U);
    filled &= 7;
  }
}

[[gnu::always_inline]] inline void UnpackSome(const char* __restrict in, std::uint64_t base,
                                              unsigned width, std::int64_t* __restrict values,
                                              std::size_t count) {
  const std::uint64_t mask = width == 64 ? ~std::uint64_t{0} : (std::uint64_t{1} << width) - 1;
#pragma GCC unroll 8
  for (std::size_t i = 0; i < count; ++i) {
    std::uint64_t word = 0;
    std::memcpy(&word, in + (i * width / 8), sizeof word);
    values[i] = static_cast<std::int64_t>(base + ((word >> (i * width % 8)) & mask));
  }
}

template <unsigned kWidth>
void PackGroups(const std::int64_t* values, std::size_t groups, std::uint64_t base, char* out) {
  for (std::size_t i = 0; i < groups; ++i) {
    PackSome(values + (i * kGroup), kGroup, base, kWidth, out + (i * kWidth));
  }
}

template <unsigned kWidth>
void UnpackGroups(const char* in, std::uint64_t base, std::int64_t* values, std::size_t groups) {
  for (std::size_t i = 0; i < groups; ++i) {
    UnpackSome(in + (i * kWidth), base, kWidth, values + (i * kGroup), kGroup);
  }
}

struct Codec {
  decltype(&PackGroups<0>) pack;
  decltype(&UnpackGroups<0>) unpack;
};

constexpr auto kCodecs = []<unsigned... kWidth>(std::integer_sequence<unsigned, kWidth...>) {
  return std::array{Codec{PackGroups<kWidth>, UnpackGroups<kWidth>}...,
                    Codec{PackGroups<64>, UnpackGroups<64>}};
}(std::make_integer_sequence<unsigned, kMaxNarrowWidth + 1>());

const Codec& CodecOf(unsigned width) { return kCodecs[std::min(width, kMaxNarrowWidth + 1)]; }

}  // namespace

void PackBits(std::span<const std::int64_t> values, std::uint64_t base, unsigned width, char* out) {
  const std::size_t groups = values.size() / kGroup;
  CodecOf(width).pack(values.data(), groups, base, out);
  PackSome(values.data() + (groups * kGroup), values.size() % kGroup, base, width,
           out + (groups * width));
}

void UnpackBits(const char* in, std::uint64_t base, unsigned width,
                std::span<std::int64_t> values) {
  const std::size_t groups = values.size() / kGroup;
  CodecOf(width).unpack(in, base, values.data(), groups);
  UnpackSome(in + (groups * width), base, width, values.data() + (groups * kGroup),
             values.size() % kGroup);
}

void PackFlags(std::span<const std::uint8_t> flags, char* out) {
  const auto pack = [](const std::uint8_t* some, std::size_t count) {
    std::uint64_t bytes = 0;
    std::memcpy(&bytes, some, count);
    return static_cast<char>((bytes * 0x0102'0408'1020'4080) >> 56);  // Byte i goes to bit 56 + i.
  };
  const std::size_t groups = flags.size() / kGroup;
  for (std::size_t i = 0; i < groups; ++i) out[i] = pack(&flags[i * kGroup], kGroup);
  if (const std::size_t rest = flags.size() % kGroup; rest != 0) {
    out[groups] = pack(&flags[groups * kGroup], rest);
  }
}

void UnpackFlags(const char* in, std::span<std::uint8_t> flags) {
  const auto unpack = [](char bits, std::uint8_t* some, std::size_t count) {
    // Byte i keeps bit i, which then carries into its top bit.
    const std::uint64_t own = (static_cast<std::uint8_t>(bits) * kLowBits) & 0x8040'2010'0804'0201;
    const std::uint64_t bytes = ((own + (0x7f * kLowBits)) >> 7) & kLowBits;
    std::memcpy(some, &bytes, count);
  };
  const std::size_t groups = flags.size() / kGroup;
  for (std::size_t i = 0; i < groups; ++i) unpack(in[i], &flags[i * kGroup], kGroup);
  if (const std::size_t rest = flags.size() % kGroup; rest != 0) {
    unpack(in[groups], &flags[groups * kGroup], rest);
  }
}

}  // namespace shellcube
