// A gateway's copy of the rights that it last showed. If `recover` gives up their version, and the
// catalog has lost its spare copy, this is all that is left of a revocation.
#pragma once

#include <filesystem>

#include "base/error.h"
#include "cluster/cluster.h"

namespace shellcube::gateway {

// Thread-safety: one thread at a time.
class LastRights {
 public:
  explicit LastRights(const std::filesystem::path& gateway_folder);

  // Gives the version to show: the published one, with settled rights, and with what the copy has
  // of lost edits committed. That then replaces the copy.
  Result<cluster::SnapshotPtr> Follow(cluster::Cluster& cluster, cluster::SnapshotPtr published);

 private:
  std::filesystem::path path_;
  pb::SpareAccess copy_;
  bool is_saved_ = true;
};

}  // namespace shellcube::gateway
