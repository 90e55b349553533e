// A node's disks and staging, as Prometheus metrics.
#pragma once

#include "proto/node.pb.h"

namespace shellcube::node {

// Brings the metrics up to date with `status`. Thread-safety: one thread at a time.
void SetStorageMetrics(const pb::NodeStatus& status);

}  // namespace shellcube::node
