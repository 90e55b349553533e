// The facts that leave a table in the epoch of a load.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/erasure/marking.h"

namespace shellcube::load {

// The ids of the entity and of the named columns, ascending. None if there are no names.
Result<std::vector<std::uint32_t>> KeyColumns(const pb::TableSchema& schema,
                                              std::span<const std::string> names);

// The rows that the table has marked, and those of the batch that a load replaces, if it names one.
std::uint64_t RowsOnTheirWayOut(const pb::Table& table, std::string_view replaced);

// Those of batch `replaced`, or if that is 0, those that the last batch's `replace_by` picks.
// Requires: `loaded` has that last batch, which brought `additions`.
Result<cluster::Marking> FindReplaced(net::Network& network, const cluster::Change& change,
                                      const pb::Table& loaded, std::span<const pb::Shard> additions,
                                      std::uint32_t replaced);

}  // namespace shellcube::load
