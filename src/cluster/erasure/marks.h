// Marks say which rows of a table's runs are facts no more. They are conditions and not positions,
// so they outlast merges and splits. No I/O.
//
// A marked entity is gone for every reader. A pb::Mark has an epoch, and earlier releases don't
// have it, so the rows that they see are *kept*. The purge removes the others, and the mark stands
// for as long as it has kept rows. See journal/mark-then-purge.md.
//
// A mark with keys finds them in *key rows*, which lie in the same slices under a negative batch
// number. A second mark hides those, and each stays for as long as a kept row has its key.
//
// marking.h adds marks, and purge.h works them off.
#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "proto/state.pb.h"

namespace shellcube::cluster {

using SliceIds = std::set<std::uint32_t>;
using Tables = google::protobuf::RepeatedPtrField<pb::Table>;

// Every slice has been split from it.
inline constexpr std::uint32_t kRootSlice = 1;

inline bool IsEmpty(const pb::RowDrop& rows) {
  return rows.entities().empty() && rows.batches().empty() && rows.marks().empty();
}

inline bool HasMarks(const pb::Table& table) { return !IsEmpty(table.erasing().rows()); }

// Whether its cubes hold exactly its facts. Otherwise they must not be used.
inline bool HasCubes(const pb::Table& table) {
  return !table.has_erasing() || table.erasing().has_marked_rows();
}

// Nothing while it has marked rows that nobody has counted.
std::optional<std::uint64_t> FactsOf(const pb::Table& table);

// Of two versions of a table. Dropping a release takes no lock, so a change that has one must still
// ask this as it commits.
inline bool HaveSameMarks(const pb::Table& a, const pb::Table& b) {
  return a.erasing().SerializeAsString() == b.erasing().SerializeAsString();
}

inline bool IsFilledSlice(const pb::Shard& shard) {
  return shard.key().kind() == pb::SHARD_KIND_SLICE && !shard.files().empty();
}

// Of those batches, in every slice.
pb::Mark MarkOfBatches(std::int64_t first, std::int64_t last);

// Takes in what a survey has found in other runs: see pb::BuildResponse::dropped.
void AddTally(const pb::Mark& more, pb::Mark& sum);

// The same table, with each slice's own marks set, for parcels.
pb::Table WithMarksInSlices(pb::Table table);

SliceIds SlicesThatMayHold(const pb::Table& table, const pb::RowDrop& rows);

// The filled slices that are listed, or were split from one that is.
SliceIds SlicesUnder(const pb::Table& table, const SliceIds& listed);

// The slices that may still hold a marked entity.
SliceIds SlicesOfMarkedEntities(const pb::Table& table);
// Those, and the others that may hold marked rows which aren't kept.
SliceIds SlicesToPurge(const pb::Table& table);
// Those rows.
pb::RowDrop RowsToPurge(const pb::Table& table);
bool HasKeptRows(const pb::Table& table);

// Requires: the runs have so many more marked rows for it, and this commit takes any facts among
// them from the cubes. Each pb::Mark has its epoch, slices and `kept_through`.
void Mark(pb::Table& table, const pb::RowDrop& rows, std::uint64_t marked_rows);
// Needs no file to be written. The purge builds the cubes again.
void MarkAndGiveUpCubes(pb::Table& table, const pb::RowDrop& rows,
                        std::optional<std::uint64_t> marked_rows = std::nullopt);

// One that the mark reads, or null. No such mark may keep rows.
const pb::ColumnSchema* DroppedColumnOf(const pb::Mark& mark, const pb::TableSchema& schema);
bool ReadsDroppedColumn(const pb::Table& table);  // Whether any of its marks does.
// What a run is written again with: the table's columns, and the dropped ones that a mark still
// reads. Once those marks are worked off, the purge goes through the slices a second time.
pb::TableSchema StoredSchema(const pb::Table& table);
// The purge will write again each run that has any other column.
void AwaitPurgeOfColumns(pb::Table& table);

// Lowers the mark's `kept_through`, and says whether that leaves rows to purge.
// Requires: the mark is one of the table's.
bool KeepLess(pb::Table& table, pb::Mark& mark, std::uint32_t kept_through);

// Records that `slices` have lost all their RowsToPurge, which were so many. Marks that no other
// slice needs are taken off.
void NotePurged(pb::Table& table, const SliceIds& slices, std::uint64_t rows);

// Whether its files may hold anything that must leave the disks, or its cubes are to be built.
bool AwaitsPurge(const pb::Table& table);

}  // namespace shellcube::cluster
