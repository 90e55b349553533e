// Reads the record of what left a table in one history against that table in another. Epochs,
// batches' numbers and columns' names mean nothing there, so they go by identities.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "cluster/transfer/files.h"
#include "proto/state.pb.h"

namespace shellcube::load {

// Gives the record the table's retractions, corrections and changes of columns, and the batches
// that came before those.
void RecordRemovals(const pb::Table& table, pb::ErasureRecord& record);

// Release 0.4.0 recorded columns only by name. This adds the identities of those that `schema`, of
// the same table, has or had.
void IdentifyColumns(const pb::TableSchema& schema, pb::ErasureRecord& record);

// The columns that `schema` has or had, under the names that the recorded table last gave them.
// They are all listed as measures.
pb::TableSchema NamedAsRecorded(const pb::TableSchema& schema, pb::ErasureRecord record);

// The identity of the table's column that a recorded change is meant for. That is the one that it
// was made on, or else one of that name which each history added for itself, if both then loaded
// the same batch, or if the record `is_sequel`: of a cluster that had this table, and went back.
std::string ColumnMeant(const pb::Table& table, const pb::ErasureRecord& record,
                        const pb::ColumnChange& change, bool is_sequel);

inline bool IsCorrection(const pb::Batch& batch) {
  return !batch.replace_by().empty() && batch.replaced_rows() != 0;
}

// A batch that a table holds, and that a recorded removal may have taken facts from.
struct Reached {
  const pb::Batch* own;
  const pb::Batch* recorded;  // Null if release 0.4.0 made the record.
  const pb::ErasureRecord* record;
};

// In the order of the table's log. They point into the arguments.
std::vector<Reached> BatchesReached(const pb::Table& table, const pb::ErasureRecord& record,
                                    const pb::Retraction& retraction);
std::vector<Reached> BatchesReached(const pb::Table& table, const pb::ErasureRecord& record,
                                    const pb::Batch& correction);

// The marks of those batches' facts that pass the condition. A mark has no test of a level that was
// added after its batches. It fails if the table lacks any other level.
Result<std::vector<pb::Mark>> MarksOfRetraction(cluster::Files& files, const pb::Table& table,
                                                const pb::Retraction& retraction,
                                                std::span<const Reached> batches);

struct Reloaded {
  bool has_erased = false;
  std::vector<std::string> notes;  // For the operator.
};

// Takes from the table's last batch what conditions took from it before the table was restored
// without it. A correction that had been retracted loses all its own rows. It fails if a column's
// name has gone to another since.
// Requires: the batch's files are stored, and the state is about to be committed with it.
Result<Reloaded> RetractFromReloaded(cluster::Files& files, TableId id, pb::State& state);

}  // namespace shellcube::load
