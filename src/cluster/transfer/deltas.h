// A table's dictionary and its list of withdrawn entities, on the nodes. Both are kept as
// dictionary deltas: the withdrawn are the `values` of the entity's column.
#pragma once

#include <cstdint>
#include <vector>

#include "cluster/transfer/files.h"
#include "proto/dictionary.pb.h"

namespace shellcube::cluster {

// The table's one shard of that kind. Requires: it has one.
const pb::Shard& SoleShard(const pb::Table& table, pb::ShardKind kind);

std::uint64_t BytesOf(const pb::Shard& shard);

// All of the shard's, joined.
Result<pb::DictionaryDelta> FetchDeltas(Files& files, const pb::Shard& shard);

// Stores the delta unless it is empty, and adds to `additions` a shard with only that file.
Status StoreDelta(Files& files, std::uint64_t change, const pb::Shard& shard,
                  const pb::DictionaryDelta& delta, std::vector<pb::Shard>& additions);

}  // namespace shellcube::cluster
