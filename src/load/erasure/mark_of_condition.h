// Turns a condition into tests of the values that a table's runs store.
#pragma once

#include <span>

#include "cluster/transfer/files.h"
#include "load/erasure/condition.h"

namespace shellcube::load {

// The level that each term names. It fails unless the table has it, and the values are of its type.
Result<std::vector<pb::ColumnSchema>> LevelsOf(const pb::TableSchema& schema,
                                               std::span<const Term> terms);

// The mark of those batches' facts that pass it. It reads the dictionary if it tests text.
// Requires: `levels` has one of the table's for each term.
Result<pb::Mark> MarkOfCondition(cluster::Files& files, const pb::Table& table,
                                 std::span<const Term> terms,
                                 std::span<const pb::ColumnSchema> levels,
                                 std::uint32_t first_batch, std::uint32_t last_batch);

// For a new condition. One that is repeated may need a larger mark, for labels that had been
// purged.
Status CheckSize(const pb::Mark& mark, std::span<const Term> terms);

}  // namespace shellcube::load
