// Counts a node's scans so that skew in the facts can be told from skew in the routing.
#pragma once

#include <chrono>

#include "proto/state.pb.h"
#include "query/scanner.h"

namespace shellcube::node {

// Thread-safety: any thread.
void CountSliceScan(const pb::ShardKey& slice, const query::ScanStats& stats,
                    std::chrono::duration<double> took);

}  // namespace shellcube::node
