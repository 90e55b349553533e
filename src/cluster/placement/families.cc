#include "cluster/placement/families.h"

#include <algorithm>
#include <bit>
#include <map>
#include <ranges>

#include "base/error.h"
#include "base/slice_hashes.h"

namespace shellcube::cluster {
namespace {

bool IsSlice(const pb::Shard& shard) { return shard.key().kind() == pb::SHARD_KIND_SLICE; }

std::uint64_t FactBytes(const pb::Table& table) {
  std::uint64_t bytes = 0;
  for (const pb::Shard& shard : table.shards() | std::views::filter(IsSlice)) {
    for (const pb::File& file : shard.files()) bytes += file.bytes();
  }
  return bytes;
}

std::uint32_t FinestCut(const pb::Table& table) {
  std::uint32_t most = 0;
  for (const pb::Shard& shard : table.shards() | std::views::filter(IsSlice))
    most = std::max(most, std::bit_floor(shard.key().id()));
  return most;
}

}  // namespace

const std::string& EntityOf(const pb::Table& table) {
  return table.has_derived() ? table.derived().entity() : table.schema().entity().name();
}

bool IsSlicedById(const pb::TableSchema& schema) {
  return schema.has_entity() && schema.entity().type() != pb::TYPE_TEXT;
}

std::vector<const pb::Table*> FamilyOf(const pb::State& state, const pb::Table& table) {
  std::vector<const pb::Table*> family{&table};
  if (!IsSlicedById(table.schema())) return family;
  for (const pb::Table& other : state.tables()) {
    if (other.id() != table.id() && !other.has_derived() && IsSlicedById(other.schema()) &&
        other.schema().entity().name() == EntityOf(table)) {
      family.push_back(&other);
    }
  }
  return family;
}

const pb::Table& LeaderOf(const pb::State& state, const pb::Table& table) {
  const std::vector<const pb::Table*> family = FamilyOf(state, table);
  if (family.size() == 1) return table;
  const pb::Table& leader = *std::ranges::max(family, {}, [](const pb::Table* member) {
    return std::tuple(!member->has_derived(), FactBytes(*member), ~member->id());
  });
  // Small ones would all follow the leader's first slice.
  return table.has_derived() && FinestCut(table) < FinestCut(leader) ? table : leader;
}

std::uint32_t MostSlicesOfFamily(const pb::State& state, const pb::Table& table) {
  std::uint32_t most = 0;
  for (const pb::Table* member : FamilyOf(state, table)) most = std::max(most, FinestCut(*member));
  return most;
}

bool FollowHomes(const pb::Table& leader, pb::Table& table) {
  std::map<std::uint64_t, const pb::Shard*> by_start;
  for (const pb::Shard& shard : leader.shards() | std::views::filter(IsSlice)) {
    by_start[HashesOf(SliceId{shard.key().id()}).first] = &shard;
  }
  bool changed = false;
  for (pb::Shard& shard : *table.mutable_shards() | std::views::filter(IsSlice)) {
    const auto after = by_start.upper_bound(HashesOf(SliceId{shard.key().id()}).first);
    SC_CHECK(after != by_start.begin());  // A table's slices cover every hash.
    const auto& homes = std::prev(after)->second->homes();
    if (std::ranges::equal(shard.homes(), homes)) continue;
    *shard.mutable_homes() = homes;
    changed = true;
  }
  return changed;
}

}  // namespace shellcube::cluster
