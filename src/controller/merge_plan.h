// Decides which files to compact and which slices to split. No I/O.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "cluster/transfer/build.h"
#include "controller/liveness.h"
#include "proto/state.pb.h"

namespace shellcube::controller {

// The files of `shard` that should become one, or none. Afterwards each file is over four times the
// size of all the smaller ones together, so a shard has few, and a row is rewritten rarely. A run
// stays as it is once it has half of the rows that its homes have the memory to build. Runs of
// different periods stay apart. With nothing to merge, it gives a run of the earlier format, to be
// rewritten by itself.
std::vector<pb::File> FilesToMerge(const pb::TableSchema& schema, const pb::Shard& shard,
                                   const Liveness& liveness);

// One round's work, with at most a few merges for each node. Only shards that are at home and whole
// are touched. While a load runs, only those with very many files are.
std::vector<cluster::Merge> PlanCompaction(const pb::Table& table, const Liveness& liveness,
                                           bool loading);
std::vector<cluster::Merge> PlanSplits(const pb::State& state, const pb::Table& table,
                                       const Liveness& liveness);

// What the cluster wants for the largest table of the family, or more if any of them has more: so
// a split that has begun is always finished, and by them all.
std::uint32_t WantedSlices(const pb::State& state, const pb::Table& table);
bool NeedsSplit(const pb::Shard& shard, std::uint32_t wanted_slices);

// For each split, a like one of the files that its slice has gained since, which may be none.
std::vector<cluster::Merge> LeftToSplit(const pb::Table& table,
                                        std::span<const cluster::Merge> splits);

// Puts `outputs`, as MergeFiles gave them, in the place of the merges' inputs. A merge is left out
// if one of its inputs has gone or, for a split, if the slice has gained a file. Returns whether
// `table` changed.
bool RecordMerges(pb::Table& table, std::span<const cluster::Merge> merges,
                  std::span<const pb::Shard> outputs);

}  // namespace shellcube::controller
