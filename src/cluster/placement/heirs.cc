#include "cluster/placement/heirs.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <vector>

#include "base/file_digest.h"
#include "cluster/placement/holders.h"
#include "cluster/snapshot.h"
#include "cluster/transfer/files.h"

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

std::vector<std::uint32_t> HeirsInRing(const pb::State& newer,
                                       const google::protobuf::RepeatedField<std::uint32_t>& homes,
                                       std::uint32_t start) {
  const auto& ring = newer.ring();
  std::vector<std::uint32_t> heirs;
  const auto add = [&](std::uint32_t node) {
    if (heirs.size() < kCopies && !std::ranges::contains(heirs, node)) heirs.push_back(node);
  };
  for (const std::uint32_t home : homes) {
    if (std::ranges::contains(ring, home)) add(home);
  }
  for (int step = 0; step < ring.size() && heirs.size() < kCopies; ++step) {
    add(ring[static_cast<int>((start + step) % ring.size())]);
  }
  return heirs;
}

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
    } else {
      const auto heirs = HeirsInRing(newer, shard.homes(), shard.key().id());
      shard.mutable_homes()->Assign(heirs.begin(), heirs.end());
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
