#include "controller/retired.h"

#include <absl/container/flat_hash_set.h>

#include <utility>

#include "base/file_digest.h"
#include "cluster/placement/heirs.h"
#include "cluster/placement/pinned_files.h"

namespace shellcube::controller {

pb::State RetiredFiles(const pb::State& latest, std::span<const cluster::Snapshot> pinned) {
  pb::State retired;
  if (pinned.empty()) return retired;
  *retired.mutable_nodes() = latest.nodes();
  *retired.mutable_ring() = latest.ring();
  pb::Table& listing = *retired.add_tables();

  absl::flat_hash_set<std::pair<cluster::ShardId, Digest>> seen;
  const auto is_new = [&](const pb::Shard& shard, const pb::File& file) {
    return seen.emplace(cluster::IdOf(shard.key()), DigestOf(file)).second;
  };
  for (const pb::Shard& shard : cluster::ShardsOf(latest)) {
    for (const pb::File& file : shard.files()) is_new(shard, file);
  }
  for (const cluster::Snapshot& version : pinned) {
    pb::State older = version.state;
    cluster::AddHeirs(latest, older);
    for (pb::Shard& shard : cluster::MutableShardsOf(older)) {
      for (const pb::File& file : std::exchange(*shard.mutable_files(), {})) {
        if (is_new(shard, file)) *shard.add_files() = file;
      }
      if (!shard.files().empty()) *listing.add_shards() = std::move(shard);
    }
    // The next controller needs it, to know what to keep.
    pb::Shard& record = *listing.add_shards();
    *record.add_files() = cluster::StateFileOf(latest, version.root);
    for (const std::uint32_t heir : cluster::HeirsInRing(latest, version.root.state().holders()))
      record.add_homes(heir);
  }
  return retired;
}

}  // namespace shellcube::controller
