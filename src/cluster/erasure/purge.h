// Removes marked rows from a table's runs, and then the labels that only they had.
//
// Each round rewrites a few slices, so it needs only the room that the last one freed, and takes
// all the marks that have gathered by then. Each commits a new layout of the same facts.
#pragma once

#include <chrono>
#include <cstddef>
#include <limits>
#include <map>
#include <set>

#include "cluster/commit/change.h"
#include "cluster/erasure/marks.h"

namespace shellcube::cluster {

// Within this time, clean-up has deleted what no version needs, and the nodes report the room.
inline constexpr std::chrono::seconds kCleanUpTime{12};

// Thread-safety: one thread at a time.
class PurgeRounds {
 public:
  // One round, as a whole change with the lock that it needs. False if nothing is left, or nothing
  // fits for now. After code::kDiskFull, wait for clean-up. The controller's rounds, which have a
  // fence, also wait for a build of cuboids. Requires: `options` has a table.
  Result<bool> Run(Cluster& cluster, ChangeOptions options);

  // What the table now has to purge goes ahead of any later removal, and is owed until it has left
  // the runs and the dictionary.
  void Owe(const pb::Table& table) { owed_[TableId{table.id()}] = SlicesToPurge(table); }
  [[nodiscard]] bool Owes(TableId table) const { return owed_.contains(table); }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::size_t kAnyNumber = std::numeric_limits<std::size_t>::max();

  SliceIds SlicesDue(const pb::Table& table);
  Result<bool> RewriteSlices(net::Network& network, Change& change, const pb::Table& table);
  Result<bool> WaitsForCuboids(Cluster& cluster, const pb::State& state,
                               const ChangeOptions& options);

  std::uint64_t awaited_change_ = 0;  // The last that was logged.
  Clock::time_point last_round_ = Clock::now();
  // Halved whenever a disk had less room than it reported, as under a quota. It then grows by one a
  // round.
  std::size_t most_slices_ = kAnyNumber;
  // Their withdrawn entities have just left the runs. Their labels go next, ahead of any marked
  // batch or later removal, which could otherwise put that off for long.
  std::set<TableId> labels_due_;
  std::map<TableId, SliceIds> owed_;  // Those that have not been seen purged since.
};

}  // namespace shellcube::cluster
