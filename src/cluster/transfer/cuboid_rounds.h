// The changes that add and drop learned cuboids. Other writers wait only for their commits.
//
// Each requires a change that holds TABLE_LOCK_LEARN, and returns the table's layout afterwards.
// code::kConflict means that the table has been dropped or emptied, or has given up its cubes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <set>
#include <span>

#include "cluster/catalog/change.h"
#include "cube/chooser.h"

namespace shellcube::cluster {

// Null if it can't have cuboids now.
const pb::Table* TableForCuboids(const pb::State& state, TableId id);

struct Round {
  std::span<const cube::NewCuboid> cuboids;
  std::size_t fragments = 1;          // That all the table's learned cuboids share.
  std::size_t spread = 1;             // The most of those that it adds to.
  std::function<Status()> may_retry;  // As in CuboidWork.
};

struct RoundOutcome {
  pb::Layout layout;
  std::set<std::uint32_t> fragments;  // That were given a file.
  std::size_t built = 0;
  std::size_t given_up = 0;  // For their size. The layout remembers them.
};

// Commits the cuboids as pending, so that every later batch adds to them. Then it scans the version
// of that commit, and commits those cells too. It builds none if any fact was removed in between.
Result<RoundOutcome> BuildRound(net::Network& network, Change& change, TableId id,
                                const Round& round);

// Drops what an unfinished round has left.
Result<pb::Layout> DropPending(Change& change, TableId id);

// Drops those cuboids, and rewrites their fragments without them. It also merges the files of the
// `grown` fragments. Any cuboid in either that has lost a file, or was given up, is dropped too.
Result<pb::Layout> DropAndMerge(net::Network& network, Change& change, TableId id,
                                std::span<const std::uint32_t> dropped,
                                const std::set<std::uint32_t>& grown);

}  // namespace shellcube::cluster
