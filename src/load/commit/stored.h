// A table's dictionary and its list of withdrawn entities, on the nodes. Both are kept as
// dictionary deltas: the withdrawn are the `values` of the entity's column.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <vector>

#include "cluster/transfer/files.h"
#include "proto/dictionary.pb.h"

namespace shellcube::load {

// A part does without a larger dictionary. That is mostly a text entity's, of which it uses little.
inline constexpr std::uint64_t kMostFetchedBytes = 32 << 20;

std::uint64_t BytesOf(const pb::Shard& shard);

// The table's one shard of that kind.
const pb::Shard& SoleShard(const pb::Table& table, pb::ShardKind kind);

Result<pb::DictionaryDelta> FetchDeltas(cluster::Files& files, const pb::Shard& shard);
Result<absl::flat_hash_set<std::int64_t>> FetchWithdrawn(cluster::Files& files,
                                                         const pb::Shard& shard);

// Stores the delta unless it is empty, and adds to `additions` a shard with only that file.
Status StoreDelta(cluster::Files& files, std::uint64_t change, const pb::Shard& shard,
                  const pb::DictionaryDelta& delta, std::vector<pb::Shard>& additions);

// A shard with the same contents, in copies enough that `readers` don't swamp its three homes. They
// last as long as the change. If they aren't needed, or can't be made, it is `shard` itself.
pb::Shard CopiedForReaders(cluster::Files& files, std::uint64_t change, const pb::Shard& shard,
                           const cluster::Nodes& nodes, std::size_t readers);

}  // namespace shellcube::load
