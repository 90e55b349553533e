// Decides when a slice should move between a node's own disks. No I/O.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "store/file_name.h"

namespace shellcube::store {

struct DiskContents {
  std::vector<FileName> files;
  std::uint64_t free_bytes = 0;
};

struct DiskMove {
  std::size_t from = 0;
  std::size_t to = 0;
  std::vector<FileName> files;  // All that `from` has of one slice.
};

// How often each slice has been scanned here.
using ScanCounts = std::map<ShardName, std::uint64_t>;

// New slices are spread evenly, but those that leave a node may be mostly on one disk, and so may
// the copies that queries prefer. This gives a move if a disk has two more of some table's busy
// slices than another that has ample room. Failing that, it evens their numbers with idle ones.
std::optional<DiskMove> PlanDiskMove(std::span<const DiskContents> disks,
                                     const ScanCounts& scans = {});

}  // namespace shellcube::store
