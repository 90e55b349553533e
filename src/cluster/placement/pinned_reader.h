// Reads the files of a pinned version, wherever they are by now. Its own state names only the nodes
// that had them then, which may since have been removed.
#pragma once

#include <memory>
#include <mutex>

#include "base/bytes.h"
#include "base/error.h"
#include "cluster/cluster.h"

namespace shellcube::cluster {

// Thread-safety: any thread but a network thread.
class PinnedReader {
 public:
  PinnedReader(Cluster& cluster, SnapshotPtr pinned);

  // The verified bytes, at the pace that their holder asks for. code::kNotFound only if the nodes
  // have shown that no copy is left, and code::kUnavailable while one that is silent may have it.
  Result<Bytes> Get(const pb::File& file);

 private:
  struct Sources;

  // Asks the nodes again, unless another thread has done so since it gave `stale`.
  Result<std::shared_ptr<Sources>> Renew(const std::shared_ptr<Sources>& stale);

  Cluster& cluster_;
  const SnapshotPtr pinned_;
  std::mutex mutex_;
  std::shared_ptr<Sources> sources_;
};

}  // namespace shellcube::cluster
