// Makes and checks a pb::Screen.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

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
// With a floor, that set's other aggregates.
inline constexpr int kAllRowsAt = 1;
inline constexpr int kFloorAt = 2;

struct ScreenKey {
  const pb::Expr* expr = nullptr;
  double values = 1;  // An estimate of how many it has.
};

// `candidates` has a column for each key, or none, and its rows are distinct. The screen takes as
// many of the first as its codes can tell apart, and puts them in an order of its own.
pb::Screen MakeScreen(std::span<const ScreenKey> keys, std::span<const Column> candidates,
                      std::uint32_t bucket_bits);

// A column for each key, with a row for each candidate. Requires: it came from MakeScreen.
std::vector<Column> CandidateKeys(const pb::Screen& screen);

// Its codes may pass 64 bits and wrap, so that no key is short of digits, and it drops some bits of
// their hashes. So other groups may share a candidate's slot. It has no candidates yet.
// Requires: 1 <= dropped_bits <= 48.
pb::Screen MakeLooseScreen(std::span<const ScreenKey> keys, std::uint32_t dropped_bits);
// Of some groups, with the dropped bits shifted out.
WorkVector<std::int64_t> LooseHashes(const pb::Screen& screen, std::span<const Column> groups);
// The hashes are as LooseHashes gives them, and may repeat.
pb::Screen WithLooseCandidates(pb::Screen screen, WorkVector<std::int64_t> hashes);

// Every node is sent the candidates, so each is packed as the step to its code from the one before,
// which may wrap. In a loose screen, a code is what LooseHashes gives. Otherwise it has the places
// of a candidate's values among those listed, in mixed radix, with the longest list's the highest.
WorkVector<std::uint64_t> CandidateHashes(const pb::Screen& screen);

// A filter that passes the rows of these slots. It has only the candidates that bear on them.
pb::Screen Wanting(const pb::Screen& census, WorkVector<std::int64_t> slots);
pb::ValueSet FirstSlots(std::int64_t count);

// Of a value that its key doesn't list, counting from the first spare digit.
inline std::uint32_t SpareDigit(Value value, std::uint32_t spare) {
  return (static_cast<std::uint64_t>(value.value_or(-1)) + 1) % spare;
}
// What each key's digit is multiplied by, in a hash.
WorkVector<std::uint64_t> WeightsOf(const pb::Screen& screen);
inline std::int64_t SlotsOf(const pb::Screen& screen) {
  return screen.candidates_size() + (std::int64_t{1} << screen.bucket_bits());
}
std::int64_t SizeOf(const pb::ValueSet& slots);
inline bool IsCensus(const pb::Cuboid& cuboid) {
  return cuboid.has_screen() && !cuboid.screen().has_wanted();
}

inline bool HasFloor(const pb::Cuboid& cuboid) { return cuboid.screen().rows_for_a_floor() != 0; }
inline bool SeeksRepeats(const pb::Cuboid& cuboid) { return cuboid.screen().has_repeats(); }

// Whether the screen's numbers, and a census's sets, are as pb::Screen says.
// Requires: the cuboid is valid otherwise, and `wanted` is in order.
bool HasSoundScreen(const pb::Cuboid& cuboid);

}  // namespace shellcube::query
