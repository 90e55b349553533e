// Answers a lowered request in one scan or, where that would make very many groups only to throw
// most away, in cheaper scans that find where the answer lies and another that looks only there.
#pragma once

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

// Gives what Finish(lowered, scan(lowered.cuboid)) would. The layout's estimates decide only how.
Result<Answer> Solve(const Lowered& lowered, const pb::Layout& layout, const ScanAll& scan);

}  // namespace shellcube::query
