// Parts 2 to N of a batch.
#pragma once

#include "load/commit/part.h"

namespace shellcube::load {

// Feeds this part into each attempt that the writer makes, until the batch is acknowledged.
Result<pb::Batch> FollowWriter(Part& part);

}  // namespace shellcube::load
