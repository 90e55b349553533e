// Chooses how a request's groups become its answer, and carries that out: see
// docs/internals/top.md.
#pragma once

#include <string>
#include <vector>

#include "base/error.h"
#include "proto/cuboid.pb.h"
#include "query/cuboid/answer.h"
#include "query/cuboid/lower.h"
#include "query/merge/shares.h"
#include "query/plan/estimates.h"
#include "query/plan/scans.h"

namespace shellcube::query {

// What the nodes can be asked for. Each fails with code::kOutOfMemory if the groups don't fit.
struct Nodes {
  ScanAll scan;
  ScanAll scan_if_small = scan;  // It soon gives up on groups that shares would suit better.
  FinishShares shares;           // May be empty.
  std::size_t share_count = 1;
};

// `wanted` is taken if it can answer the request, whatever it costs. Never gives STRATEGY_AUTO.
pb::Strategy ChooseStrategy(const Lowered& lowered, const TableEstimates& table,
                            pb::Strategy wanted = pb::STRATEGY_AUTO);

// Gives what Finish(lowered, nodes.scan(lowered.cuboid)) would, by ChooseStrategy(..., wanted). If
// that meets more groups than it expected, it goes on with the next that can take them. It adds a
// few words to `steps` for each scan.
Result<Answer> Solve(const Lowered& lowered, const TableEstimates& table, const Nodes& nodes,
                     pb::Strategy wanted, std::vector<std::string>& steps);

}  // namespace shellcube::query
