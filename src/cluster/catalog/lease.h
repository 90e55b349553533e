// A lease in the catalog, kept alive by a thread.
#pragma once

#include <atomic>
#include <chrono>
#include <thread>

#include "cluster/catalog/catalog.h"

namespace shellcube::cluster {

// Nothing relies on a lease for safety: each commit checks that the key it keeps is still there.
class Lease {
 public:
  // Requires: `catalog` outlives it.
  Lease(Catalog& catalog, LeaseId id, std::chrono::seconds lifetime);
  ~Lease();  // Revokes it, unless it is shared.

  [[nodiscard]] LeaseId id() const { return id_; }
  [[nodiscard]] bool ended() const { return ended_; }  // As far as this process has heard.
  // Whether the catalog has answered no renewal for as long as the lease lasts.
  [[nodiscard]] bool starved() const { return Clock::now() > answered_.load() + lifetime_; }
  void SetShared(bool shared) { shared_ = shared; }

 private:
  using Clock = std::chrono::steady_clock;

  Catalog& catalog_;
  const LeaseId id_;
  const std::chrono::seconds lifetime_;
  bool shared_ = false;
  std::atomic<bool> ended_ = false;
  std::atomic<Clock::time_point> answered_ = Clock::now();
  std::jthread renewer_;
};

}  // namespace shellcube::cluster
