// Chooses a loaded table's layout again, and rebuilds its files to match.
#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "cluster/commit/change.h"
#include "cluster/transfer/files.h"
#include "fragment/facts.h"

namespace shellcube::cluster {

// Its facts. While its cubes are given up, marked rows count too.
std::uint64_t RowsOf(const pb::Table& table);

// Of two versions of a table. Facts come only in batches, so the count shows any removal.
bool HasOnlyGained(const pb::Table& before, const pb::Table& after);

// Only the batches that `table` has gained since it was `before`. It is only for a build.
pb::Table LaterBatches(const pb::Table& before, pb::Table table);

// Whether `rows` is so far past what the layout was chosen for that it should be chosen again.
bool Outgrows(const pb::Table& table, std::uint64_t rows);

// Makes the table outgrow its layout, so that the controller builds a new one beside loads.
void AskForNewLayout(pb::Table& table);

// About `wanted_rows` of the stored facts, at random from slices that have `from_rows` in all.
Result<fragment::Facts> SampleRuns(const pb::Table& table, Files& files, std::size_t wanted_rows,
                                   std::size_t from_rows);

using LayoutChooser = std::function<Result<pb::Layout>(const pb::Table&, Files&)>;

// From a sample of the stored facts.
Result<pb::Layout> LayoutFromRuns(const pb::Table& table, Files& files);

// A whole change, which commits a new layout of the same epoch. Runs are rewritten only if the
// fragmentation dimensions differ, and the table has no marks. With TABLE_LOCK_NONE, loads wait
// only while their own batches are added to the new cubes, but if facts are removed meanwhile it
// starts again with TABLE_LOCK_REWRITE. Requires: `options` has a table, and one of those locks.
Status Relayout(Cluster& cluster, ChangeOptions options,
                const LayoutChooser& choose = LayoutFromRuns);

// Gives each of the table's shards that is in `rebuilt` exactly the files listed there.
void ReplaceFiles(pb::Table& table, std::span<const pb::Shard> rebuilt);

// Puts `output`'s files where the first of `input`'s was, in place of them all. False, with no
// change, if `shard` lacks any of those.
[[nodiscard]] bool ReplaceMerged(pb::Shard& shard, const pb::Shard& input, const pb::Shard& output);

}  // namespace shellcube::cluster
