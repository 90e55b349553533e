// A process's handle on its cluster. docs/internals/epochs.md explains the protocol.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <string>

#include "base/error.h"
#include "cluster/catalog/catalog.h"
#include "cluster/runtime/config.h"
#include "cluster/snapshot.h"
#include "net/rpc.h"
#include "proto/control.pb.h"

namespace shellcube::cluster {

class Snapshots;
class WitnessClient;

// Thread-safety: any thread, but only Published may be called on a network thread.
class Cluster {
 public:
  // Contacts nobody. Requires: `network` outlives the handle, and the handle outlives its changes.
  // A gateway gives its name, so that clean-up knows whose pins it has.
  Cluster(const Config& config, net::Network& network, std::string gateway = {});
  // With another catalog than the configuration's.
  Cluster(const Config& config, net::Network& network, std::shared_ptr<Catalog> catalog,
          std::string gateway = {});
  ~Cluster();

  // Commits and publishes the first version, with the configuration's nodes and no table, unless
  // there is one. Needs the catalog and all those nodes, and waits up to `patience` for them.
  Status Bootstrap(std::chrono::milliseconds patience = std::chrono::minutes(1));

  // The version that a statement starting now must read: no older than any acknowledged commit,
  // or than any version that an earlier call gave in any process. One round trip to the witnesses
  // serves all the calls waiting, and the catalog is never waited for. The same version gives a
  // pointer to the same Snapshot. `done` is called once, on another thread, and must not block.
  // code::kUnavailable after some seconds without a quorum of witnesses, or without the state.
  void Published(std::function<void(Result<SnapshotPtr>)> done);
  Result<SnapshotPtr> Published();

  // As Published, but it needs the catalog too, and first publishes what that has committed.
  Result<SnapshotPtr> Latest();

  // The catalog's version, which needs no witness. A catalog can go back, so this may be long out
  // of date: never conclude from it that something is done, or is absent.
  Result<SnapshotPtr> Unconfirmed();

  // The version that `root` names, if its state is still stored.
  Result<SnapshotPtr> Open(const pb::Root& root);

  // Returns once `root`, or a descendant, is published. Change::Commit does this. A
  // command that finds its work already committed must do so too, before it reports success.
  // code::kConflict if another history was published instead. Requires: `root` was committed.
  // With `announce`, it then tells the other nodes too: see cluster/witness/bystanders.h.
  Status Publish(const pb::Root& root, bool announce = true);

  // From the elected controller or, without one, from any. It works while the catalog is down.
  // `fresh` has it ask every node first, which takes up to two seconds if one is silent.
  Result<pb::Health> Health(bool fresh = false);

  Catalog& catalog();
  net::Network& network();

  // For changes.
  Snapshots& snapshots();
  WitnessClient& witnesses();
  std::atomic<int>& starved_changes();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace shellcube::cluster
