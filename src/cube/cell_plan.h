// Makes one answer from the cells of several mini-cubes.
#pragma once

#include <functional>

#include "base/error.h"
#include "cube/route.h"
#include "query/merge/partial.h"

namespace shellcube::cube {

using AskCube = std::function<Result<query::Partial>(const CubeRoute&, const pb::Cuboid&)>;

// What a scan for `cuboid` would give, but for any batches that the cells lack. Requires: a Router
// made the plan for it.
Result<query::Partial> ReadCells(const CellPlan& plan, const pb::Cuboid& cuboid,
                                 const AskCube& ask);

}  // namespace shellcube::cube
