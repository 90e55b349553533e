#include "cluster/snapshot.h"

#include <algorithm>
#include <format>

namespace shellcube::cluster {
namespace {

template <class Range, class Predicate>
auto* FindIf(Range& range, Predicate matches) {
  const auto found = std::find_if(range.begin(), range.end(), matches);
  return found == range.end() ? nullptr : &*found;
}

auto Is(pb::ShardKind kind, std::uint32_t id) {
  return
      [=](const pb::Shard& shard) { return shard.key().id() == id && shard.key().kind() == kind; };
}

}  // namespace

const pb::Node* FindNode(const pb::State& state, NodeId id) {
  return FindIf(state.nodes(), [&](const pb::Node& node) { return NodeId{node.id()} == id; });
}

const pb::Table* FindTable(const pb::State& state, std::string_view name) {
  return FindIf(state.tables(), [&](const pb::Table& table) {
    return IsLive(table) && table.schema().name() == name;
  });
}

pb::Table* FindTable(pb::State& state, TableId id) {
  return FindIf(*state.mutable_tables(),
                [&](const pb::Table& table) { return TableId{table.id()} == id; });
}

const pb::Shard* FindShard(const pb::Table& table, pb::ShardKind kind, std::uint32_t id) {
  return FindIf(table.shards(), Is(kind, id));
}

pb::Shard* FindShard(pb::State& state, const pb::ShardKey& key) {
  if (key.kind() == pb::SHARD_KIND_SHARED)
    return FindIf(*state.mutable_shared_rows(), Is(key.kind(), key.id()));
  pb::Table* table = FindTable(state, TableId{key.table()});
  return table == nullptr ? nullptr : FindIf(*table->mutable_shards(), Is(key.kind(), key.id()));
}

ShardIndex<const pb::Shard> IndexShards(const pb::State& state) {
  ShardIndex<const pb::Shard> index;
  for (const pb::Shard& shard : ShardsOf(state)) index[IdOf(shard.key())] = &shard;
  return index;
}

ShardIndex<pb::Shard> IndexMutableShards(pb::State& state) {
  ShardIndex<pb::Shard> index;
  for (pb::Shard& shard : MutableShardsOf(state)) index[IdOf(shard.key())] = &shard;
  return index;
}

std::string Describe(const pb::State& state, const pb::ShardKey& key) {
  const pb::Table* table =
      FindIf(state.tables(), [&](const pb::Table& one) { return one.id() == key.table(); });
  const std::string name = table != nullptr ? table->schema().name() : std::to_string(key.table());
  switch (key.kind()) {
    case pb::SHARD_KIND_SLICE:
      return std::format("slice {} of table {}", key.id(), name);
    case pb::SHARD_KIND_CUBE:
      return std::format("cube fragment {} of table {}", key.id(), name);
    case pb::SHARD_KIND_DICTIONARY:
      return "the dictionary of table " + name;
    case pb::SHARD_KIND_WITHDRAWN:
      return "the withdrawal list of table " + name;
    case pb::SHARD_KIND_SOURCES:
      return "the list of loaded files of table " + name;
    case pb::SHARD_KIND_SHARED:
      return "a shared table or an analyst's schema";
    default:
      return "the cluster's state";
  }
}

}  // namespace shellcube::cluster
