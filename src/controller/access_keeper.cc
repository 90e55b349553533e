#include "controller/access_keeper.h"

#include "cluster/catalog/shared.h"
#include "cluster/catalog/spare_access.h"

namespace shellcube::controller {

Duty AccessKeeper(cluster::Cluster& cluster) {
  return [&cluster, withdrawn = cluster::Withdrawn(), is_clean = false](
             const View& view, const std::stop_token& /*stop*/) mutable -> Result<bool> {
    if (view.snapshot->root.version() == 0) return false;
    const cluster::SnapshotPtr published = SC_TRY(cluster::PublishedWithAccess(cluster));
    SC_TRY(cluster::SaveSpare(cluster));
    if (published->state.access().shared().empty()) return false;
    if (SC_TRY(withdrawn.Update(cluster.network(), published->state))) is_clean = false;
    if (!is_clean) SC_TRY(cluster::ForgetWithdrawn(cluster, withdrawn));
    is_clean = true;
    return false;
  };
}

}  // namespace shellcube::controller
