// What the views of batches, derived tables and releases show of one version.
#pragma once

#include "proto/gateway.pb.h"

namespace shellcube::gateway {

pb::DescribeReply DescribeBatches(const pb::State& state);
pb::DescribeReply DescribeDerived(const pb::State& state);
pb::DescribeReply DescribeReleases(const pb::State& state);

}  // namespace shellcube::gateway
