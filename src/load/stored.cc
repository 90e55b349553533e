#include "load/stored.h"

#include "base/parallel.h"
#include "cluster/snapshot.h"
#include "schema/dictionary.h"

namespace shellcube::load {

const pb::Shard& SoleShard(const pb::Table& table, pb::ShardKind kind) {
  const pb::Shard* shard = cluster::FindShard(table, kind, 0);
  SC_CHECK(shard != nullptr);
  return *shard;
}

Result<pb::DictionaryDelta> FetchDeltas(cluster::Files& files, const pb::Shard& shard) {
  constexpr std::size_t kAtOnce = 8;
  std::vector<Bytes> deltas(shard.files_size());
  SC_TRY(ParallelFor(deltas.size(), kAtOnce, [&](std::size_t i) -> Status {
    deltas[i] = SC_TRY(files.Get(shard.files(static_cast<int>(i))));
    return {};
  }));
  return schema::JoinDeltas(deltas);
}

Result<absl::flat_hash_set<std::int64_t>> FetchWithdrawn(cluster::Files& files,
                                                         const pb::Shard& shard) {
  const pb::DictionaryDelta delta = SC_TRY(FetchDeltas(files, shard));
  absl::flat_hash_set<std::int64_t> entities;
  for (const pb::ColumnDelta& column : delta.columns()) {
    entities.insert(column.values().begin(), column.values().end());
  }
  return entities;
}

Status StoreDelta(cluster::Files& files, std::uint64_t change, const pb::Shard& shard,
                  const pb::DictionaryDelta& delta, std::vector<pb::Shard>& additions) {
  if (delta.columns().empty()) return {};
  pb::Shard added = shard;
  added.clear_files();
  *added.add_files() = SC_TRY(files.Put(change, shard, Bytes::Own(schema::EncodeDelta(delta))));
  additions.push_back(std::move(added));
  return {};
}

}  // namespace shellcube::load
