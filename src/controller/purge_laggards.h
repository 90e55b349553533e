// Keeps in the catalog which members were last seen with files from before a finished purge, as one
// is that returns with an old disk. So every controller knows of it, even after it has died.
#pragma once

#include <absl/base/thread_annotations.h>

#include <map>
#include <mutex>
#include <string>

#include "cluster/catalog/catalog.h"
#include "controller/gateway_purges.h"
#include "controller/liveness.h"
#include "controller/office.h"

namespace shellcube::controller {

// Thread-safety: any thread but a network thread.
class PurgeLaggards {
 public:
  PurgeLaggards(cluster::Catalog& catalog, GatewayPurges& gateways)
      : catalog_(catalog), gateways_(gateways) {}

  // Stores what the members that answer have said, if it is news. What it can't store is kept for
  // the next call.
  Status Record(const View& view, const Liveness& liveness);

 private:
  cluster::Catalog& catalog_;
  GatewayPurges& gateways_;
  std::mutex mutex_;
  // Whether each lags, by its name.
  std::map<std::string, bool> heard_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, bool> unstored_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace shellcube::controller
