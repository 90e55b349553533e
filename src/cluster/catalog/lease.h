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
  // Whether it has ever gone unrenewed for as long as it lasts, although the catalog answered
  // reads.
  [[nodiscard]] bool starved() const { return starved_; }
  void SetShared(bool shared) { shared_ = shared; }

 private:
  void KeepAlive(const std::stop_token& stop);

  Catalog& catalog_;
  const LeaseId id_;
  const std::chrono::seconds lifetime_;
  bool shared_ = false;
  std::atomic<bool> ended_ = false;
  std::atomic<bool> starved_ = false;
  std::jthread renewer_;
};

}  // namespace shellcube::cluster
