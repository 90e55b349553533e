// What loads read of a table's dictionary and its list of withdrawn entities.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <vector>

#include "cluster/transfer/deltas.h"

namespace shellcube::load {

// A part does without a larger dictionary. That is mostly a text entity's, of which it uses little.
inline constexpr std::uint64_t kMostFetchedBytes = 32 << 20;

using cluster::BytesOf;
using cluster::SoleShard;

Result<absl::flat_hash_set<std::int64_t>> FetchWithdrawn(cluster::Files& files,
                                                         const pb::Shard& shard);

}  // namespace shellcube::load
