// Answers a request that has aggregates which need every value.
#pragma once

#include "proto/layout.pb.h"
#include "query/plan/scans.h"

namespace shellcube::query {

// Scans for bags of values, or for the values as keys if a node knows no such bags.
// Requires: some aggregate of the request needs every value.
Result<Answer> SolveValues(const Lowered& lowered, const pb::Layout& layout, const ScanAll& scan);

// Scans the sample first, if some bags serve only percentiles of columns that aren't known to have
// few values. It then scans everything with guides, again with more caution if one misses.
// Requires: `bagged` came from WithBags.
Result<Answer> SolveWithSample(Lowered bagged, const pb::Layout& layout, const pb::Sample& sample,
                               double caution, const ScanAll& scan);

}  // namespace shellcube::query
