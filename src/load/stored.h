// A table's dictionary and its list of withdrawn entities, on the nodes. Both are kept as
// dictionary deltas: the withdrawn are the `values` of the entity's column.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <vector>

#include "cluster/files.h"
#include "proto/dictionary.pb.h"

namespace shellcube::load {

// The table's one shard of that kind.
const pb::Shard& SoleShard(const pb::Table& table, pb::ShardKind kind);

Result<pb::DictionaryDelta> FetchDeltas(cluster::Files& files, const pb::Shard& shard);
Result<absl::flat_hash_set<std::int64_t>> FetchWithdrawn(cluster::Files& files,
                                                         const pb::Shard& shard);

// Stores the delta unless it is empty, and adds to `additions` a shard with only that file.
Status StoreDelta(cluster::Files& files, std::uint64_t change, const pb::Shard& shard,
                  const pb::DictionaryDelta& delta, std::vector<pb::Shard>& additions);

}  // namespace shellcube::load
