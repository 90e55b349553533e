// The older versions that processes still use.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "cluster/cluster.h"
#include "controller/liveness.h"

namespace shellcube::controller {

// Thread-safety: any thread but a network thread.
class PinnedVersions {
 public:
  explicit PinnedVersions(cluster::Cluster& cluster) : cluster_(cluster) {}

  // Those below `latest` that the catalog lists now, oldest first. This pins none of them.
  // It fails if one can't be read and may still exist.
  Result<std::vector<cluster::Snapshot>> Read(const cluster::Snapshot& latest,
                                              const Liveness& liveness);

  // Whether every gateway has recorded its pins since it took up `version`. Ask before Read.
  Result<bool> AreRecordedUpTo(std::uint64_t version);

 private:
  cluster::Cluster& cluster_;
  std::mutex mutex_;
  std::vector<cluster::Snapshot> known_;
};

}  // namespace shellcube::controller
