// Says whether everything that was removed has left the disks, and otherwise what holds that up.
#pragma once

#include <absl/base/thread_annotations.h>

#include <chrono>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>

#include "controller/gateway_purges.h"
#include "controller/liveness.h"
#include "controller/office.h"
#include "proto/control.pb.h"

namespace shellcube::controller {

// Thread-safety: any thread but a network thread.
class PurgeReport {
 public:
  explicit PurgeReport(GatewayPurges& gateways) : gateways_(gateways) {}

  // The leader's duties tell it how the table's last round ended, and what readers still pin.
  void NoteRound(TableId table, const Status& outcome);
  void NoteOldestPin(const pb::Root& root);

  // Sets `purged`, `purge_waits` and `purge_obstacles`. An obstacle is a reason that every call has
  // found for some time, so it must be called often.
  void Write(const View& view, const Liveness& liveness, pb::Health& health);

 private:
  using Clock = std::chrono::steady_clock;

  std::string WhyPinned(const View& view) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  PurgeWaits WaitsOfDuties(const View& view) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  GatewayPurges& gateways_;
  std::mutex mutex_;
  std::map<TableId, std::string> failures_ ABSL_GUARDED_BY(mutex_);
  pb::Root oldest_pin_ ABSL_GUARDED_BY(mutex_);
  std::uint64_t awaited_version_ ABSL_GUARDED_BY(mutex_) = 0;
  std::uint64_t last_early_change_ ABSL_GUARDED_BY(mutex_) = 0;  // Open when that wait began.
  std::map<std::string, Clock::time_point> held_since_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace shellcube::controller
