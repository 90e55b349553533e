// A controller's view of the catalog, and its bid to lead.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "cluster/commit/change.h"
#include "cluster/commit/lease.h"
#include "cluster/commit/records.h"

namespace shellcube::controller {

// Followed by a member's name. The key has no value. See purge_laggards.h.
inline constexpr const char* kLaggardsPrefix = "cluster/laggards-v1/";

struct View {
  // The latest that could be read. Until one can, it has the configuration's nodes and version 0.
  cluster::SnapshotPtr snapshot;
  bool catalog_up = false;
  std::vector<cluster::OpenChange> changes;
  std::uint64_t purged_version = 0;
  std::set<std::string> laggards;  // The members that were last seen to be behind that.
  std::optional<cluster::Transaction::Guard> term;  // Holds for as long as this controller leads.

  // The first change that has that lock on the table or waits for it, or null.
  [[nodiscard]] const cluster::OpenChange* Holder(const pb::Table& table, pb::TableLock lock) const;
};

// Leading only saves work: two controllers that both think they lead do no harm, since every act is
// a change. Thread-safety: any thread, but one at a time for Attend.
class Office {
 public:
  Office(cluster::Cluster& cluster, const cluster::Config& config, std::string name);

  // Reads the catalog, and takes the lead if nobody has it.
  // A leader that for long reaches too few nodes lets the others try.
  Status Attend(bool reaches_enough);
  // Catches up with the witnesses, which needs no catalog.
  Status AskWitnesses();
  void Observe(const cluster::SnapshotPtr& snapshot);

  [[nodiscard]] View view();

  // For a change that only this term of office may commit, and that waits for nothing.
  static cluster::ChangeOptions OptionsFor(const View& view, std::string purpose);

 private:
  Status ReadCatalog();
  Status Bid();

  cluster::Cluster& cluster_;
  const std::string name_;
  const cluster::Config config_;
  bool is_marked_ = false;
  std::unique_ptr<cluster::Lease> lease_;
  std::chrono::steady_clock::time_point last_fit_;  // When it last reached enough, or didn't lead.
  std::chrono::steady_clock::time_point next_bid_;

  std::mutex mutex_;
  View view_;
};

}  // namespace shellcube::controller
