#include "cluster/catalog/lease.h"

#include <algorithm>
#include <tuple>

#include "cluster/waiting.h"

namespace shellcube::cluster {

using namespace std::chrono_literals;

Lease::Lease(Catalog& catalog, LeaseId id, std::chrono::seconds lifetime)
    : catalog_(catalog),
      id_(id),
      lifetime_(lifetime),
      renewer_([this, lifetime](const std::stop_token& stop) {
        const auto interval = std::chrono::milliseconds(lifetime) / 5;
        for (auto pause = interval; !ended_ && Sleep(stop, pause);) {
          const Result<bool> alive = catalog_.Renew(id_);
          ended_ = alive && !*alive;
          if (alive) answered_ = Clock::now();
          pause = alive ? interval : std::min(interval, 200ms);
        }
      }) {}

Lease::~Lease() {
  renewer_.request_stop();
  // If this fails, the lease runs out by itself.
  if (!shared_ && !ended_) std::ignore = catalog_.Revoke(id_);
}

}  // namespace shellcube::cluster
