#include "controller/access_keeper.h"

#include "cluster/rights/shared.h"
#include "cluster/rights/spare_access.h"

namespace shellcube::controller {

Duty AccessKeeper(cluster::Cluster& cluster) {
  return [&cluster](const View& view, const std::stop_token& /*stop*/) -> Result<bool> {
    if (view.snapshot->root.version() == 0) return false;
    SC_TRY(cluster::PublishedWithAccess(cluster));
    SC_TRY(cluster::SaveSpare(cluster));
    SC_TRY(cluster::ReviewShared(cluster));
    return false;
  };
}

}  // namespace shellcube::controller
