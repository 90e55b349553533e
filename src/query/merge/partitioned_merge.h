// Very many groups are cut into partitions by a hash of their keys, so that one partition's fit the
// cache. Scans and merges both leave such groups in order of partition, and a merge of tables in
// that order reads and writes each of them once, from start to end.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "query/aggregate/states.h"
#include "query/merge/partial.h"

namespace shellcube::query {

inline constexpr std::size_t kPartitions = 256;

// Adds one key's share to the partitions of its rows from `first` on. Shares start from 0, and wrap
// around. `position` is the key's in its set.
void AddToPartitions(const Column& key, std::size_t position, std::size_t first,
                     std::span<std::uint8_t> partitions);

// Adds the groups of partition number `partition` to those of the ones before it.
void AppendPartition(GroupTable& all, GroupTable part, std::size_t partition);

// Whether the tables have so many groups that MergePartitions is the quicker.
bool DeservePartitions(std::span<const GroupTable> tables);

// What MergeTables gives, in order of partition. Tables that are in another order take longer.
// Requires: there is a table, and none is empty.
GroupTable MergePartitions(std::span<const StateKind> kinds, std::vector<GroupTable> tables,
                           std::size_t threads);

}  // namespace shellcube::query
