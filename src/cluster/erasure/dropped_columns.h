// Gives a table another schema, and starts the purge of any column that it drops.
//
// Mini-cubes have every measure in each cell, so they go at once, until the next layout. The runs
// and the dictionary lose the column in the purge: see StoredSchema in marks.h.
#pragma once

#include "base/ids.h"
#include "cluster/transfer/peers.h"
#include "proto/state.pb.h"

namespace shellcube::cluster {

// Stamps its new columns, and says whether it drops a column. If so, the commit must be
// an erasure, at `epoch`, and the table's learned cuboids must be forgotten or purged in it. No
// I/O. Requires: the state has the table, from whose schema this one comes.
bool SetSchema(pb::State& state, TableId id, pb::TableSchema schema, Epoch epoch);

// Writes their files again without the dropped columns, from those files alone. A cuboid goes if it
// has a dropped level. All go if that fails, as on full disks, and are learned again.
void PurgeLearned(net::Network& network, std::uint64_t change, const pb::State& state,
                  pb::Table& table);

}  // namespace shellcube::cluster
