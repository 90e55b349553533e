#include "cluster/transfer/deltas.h"

#include "base/parallel.h"
#include "cluster/snapshot.h"
#include "schema/dictionary.h"

namespace shellcube::cluster {
namespace {

constexpr std::size_t kAtOnce = 8;  // A shard is merged once it has more deltas than this.

}  // namespace

const pb::Shard& SoleShard(const pb::Table& table, pb::ShardKind kind) {
  const pb::Shard* shard = FindShard(table, kind, 0);
  SC_CHECK(shard != nullptr);
  return *shard;
}

std::uint64_t BytesOf(const pb::Shard& shard) {
  std::uint64_t bytes = 0;
  for (const pb::File& file : shard.files()) bytes += file.bytes();
  return bytes;
}

Result<pb::DictionaryDelta> FetchDeltas(Files& files, const pb::Shard& shard) {
  std::vector<Bytes> deltas(shard.files_size());
  SC_TRY(ParallelFor(deltas.size(), kAtOnce, [&](std::size_t i) -> Status {
    deltas[i] = SC_TRY(files.Get(shard.files(static_cast<int>(i))));
    return {};
  }));
  return schema::JoinDeltas(deltas);
}

Status StoreDelta(Files& files, std::uint64_t change, const pb::Shard& shard,
                  const pb::DictionaryDelta& delta, std::vector<pb::Shard>& additions) {
  if (delta.columns().empty()) return {};
  pb::Shard added = shard;
  added.clear_files();
  *added.add_files() = SC_TRY(files.Put(change, shard, Bytes::Own(schema::EncodeDelta(delta))));
  additions.push_back(std::move(added));
  return {};
}

}  // namespace shellcube::cluster
