// Merges large partials a hash partition at a time, on several threads.
#pragma once

#include <cstddef>
#include <vector>

#include "proto/cuboid.pb.h"
#include "query/partial.h"

namespace shellcube::query {

inline constexpr std::size_t kMergePartitionRows = 1 << 15;

// What Merge gives, with the groups in another order. Small partials start no thread.
Partial MergeInPartitions(const pb::Cuboid& cuboid, std::vector<Partial> parts, std::size_t threads,
                          std::size_t partition_rows = kMergePartitionRows);

}  // namespace shellcube::query
