// Shows that a change's process lives, where the catalog commits but can't renew leases. Such a
// change has a long lease, which alone would keep its table locked long after that process's death.
#pragma once

#include <chrono>
#include <memory>
#include <span>
#include <thread>

#include "cluster/catalog/catalog.h"
#include "cluster/commit/records.h"

namespace shellcube::cluster {

// A key that a thread puts on one new, short lease after another.
class Pulse {
 public:
  // Returns after the first beat. Requires: `catalog` outlives it.
  static Result<std::unique_ptr<Pulse>> Start(Catalog& catalog, LeaseId change,
                                              std::chrono::seconds lifetime);

 private:
  std::jthread beater_;
};

// Revokes the lease of each change whose pulse has stopped. One that is missed is left for the next
// call, or runs out by itself.
void EndPulseless(Catalog& catalog, std::span<const OpenChange> changes);

}  // namespace shellcube::cluster
