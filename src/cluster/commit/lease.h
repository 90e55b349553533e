// A lease in the catalog, kept alive by a thread.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <mutex>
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
  // Whether it has ever gone unrenewed for as long as it lasts, although the catalog answered
  // reads.
  [[nodiscard]] bool starved() const { return starved_; }
  // Grows by one for each whole lifetime that passes without a renewal. It may have ended then,
  // whatever a catalog that has since gone back says.
  [[nodiscard]] std::uint64_t lapses() const;
  void SetShared(bool shared) { shared_ = shared; }

 private:
  using Clock = std::chrono::steady_clock;

  void KeepAlive(const std::stop_token& stop);

  Catalog& catalog_;
  const LeaseId id_;
  const std::chrono::seconds lifetime_;
  bool shared_ = false;
  std::atomic<bool> ended_ = false;
  std::atomic<bool> starved_ = false;
  mutable std::mutex mutex_;  // For the next two, which only the renewer changes.
  Clock::time_point renewed_ = Clock::now();
  std::uint64_t earlier_lapses_ = 0;
  std::jthread renewer_;
};

}  // namespace shellcube::cluster
