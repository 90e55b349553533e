// The requests of backup.proto: a node moves its own files to a bucket, and from one.
#pragma once

#include "net/rpc.h"
#include "node/workers.h"
#include "store/store.h"

namespace shellcube::node {

class BackupService {
 public:
  // Requires: `network` isn't listening yet, and stops before this goes.
  BackupService(net::Network& network, store::Store& store);

 private:
  Workers transfers_;
};

}  // namespace shellcube::node
