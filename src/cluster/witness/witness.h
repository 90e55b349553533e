// A node's memory of the highest version that it has heard of. Every node keeps one, and the root
// says whose count.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/runtime/config.h"
#include "net/rpc.h"

namespace shellcube::cluster {

// Keeps the file "witness" at the top of the first of `disks` that can be written, and writes it
// again if it vanishes. After a start it catches up from other nodes, before its answers count.
class Witness {
 public:
  // The disks that are in use now. Another cluster's must not be among them, or its root would pass
  // for this one's.
  using Disks = std::function<std::vector<std::filesystem::path>()>;

  // Registers its handler. Requires: `network` isn't listening yet, and stops before this goes.
  Witness(const Config& config, net::Network& network, std::string name, Disks disks);
  ~Witness();

  // Whether it has caught up, and a disk has its root.
  [[nodiscard]] bool caught_up() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace shellcube::cluster
