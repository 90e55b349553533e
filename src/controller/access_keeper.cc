#include "controller/access_keeper.h"

#include "cluster/erasure/purge.h"
#include "cluster/rights/shared.h"
#include "cluster/rights/spare_access.h"
#include "cluster/waiting.h"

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

Duty SharedPurger(cluster::Cluster& cluster) {
  return [&cluster](const View& view, const std::stop_token& stop) -> Result<bool> {
    if (!cluster::HaveMarkedRows(view.snapshot->state.access().shared())) return false;
    const Status purged =
        cluster::PurgeShared(cluster, Office::OptionsFor(view, "purge of shared tables"));
    // Clean-up must first delete the parts that it has replaced, or has written in vain.
    if (!purged) cluster::Sleep(stop, cluster::kCleanUpTime);
    return purged.transform([] { return false; });
  };
}

}  // namespace shellcube::controller
