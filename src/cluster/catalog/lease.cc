#include "cluster/catalog/lease.h"

#include <algorithm>
#include <tuple>

#include "cluster/catalog/records.h"
#include "cluster/waiting.h"

namespace shellcube::cluster {

using namespace std::chrono_literals;

Lease::Lease(Catalog& catalog, LeaseId id, std::chrono::seconds lifetime)
    : catalog_(catalog),
      id_(id),
      lifetime_(lifetime),
      renewer_([this](const std::stop_token& stop) { KeepAlive(stop); }) {}

void Lease::KeepAlive(const std::stop_token& stop) {
  using Clock = std::chrono::steady_clock;
  const auto interval = std::chrono::milliseconds(lifetime_) / 5;
  auto renewed = Clock::now();
  // Failed renewals in a row, each followed by a read that worked. The end of an outage gives one.
  int refusals = 0;
  for (auto pause = interval; !ended_ && Sleep(stop, pause);) {
    const Result<bool> alive = catalog_.Renew(id_);
    ended_ = alive && !*alive;
    if (alive) renewed = Clock::now();
    refusals = !alive && !stop.stop_requested() && catalog_.Get(kLeaderKey) ? refusals + 1 : 0;
    if (refusals > 1 && Clock::now() > renewed + lifetime_) starved_ = true;
    pause = alive ? interval : std::min(interval, 200ms);
  }
}

Lease::~Lease() {
  renewer_.request_stop();
  // If this fails, the lease runs out by itself.
  if (!shared_ && !ended_) std::ignore = catalog_.Revoke(id_);
}

}  // namespace shellcube::cluster
