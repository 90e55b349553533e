// Takes rows out of a table's files. docs/erasing.md describes both ways.
//
// With room for the new files beside the old, one commit swaps them. Without, the commit only marks
// the rows, which every scan then leaves out. The controller rewrites a few slices at a time, each
// round in the room that the last one freed. Those are new layouts of the same facts.
#pragma once

#include <chrono>
#include <cstddef>
#include <limits>
#include <optional>

#include "cluster/catalog/change.h"
#include "cluster/transfer/build.h"

namespace shellcube::cluster {

// Within this time, clean-up has deleted what no version needs, and the nodes report the room.
inline constexpr std::chrono::seconds kCleanUpTime{12};

// Builds the table's slices, cubes and dictionary without `rows`, for ReplaceFiles. Gives nothing
// if they don't fit. Requires: `change` has the table's TABLE_LOCK_REWRITE.
Result<std::optional<Rebuilt>> EraseAtOnce(net::Network& network, const Change& change,
                                           const pb::Table& table, const pb::RowDrop& rows);

// Adds `rows` to the table's pending erasure, and gives up its cubes' files, which have them too.
void MarkErased(pb::Table& table, const pb::RowDrop& rows);

// Works off pending erasures. Thread-safety: one thread at a time.
class ErasureRounds {
 public:
  // A whole change. The last one builds the cubes again, and clears the mark. False if nothing is
  // pending, or nothing fits until clean-up has run. After code::kDiskFull, wait for clean-up.
  // Requires: `options` has a table and TABLE_LOCK_REWRITE.
  Result<bool> Run(Cluster& cluster, ChangeOptions options);

 private:
  using Clock = std::chrono::steady_clock;

  Clock::time_point last_round_ = Clock::now();
  // Halved whenever a disk had less room than it reported, as under a quota. It then grows by one a
  // round.
  std::size_t most_slices_ = std::numeric_limits<std::size_t>::max();
};

}  // namespace shellcube::cluster
