// Finds withdrawn ids in the columns of saved tables that only may hold ids. Nothing says whose
// rows those are, so they are neither deleted nor passed over: somebody must label the column.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "cluster/rights/shared_rows.h"
#include "cluster/saved/sections.h"

namespace shellcube::cluster {

// Adds to the table's doubts those columns that have any of those ids in the parts from `first` on,
// whole or inside a value. Says whether any is new.
Result<bool> AddDoubts(SchemaFiles& files, const pb::State& state, KeysOfColumn keys,
                       pb::SavedObject& table, int first = 0);

// Those of all the state's doubted columns that have any of those ids.
Result<std::vector<std::string>> FindDoubts(net::Network& network, const pb::State& state,
                                            KeysOfColumn keys);

// All that may hold that entity's ids. A search can't clear them, since ids can be put in any form.
Result<std::vector<std::string>> DoubtedColumns(net::Network& network, const pb::State& state,
                                                const pb::ColumnSchema& entity);

// Names the columns, and says what to do. Requires: there is one.
Error DoubtError(std::span<const std::string> columns);

}  // namespace shellcube::cluster
