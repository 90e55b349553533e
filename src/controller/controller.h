// The controller: it watches the nodes and, when elected, looks after the cluster's layout.
#pragma once

#include <memory>
#include <string>

#include "cluster/catalog/catalog.h"
#include "cluster/runtime/config.h"
#include "net/rpc.h"

namespace shellcube::controller {

// Every controller sends heartbeats and answers for the cluster's health, so one that takes over
// already knows which nodes are silent, and `status` works while the catalog is down.
class Controller {
 public:
  // Registers its handlers and starts work. Requires: `network` isn't listening yet.
  Controller(const cluster::Config& config, net::Network& network,
             std::shared_ptr<cluster::Catalog> catalog, std::string name);
  ~Controller();  // Stops `network` too.

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace shellcube::controller
