// Spaces out the parts of files that a node sends and fetches for repair and rebalancing.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <mutex>

#include "base/pace.h"

namespace shellcube::node {

// All of a node's copies share one token bucket. Uses no clock. Thread-safety: any thread.
class CopyThrottle {
 public:
  using Clock = std::chrono::steady_clock;

  // What copies get of a node that has queries.
  static constexpr double kShare = 1.0 / 12;
  // What they get while they save last copies, whose holders must meanwhile scan them for every
  // query.
  static constexpr double kRescueShare = 1.0 / 4;
  // The budget of this long is saved up while copies fetch, store, or wait for their next round.
  static constexpr Clock::duration kMostSaved = std::chrono::milliseconds(250);

  explicit CopyThrottle(std::size_t cores) : cores_(cores) {}

  // How long the copy that has just moved `bytes` must wait before it moves more.
  Clock::duration Charge(std::size_t bytes, bool has_queries, Clock::time_point now,
                         bool is_rescue = false) {
    if (!has_queries) return {};
    const std::scoped_lock lock(mutex_);
    free_at_ = std::max(free_at_, now - kMostSaved) +
               RestAfter(WorkOfMoving(bytes / cores_), is_rescue ? kRescueShare : kShare);
    return std::max(free_at_, now) - now;
  }

 private:
  const std::size_t cores_;
  std::mutex mutex_;
  Clock::time_point free_at_;
};

}  // namespace shellcube::node
