// Decides where the slices of several tables are scanned together: see docs/internals/joins.md. No
// I/O.
#pragma once

#include <span>
#include <vector>

#include "cluster/gather/routes.h"

namespace shellcube::cluster {

// As MakeParcels. The joint slices cover every entity once, and each is as fine as the finest
// table's there. Those with no facts are included. A parcel's holders may have to borrow the slices
// of some tables, unless three have them all. Requires: there is a table.
std::vector<PlacedParcel> MakeJointParcels(const pb::State& state,
                                           std::span<const pb::Table* const> tables);

}  // namespace shellcube::cluster
