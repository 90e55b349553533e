// A saved table's rows, which are a list of parts that add and remove them.
#pragma once

#include <absl/functional/function_ref.h>

#include "cluster/rights/shared_rows.h"
#include "cluster/saved/sections.h"

namespace shellcube::cluster {

pb::SavedProgress ProgressOf(const pb::SavedObject& object);

Result<PartRows> ReadPart(SchemaFiles& files, const pb::SavedObject& table,
                          const pb::SavedPart& part);
Status WritePart(SchemaFiles& files, const pb::SharedRows& rows, pb::SavedPart& part);

// What appending those rows adds to a table's generation. So a copy is of the cluster's history
// only if the rows beyond its place lead from its generation to the cluster's.
std::uint64_t StepOfGeneration(const pb::SharedRows& rows, bool is_removal);

// Keeps its parts few. It begins a new generation if it has to cancel removals.
Status JoinParts(SchemaFiles& files, pb::SavedObject& table);

// Takes the rows with any of those ids out of its parts from `first` on, and says whether there
// were any. It then has a new stamp and generation.
Result<bool> DeleteWithdrawn(SchemaFiles& files, const pb::State& state, KeysOfColumn keys,
                             pb::SavedObject& table, int first = 0);

// The same for every saved table, and it has the earlier versions purged. Requires: it is called by
// a Mutation of that change.
Status DeleteFromSaved(net::Network& network, std::uint64_t change, pb::State& state,
                       KeysOfColumn keys);

}  // namespace shellcube::cluster
