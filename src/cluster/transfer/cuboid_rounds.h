// The changes that add learned cuboids, give them the batches that they lack, and drop them. Each
// works on the version that its change began with. Loads never wait for one. A removal waits only
// for its commit, which first takes away any facts that were removed meanwhile.
//
// Each requires a change that holds TABLE_LOCK_LEARN, and returns the table's layout afterwards.
// code::kConflict means that the table has been dropped or emptied, or has given up its cubes.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <set>
#include <span>

#include "cluster/commit/change.h"
#include "cube/chooser.h"
#include "cube/kinds.h"

namespace shellcube::cluster {

// Null if it can't have cuboids now.
const pb::Table* TableForCuboids(const pb::State& state, TableId id);

struct Round {
  std::span<const cube::NewCuboid> cuboids;  // Of one kind.
  std::size_t fragments = 1;                 // That all the table's cuboids of that kind share.
  std::size_t spread = 1;                    // The most of those that it adds to.
  std::uint32_t entities = 0;                // An estimate of the table's.
  std::function<Status()> may_retry;         // As in CuboidWork.
  std::function<Status()> before_commit;
};

struct RoundOutcome {
  pb::Layout layout;
  std::set<std::uint32_t> fragments;  // That were given a file.
  std::size_t built = 0;
  std::size_t given_up = 0;  // The layout remembers why.
  // It changed nothing, since a purge had overtaken a removal, or the cuboids had been emptied, or
  // a load had given them its batch.
  bool is_lost = false;
};

// The new cuboids get the batches that the others of their kind have.
Result<RoundOutcome> BuildRound(net::Network& network, Change& change, TableId id,
                                const Round& round);

// Whether CatchUp would read all of the table's facts.
bool MustStartAgain(const pb::Table& table, cube::Kind kind);
// Gives those cuboids every batch.
Result<RoundOutcome> CatchUp(net::Network& network, Change& change, TableId id, cube::Kind kind);

// The same inside a load's change, whose lock will do. The load commits the cells by making the
// edit after its own. That changes nothing if a round has committed meanwhile, and a round that
// commits afterwards is lost. The deadline is as in CuboidWork. Requires: `state` is as the load
// will leave it, those cuboids lag there, and the change outlives the edit.
using CuboidEdit = std::move_only_function<Status(pb::State&)>;
Result<CuboidEdit> CatchUpWithin(net::Network& network, Change& change, const pb::State& state,
                                 TableId id, cube::Kind kind,
                                 std::chrono::steady_clock::time_point deadline);

// Drops those cuboids, and rewrites their fragments without them. It also merges the files of the
// `grown` fragments. Any cuboid in either that has lost a file, or was given up, is dropped too.
Result<pb::Layout> DropAndMerge(net::Network& network, Change& change, TableId id,
                                std::span<const std::uint32_t> dropped,
                                const std::set<std::uint32_t>& grown);

}  // namespace shellcube::cluster
