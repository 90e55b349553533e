// One committed version of the cluster.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <ranges>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/ids.h"
#include "proto/state.pb.h"

namespace shellcube::cluster {

struct Snapshot {
  pb::Root root;
  pb::State state;
};

// A pin: clean-up keeps the version's files while any copy of the pointer lives. That rests on a
// lease in the catalog, so a process that was paused or cut off may find files gone, never wrong.
// An old pin delays the purge of withdrawn facts, so don't keep one that isn't in use.
using SnapshotPtr = std::shared_ptr<const Snapshot>;

// Whether it is a table of facts, and neither an analyst's (cluster/derived/tables.h) nor the
// frozen copy of an earlier release (cluster/erasure/thaw.h).
inline bool IsLive(const pb::Table& table) { return table.origin() == 0 && !table.has_derived(); }

template <class StateOrBackup>
auto LiveTables(const StateOrBackup& state) {
  return state.tables() | std::views::filter(IsLive);
}

// Each gives null if there is none. Only a live table is found by its name.
const pb::Node* FindNode(const pb::State& state, NodeId id);
const pb::Table* FindTable(const pb::State& state, std::string_view name);
pb::Table* FindTable(pb::State& state, TableId id);
const pb::Shard* FindShard(const pb::Table& table, pb::ShardKind kind, std::uint32_t id);
pb::Shard* FindShard(pb::State& state, const pb::ShardKey& key);

using ShardId = std::tuple<std::uint32_t, int, std::uint32_t>;
inline ShardId IdOf(const pb::ShardKey& key) { return {key.table(), key.kind(), key.id()}; }

// For many look-ups. Valid until a shard is removed.
template <class Shard>
using ShardIndex = absl::flat_hash_map<ShardId, Shard*>;
ShardIndex<const pb::Shard> IndexShards(const pb::State& state);
ShardIndex<pb::Shard> IndexMutableShards(pb::State& state);

// Every shard of every table, and of what is shared.
inline auto ShardsOf(const pb::State& state) {
  std::vector<decltype(&state.shared_rows())> lists;
  for (const pb::Table& table : state.tables()) lists.push_back(&table.shards());
  lists.push_back(&state.shared_rows());
  return std::move(lists) | std::views::transform([](auto* list) -> auto& { return *list; }) |
         std::views::join;
}
inline auto MutableShardsOf(pb::State& state) {
  std::vector<decltype(state.mutable_shared_rows())> lists;
  for (pb::Table& table : *state.mutable_tables()) lists.push_back(table.mutable_shards());
  lists.push_back(state.mutable_shared_rows());
  return std::move(lists) | std::views::transform([](auto* list) -> auto& { return *list; }) |
         std::views::join;
}

// For messages, such as "slice 37 of table visits".
std::string Describe(const pb::State& state, const pb::ShardKey& key);

}  // namespace shellcube::cluster
