// Marks say which rows of a table's runs are facts no more: those of some entities, and those of
// some batches. They are conditions and not positions, so they outlast merges and splits. No I/O.
//
// cluster/erasure/marking.h adds them, and cluster/erasure/purge.h works them off.
#pragma once

#include <cstdint>
#include <set>

#include "proto/state.pb.h"

namespace shellcube::cluster {

using SliceIds = std::set<std::uint32_t>;
using Tables = google::protobuf::RepeatedPtrField<pb::Table>;

inline bool IsEmpty(const pb::RowDrop& rows) {
  return rows.entities().empty() && rows.batches().empty();
}

inline bool HasMarks(const pb::Table& table) { return !IsEmpty(table.erasing().rows()); }

// Whether its cubes hold exactly its facts. Otherwise they must not be used.
inline bool HasCubes(const pb::Table& table) {
  return !table.has_erasing() || table.erasing().has_marked_rows();
}

// Of two versions of a table. A frozen copy is marked under its origin's lock, so a change that has
// the copy's own lock must still ask this as it commits.
inline bool HaveSameMarks(const pb::Table& a, const pb::Table& b) {
  return a.erasing().SerializeAsString() == b.erasing().SerializeAsString();
}

inline bool IsFilledSlice(const pb::Shard& shard) {
  return shard.key().kind() == pb::SHARD_KIND_SLICE && !shard.files().empty();
}

SliceIds SlicesThatMayHold(const pb::Table& table, const pb::RowDrop& rows);

// The slices that may still hold a marked entity.
SliceIds SlicesOfMarkedEntities(const pb::Table& table);
// Those, and the ones that may still hold a marked batch.
SliceIds MarkedSlices(const pb::Table& table);

// Requires: `facts` of the table's facts are among `rows`, and this commit takes them from its
// cubes.
void Mark(pb::Table& table, const pb::RowDrop& rows, std::uint64_t facts);
// Needs no file to be written. The purge builds the cubes again.
void MarkAndGiveUpCubes(pb::Table& table, const pb::RowDrop& rows);

// Records that `slices` have lost all their marked rows, which were so many. Marks that no other
// slice needs are taken off.
void NotePurged(pb::Table& table, const SliceIds& slices, std::uint64_t rows);

// Whether they are the same table, or frozen copies of it.
bool ShareOrigin(const pb::Table& a, const pb::Table& b);

// Whether it has marked batches, and others of its origin have every one of those as facts.
bool AreMarkedBatchesKept(const Tables& tables, const pb::Table& table);

// Whether its files may hold anything that must leave the disks. A batch that is kept need not.
bool AwaitsPurge(const Tables& tables, const pb::Table& table);

}  // namespace shellcube::cluster
