// The older versions that processes still use.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "cluster/cluster.h"

namespace shellcube::controller {

// Thread-safety: any thread but a network thread.
class PinnedVersions {
 public:
  explicit PinnedVersions(cluster::Cluster& cluster) : cluster_(cluster) {}

  // Those below `latest` that the catalog lists now, oldest first. This pins none of them.
  // It fails if one can't be read and may still exist. `earlier` is as for cluster::ReadPins.
  Result<std::vector<cluster::Snapshot>> Read(const cluster::Snapshot& latest,
                                              std::vector<cluster::Entry> earlier = {});

 private:
  cluster::Cluster& cluster_;
  std::mutex mutex_;
  std::vector<cluster::Snapshot> known_;
};

}  // namespace shellcube::controller
