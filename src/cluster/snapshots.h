// Reads versions' states, and pins those that are in use.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "cluster/catalog/catalog.h"
#include "cluster/catalog/lease.h"
#include "cluster/snapshot.h"
#include "net/rpc.h"

namespace shellcube::cluster {

// What one process has told the catalog.
struct Pins {
  std::vector<pb::Root> roots;  // Oldest first.
  // It takes up each new version, so it may be using any that is later than its last root.
  bool is_gateway = false;
};

Result<std::vector<Pins>> ReadPins(Catalog& catalog);

// Thread-safety: any thread. Only Find doesn't block.
class Snapshots {
 public:
  Snapshots(Catalog& catalog, net::Network& network, bool is_gateway)
      : catalog_(catalog), network_(network), is_gateway_(is_gateway) {}

  SnapshotPtr Find(const pb::Root& root);  // Null unless it is in memory.
  Result<SnapshotPtr> Open(const pb::Root& root);
  SnapshotPtr Adopt(Snapshot snapshot);  // Requires: it is committed.

  // Tells the catalog which versions are in use, if that has changed. Clean-up leaves some seconds
  // for this. Thread-safety: one thread at a time.
  Status RecordPins();

 private:
  struct Held {
    std::shared_ptr<const Snapshot> snapshot;
    std::weak_ptr<const Snapshot> pin;  // Counted apart, so that holding it here pins nothing.
  };

  static SnapshotPtr Pin(Held& held);
  std::string PinRecord();

  Catalog& catalog_;
  net::Network& network_;
  const bool is_gateway_;

  std::mutex mutex_;
  // By number and id. The two newest, and any that is pinned.
  std::map<std::pair<std::uint64_t, std::uint32_t>, Held> held_;

  std::unique_ptr<Lease> lease_;
  std::string recorded_;
};

}  // namespace shellcube::cluster
