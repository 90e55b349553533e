// Turns a slice's marks into the bitmaps that its scans take.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "fragment/run.h"
#include "proto/state.pb.h"
#include "query/slice.h"

namespace shellcube::node {

struct MarkedRuns {
  std::vector<std::shared_ptr<const fragment::Run>> runs;  // All those of one slice.
  pb::RowDrop marks;
  std::vector<query::RemovedRows> removed;  // For each run.

  // Fills in `removed`. A bitmap that `earlier` has too is shared with it, so a load makes
  // nothing anew that was derived from the older runs. It may be null.
  Status FindRemoved(const MarkedRuns* earlier = nullptr);
};

}  // namespace shellcube::node
