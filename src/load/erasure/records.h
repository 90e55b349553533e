// What a table's record says besides who was withdrawn. It is read against that table in another
// history, where only identities keep their meaning.
#pragma once

#include "proto/state.pb.h"

namespace shellcube::load {

// Gives the record the table's retractions and changes of columns, and its batches up to the last
// that corrected facts or may have lost some to a condition.
void RecordRemovals(const pb::Table& table, pb::ErasureRecord& record);

// The columns that `schema` has or had, under the names that the recorded table last gave them.
// They are all listed as measures.
pb::TableSchema NamedAsRecorded(const pb::TableSchema& schema, pb::ErasureRecord record);

inline bool IsCorrection(const pb::Batch& batch) {
  return !batch.replace_by().empty() && batch.replaced_rows() != 0;
}

}  // namespace shellcube::load
