// Scans of a whole table, and the cuboids that plans make for them.
#pragma once

#include <cstddef>
#include <functional>

#include "base/error.h"
#include "proto/cuboid.pb.h"
#include "proto/layout.pb.h"
#include "query/cuboid/answer.h"
#include "query/cuboid/lower.h"
#include "query/merge/partial.h"

namespace shellcube::query {

// Gives a lowered cuboid's aggregates over the whole table, always of the same facts.
using ScanAll = std::function<Result<Partial>(const pb::Cuboid& cuboid)>;

// Gives what Finish(lowered, scan(lowered.cuboid)) would, by merging every group in this process.
Result<Answer> SolveAll(const Lowered& lowered, const pb::Layout& layout, const ScanAll& scan);

// A cuboid of the same rows, with one set that has only `key`, if there is one, and no aggregates.
pb::Cuboid SameRows(const Lowered& lowered, const pb::Expr* key);
// Gives the aggregate's position in the set, which it joins unless it is there.
std::size_t AddAggregate(const pb::Aggregate& aggregate, pb::Cuboid& cuboid, int set = 0);

}  // namespace shellcube::query
