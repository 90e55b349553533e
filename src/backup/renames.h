// Which of the later renames and drops of columns a restore repeats.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "proto/state.pb.h"

namespace shellcube::backup {

// Adds those of the record that `saved` lacks. One that is not to be made is left with no column.
// For `is_sequel`, see load::ColumnMeant.
void TakeColumnChanges(const pb::ErasureRecord& record, const pb::Table& saved, bool is_sequel,
                       std::vector<pb::ColumnChange>& taken);

// What columns were last called in one history, by their identities. Empty if they were dropped.
using Naming = std::map<std::string, std::string>;

// Takes in that history's next record. An added column that it never changed may not have been
// there, and is left as it was.
void UpdateNaming(const pb::ErasureRecord& record, const pb::Table& saved, bool is_sequel,
                  Naming& naming);

// Repeating only some renames can end on a name that the column has given up in all of `namings`,
// and that may now mean another. This leaves such renames with no column, and gives a warning for
// each. Of the rest, it also leaves so those that would undo a later one.
std::vector<std::string> PassOverStale(const pb::TableSchema& saved,
                                       std::span<const Naming> namings,
                                       std::vector<pb::ColumnChange>& changes);

}  // namespace shellcube::backup
