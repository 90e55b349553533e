// Turns a condition into tests of the values that a table's runs store.
#pragma once

#include <span>

#include "cluster/transfer/files.h"
#include "load/erasure/condition.h"

namespace shellcube::load {

// Fails unless each term is of one of the table's levels, with values of its type.
Status CheckCondition(const pb::TableSchema& schema, std::span<const Term> terms);

// The mark of the facts that pass it, up to that batch. It reads the dictionary if it tests text.
// A level that the table lacks is NULL.
Result<pb::Mark> MarkOfCondition(cluster::Files& files, const pb::Table& table,
                                 std::span<const Term> terms, std::uint32_t last_batch);

}  // namespace shellcube::load
