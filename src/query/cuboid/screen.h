// Makes and checks a pb::Screen.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/column.h"
#include "proto/cuboid.pb.h"

namespace shellcube::query {

// A first census is cheap, since a sample can't tell a large group from one participant's.
inline constexpr std::uint32_t kMostFirstBucketBits = 23;
// A node keeps a byte for each bucket of a census's window, and a merger three. Each takes a scan.
inline constexpr std::uint32_t kWindowBits = 26;
inline constexpr std::uint32_t kMostBucketBits = kWindowBits + 2;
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

std::vector<std::uint64_t> RadicesOf(const pb::Screen& screen);
inline std::int64_t SlotsOf(const pb::Screen& screen) {
  return screen.candidates_size() + (std::int64_t{1} << screen.bucket_bits());
}
std::int64_t SizeOf(const pb::ValueSet& slots);
inline std::uint32_t WindowsOf(const pb::Screen& screen) {
  return 1U << (std::max(screen.bucket_bits(), kWindowBits) - kWindowBits);
}
inline bool IsCensus(const pb::Cuboid& cuboid) {
  return cuboid.has_screen() && !cuboid.screen().has_wanted();
}

// Whether the screen's numbers, and a census's sets, are as pb::Screen says.
// Requires: the cuboid is valid otherwise, and `wanted` is in order.
bool HasSoundScreen(const pb::Cuboid& cuboid);

}  // namespace shellcube::query
