// Finds lost and damaged files, and disks that have died or hang, before a query needs them.
// It also keeps the disks equally loaded.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <future>
#include <vector>

#include "node/workers.h"
#include "store/store.h"
#include "store/watchdog.h"

namespace shellcube::node {

// Each disk is checked and scrubbed apart from the others, so one that hangs delays only itself.
// Thread-safety: one owner at a time.
class DiskKeeper {
 public:
  static constexpr std::chrono::seconds kTick = store::Watchdog::kBetweenLooks;

  // Requires: `store` outlives it.
  explicit DiskKeeper(store::Store& store);

  // Call it every kTick. It waits only briefly for any disk.
  void Tick();

 private:
  using Clock = std::chrono::steady_clock;

  struct Rounds {
    std::future<void> current;

    // Only the current round uses these.
    std::vector<store::FileName> to_scrub;
    std::uint64_t scrub_credit_bytes = 0;
    Clock::time_point next_pass;
    std::vector<Digest> to_reexamine;
    Clock::time_point next_reexamination;
  };

  void SizeReserves();
  void Reexamine(std::size_t disk, Rounds& rounds);
  void Scrub(std::size_t disk, Rounds& rounds);

  store::Store& store_;
  Digest sized_for_;  // The state that the reserves suit.
  std::vector<Rounds> rounds_;
  std::future<void> evening_;
  Workers workers_;
};

}  // namespace shellcube::node
