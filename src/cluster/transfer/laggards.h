// The nodes that have lately kept a read of this process waiting. A Files may serve only one read,
// and probes take seconds to find a paused node.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <mutex>

namespace shellcube::cluster {

class Laggards {
 public:
  static Laggards& OfProcess() {
    static auto* const laggards = new Laggards;
    return *laggards;
  }

  void Note(std::uint32_t node) {
    const std::scoped_lock lock(mutex_);
    until_[node] = Clock::now() + kRemembered;
  }
  void Forgive(std::uint32_t node) {
    const std::scoped_lock lock(mutex_);
    until_.erase(node);
  }
  bool Has(std::uint32_t node) {
    const std::scoped_lock lock(mutex_);
    return until_.contains(node) && Clock::now() < until_[node];
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::seconds kRemembered{60};  // It is only asked last meanwhile.

  std::mutex mutex_;
  std::map<std::uint32_t, Clock::time_point> until_;
};

}  // namespace shellcube::cluster
