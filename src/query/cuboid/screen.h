// Makes and checks a pb::Screen.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/column.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"

namespace shellcube::query {

// It is odd, so multiplying by it is one to one: a code's hash is as exact as the code.
inline constexpr std::uint64_t kHashFactor = 0x9e3779b97f4a7c15;

// A node keeps and sends a byte for each bucket. More cost as much as exchanging every row's hash.
inline constexpr std::uint32_t kMostBucketBits = 23;
// The hashes of a Screen::Repeats are chosen by so many of their top bits.
inline constexpr std::uint32_t kStretchBits = 16;
// A census with aggregates for each bucket has ten to fifty times those bytes.
inline constexpr std::uint32_t kMostTotalledBucketBits = 18;

// A census's sets.
inline constexpr int kCandidatesSet = 0;
inline constexpr int kBucketsSet = 1;
inline constexpr int kRestSet = 2;

struct ScreenKey {
  const pb::Expr* expr = nullptr;
  double values = 1;  // An estimate of how many it has.
};

// `candidates` has a column for each key, or none, and its rows are distinct. The screen takes as
// many of the first as its codes can tell apart.
pb::Screen MakeScreen(std::span<const ScreenKey> keys, std::span<const Column> candidates,
                      std::uint32_t bucket_bits);

// Its codes may pass 64 bits and wrap, so that no key is short of digits, and it drops some bits of
// their hashes. So other groups may share a candidate's slot, and candidates may share a hash.
// Requires: 1 <= dropped_bits <= 48.
pb::Screen MakeLooseScreen(std::span<const ScreenKey> keys, std::span<const Column> candidates,
                           std::uint32_t dropped_bits);

// Of a value that its key doesn't list, counting from the first spare digit.
inline std::uint32_t SpareDigit(Value value, std::uint32_t spare) {
  return (static_cast<std::uint64_t>(value.value_or(-1)) + 1) % spare;
}
WorkVector<std::uint64_t> RadicesOf(const pb::Screen& screen);
inline std::int64_t SlotsOf(const pb::Screen& screen) {
  return screen.candidates_size() + (std::int64_t{1} << screen.bucket_bits());
}
std::int64_t SizeOf(const pb::ValueSet& slots);
inline bool IsCensus(const pb::Cuboid& cuboid) {
  return cuboid.has_screen() && !cuboid.screen().has_wanted();
}

inline bool SeeksRepeats(const pb::Cuboid& cuboid) { return cuboid.screen().has_repeats(); }

// Whether the screen's numbers, and a census's sets, are as pb::Screen says.
// Requires: the cuboid is valid otherwise, and `wanted` is in order.
bool HasSoundScreen(const pb::Cuboid& cuboid);

}  // namespace shellcube::query
