// Reads versions' states, and pins those that are in use.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "cluster/catalog/catalog.h"
#include "cluster/commit/lease.h"
#include "cluster/runtime/config.h"
#include "cluster/snapshot.h"
#include "net/rpc.h"
#include "proto/control.pb.h"

namespace shellcube::cluster {

// Longer keeps a dead process's files from clean-up. Shorter loses the pins of one that is paused.
inline constexpr std::chrono::seconds kPinLifetime{20};

// For a process to record a new pin, or one whose lease the catalog has revoked.
inline constexpr std::chrono::seconds kPinGrace{4};

// What each process has told the catalog. None is empty, and its roots are oldest first.
// An etcd whose leader has stalled revokes leases that were renewed, so one reading can't show that
// a pin is gone. This adds those of the `earlier` entries under kPinsPrefix that have vanished.
Result<std::vector<pb::PinRecord>> ReadPins(Catalog& catalog, std::vector<Entry> earlier = {});

// Whether the records list all the versions before a published one that gateways use.
enum class Recorded : std::uint8_t {
  kAll,
  // A gateway lists only earlier versions, so it may have taken up others since.
  kNotYet,
  // A gateway has no record. It is down, or it serves and has yet to write one. So it is given
  // kPinLifetime from that version's publication, and then this counts as kAll.
  kNotByAll,
};
Recorded RecordedUpTo(std::uint64_t version, std::span<const pb::PinRecord> records,
                      std::span<const Member> gateways);

// Thread-safety: any thread. Only Find doesn't block.
class Snapshots {
 public:
  Snapshots(Catalog& catalog, net::Network& network, std::string gateway)
      : catalog_(catalog), network_(network), gateway_(std::move(gateway)) {}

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
  const std::string gateway_;  // Empty in any other process.

  std::mutex mutex_;
  // By number and id. The two newest, and any that is pinned.
  std::map<std::pair<std::uint64_t, std::uint32_t>, Held> held_;

  std::unique_ptr<Lease> lease_;
  std::string recorded_;
  std::chrono::steady_clock::time_point next_check_;  // That the catalog still has it.
};

}  // namespace shellcube::cluster
