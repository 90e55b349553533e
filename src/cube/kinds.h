// The two kinds of learned cuboid, as a table's state describes them. No I/O.
//
// A load notes that they lag. They catch up after its commit, or on a busy cluster just before it.
// All those of one kind have the same batches, and no fragment has both kinds.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <set>

#include "proto/layout.pb.h"
#include "proto/state.pb.h"

namespace shellcube::cube {

enum class Kind : std::uint8_t {
  kTotals,  // While they lag, a scan of the later batches is added to them.
  kPeople,  // See cube/people.h. They don't answer while they lag.
};
inline constexpr std::array kKinds = {Kind::kTotals, Kind::kPeople};

// These are far above the numbers of a layout's groups and of their fragments.
inline constexpr std::uint32_t kFirstLearnedId = 1 << 16;
inline constexpr std::uint32_t kFirstLearnedFragment = 1 << 10;
inline constexpr std::uint32_t kFirstPeopleFragment = 1 << 12;

inline bool IsLearned(const pb::ShardKey& key) {
  return key.kind() == pb::SHARD_KIND_CUBE && key.id() >= kFirstLearnedFragment;
}
inline bool IsOfKind(const pb::ShardKey& key, Kind kind) {
  return IsLearned(key) && (key.id() >= kFirstPeopleFragment) == (kind == Kind::kPeople);
}
inline Kind KindOf(const pb::LearnedCuboid& cuboid) {
  return cuboid.has_people() ? Kind::kPeople : Kind::kTotals;
}

// The fragments of that kind, or of both.
std::set<std::uint32_t> LearnedFragments(const pb::Layout& layout, std::optional<Kind> kind = {});

// Nothing while they have every batch, or there are none.
std::optional<pb::Lag> LagOf(const pb::Layout& layout, Kind kind);
void SetLag(pb::Layout& layout, Kind kind, const std::optional<pb::Lag>& lag);
pb::Lag LagFrom(std::uint32_t first_batch, std::uint64_t facts);

// For a table that has so many `facts`, and is about to gain the batch.
void NoteBatch(pb::Layout& layout, std::uint32_t batch, std::uint64_t facts);

// An estimate, from when cuboids of people were last added, or else 0.
std::uint32_t EntitiesIn(const pb::Layout& layout);
void NoteEntities(pb::Layout& layout, std::uint32_t entities);

// The groups and learned cuboids that a file has given up for their size.
std::set<std::uint32_t> GivenUp(const pb::Table& table);

}  // namespace shellcube::cube
