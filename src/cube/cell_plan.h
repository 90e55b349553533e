// Makes one answer from the cells of several mini-cubes.
#pragma once

#include <functional>

#include "base/error.h"
#include "cube/route.h"
#include "query/merge/partial.h"

namespace shellcube::cube {

// Gives what a scan for the request would, even if the route lags.
using AskCube = std::function<Result<query::Partial>(const CubeRoute&, const pb::Cuboid&)>;

// What a scan for `cuboid` would give. Requires: a Router made the plan for it.
Result<query::Partial> ReadCells(const CellPlan& plan, const pb::Cuboid& cuboid,
                                 const AskCube& ask);

// The request that makes up for a route's lag. Requires: it lags.
pb::Cuboid OfLackedBatches(const CubeRoute& route, pb::Cuboid cuboid);

}  // namespace shellcube::cube
