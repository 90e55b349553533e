// Takes facts out of a table by marking them. No run is written: cluster/erasure/purge.h does
// that.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "cluster/commit/change.h"
#include "cluster/transfer/cuboid_upkeep.h"

namespace shellcube::cluster {

struct Marking {
  pb::RowDrop rows;         // Entities, or one mark. Empty if no file can have anything of them.
  std::uint64_t facts = 0;  // That the table loses.
  bool is_counted = false;  // Otherwise `facts` says nothing.
  std::vector<pb::Shard> key_runs;  // New files of its slices.
  struct Cubes {
    std::vector<pb::Shard> groups;  // The fragments that change, each with all its files.
    std::vector<CuboidSet> learned;
    bool is_worn = false;  // The groups have lost most of their minima and maxima.
  };
  std::optional<Cubes> cubes;  // Nothing, if they are given up.

  // Requires: the state has that table, and is about to be committed as `epoch`.
  void ApplyTo(pb::State& state, TableId id, Epoch epoch) const;
};

// Finds the table's facts among `rows`, which are entities or one mark. It writes nothing.
Result<Marking> FindFacts(net::Network& network, const Change& change, const pb::Table& table,
                          const pb::RowDrop& rows);

// Each value that the column has among `rows`, even if those are no facts but stay for a release.
Result<std::vector<std::int64_t>> FindStoredValues(net::Network& network, std::uint64_t change,
                                                   const Nodes& nodes, const pb::Table& table,
                                                   const pb::RowDrop& rows, ColumnId column);

// Finds the earlier facts that equal a row of the table's last batch in those columns, and stores
// their keys. `batch_runs` are that batch's.
Result<Marking> FindReplacedFacts(net::Network& network, const Change& change,
                                  const pb::Table& table, std::span<const pb::Shard> batch_runs,
                                  std::span<const std::uint32_t> columns);

// Reads the runs, and writes nothing.
Result<std::uint64_t> CountMarkedRows(net::Network& network, std::uint64_t change,
                                      const Nodes& nodes, const pb::Table& table);

// Records that count in a table whose facts are uncounted. If that fails, they stay so until the
// purge. Requires: its files are stored.
void RecountFacts(net::Network& network, std::uint64_t change, const Nodes& nodes,
                  pb::Table& table);

// Writes the cubes without those facts, if there is room.
// Requires: `change` has the table's TABLE_LOCK_REWRITE, or the marking goes through Extend.
Status AdjustCubes(net::Network& network, const Change& change, const pb::Table& table,
                   Marking& marking);

// Whether a marking that was made for `before`, under no lock, can be extended to `now`. Loads and
// compaction allow it, but no other removal, and no change to the columns or the choice of cubes.
bool CanExtend(const pb::Table& before, const pb::Table& now);

// The same marking for `now`, in which `mark` stands for what it marked. Only the batches that the
// table has gained are read.
// Requires: CanExtend, `now` is locked, and the marking has one mark, some facts and its cubes.
Result<Marking> Extend(net::Network& network, std::uint64_t change, const Nodes& nodes,
                       const pb::Table& before, const pb::Table& now, Marking marking,
                       const pb::Mark& mark);

}  // namespace shellcube::cluster
