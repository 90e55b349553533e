#include "cluster/placement/heirs.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <vector>

#include "base/file_digest.h"
#include "cluster/placement/holders.h"
#include "cluster/snapshot.h"

namespace shellcube::cluster {
namespace {

const pb::Shard* Successor(const ShardIndex<const pb::Shard>& shards, pb::ShardKey key) {
  for (; !shards.contains(IdOf(key)); key.set_id(2 * key.id())) {
    if (key.kind() != pb::SHARD_KIND_SLICE || key.id() == 0) return nullptr;
  }
  return shards.at(IdOf(key));
}

void AddHolders(pb::File& file, const auto& nodes) {
  for (const std::uint32_t node : nodes) {
    if (!std::ranges::contains(file.holders(), node)) file.add_holders(node);
  }
}

}  // namespace

void AddHeirs(const pb::State& newer, pb::State& older) {
  absl::flat_hash_map<Digest, std::vector<std::uint32_t>> holders;
  for (const pb::Shard& shard : ShardsOf(newer)) {
    for (const pb::File& file : shard.files()) {
      std::ranges::copy(file.holders(), std::back_inserter(holders[DigestOf(file)]));
    }
  }
  older.clear_filling();
  const auto shards = IndexShards(newer);
  for (pb::Shard& shard : MutableShardsOf(older)) {
    std::vector<std::uint32_t> stand_ins;
    if (const pb::Shard* successor = Successor(shards, shard.key())) {
      *shard.mutable_homes() = successor->homes();
      if (AwaitsHome(newer, *successor)) stand_ins = CompleteHolders(*successor);
    }
    for (pb::File& file : *shard.mutable_files()) {
      AddHolders(file, holders[DigestOf(file)]);
      AddHolders(file, shard.homes());
      AddHolders(file, stand_ins);
    }
  }
  absl::flat_hash_set<std::uint32_t> known;
  for (const pb::Node& node : older.nodes()) known.insert(node.id());
  for (const pb::Node& node : newer.nodes()) {
    if (!known.contains(node.id())) *older.add_nodes() = node;
  }
}

}  // namespace shellcube::cluster
