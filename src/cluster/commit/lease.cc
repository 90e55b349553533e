#include "cluster/commit/lease.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "cluster/commit/records.h"
#include "cluster/waiting.h"

namespace shellcube::cluster {

using namespace std::chrono_literals;

Lease::Lease(Catalog& catalog, LeaseId id, std::chrono::seconds lifetime)
    : catalog_(catalog),
      id_(id),
      lifetime_(lifetime),
      renewer_([this](const std::stop_token& stop) { KeepAlive(stop); }) {}

std::uint64_t Lease::lapses() const {
  const std::scoped_lock lock(mutex_);
  return earlier_lapses_ + ((Clock::now() - renewed_) / lifetime_);
}

void Lease::KeepAlive(const std::stop_token& stop) {
  const auto interval = std::chrono::milliseconds(lifetime_) / 5;
  // Failed renewals in a row, each followed by a read that worked. The end of an outage gives one.
  int refusals = 0;
  for (auto pause = interval; !ended_ && Sleep(stop, pause);) {
    const Result<bool> alive = catalog_.Renew(id_);
    ended_ = alive && !*alive;
    if (alive && *alive) {
      const std::scoped_lock lock(mutex_);
      const auto now = Clock::now();
      earlier_lapses_ += (now - std::exchange(renewed_, now)) / lifetime_;
    }
    refusals = !alive && !stop.stop_requested() && catalog_.Get(kLeaderKey) ? refusals + 1 : 0;
    if (refusals > 1 && Clock::now() > renewed_ + lifetime_) starved_ = true;
    pause = alive ? interval : std::min(interval, 200ms);
  }
}

Lease::~Lease() {
  renewer_.request_stop();
  // If this fails, the lease runs out by itself.
  if (!shared_ && !ended_) std::ignore = catalog_.Revoke(id_);
}

}  // namespace shellcube::cluster
