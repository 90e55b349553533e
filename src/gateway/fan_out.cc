#include "gateway/fan_out.h"

#include <algorithm>
#include <cmath>

namespace shellcube::gateway {
namespace {

constexpr double kFlatSecondsPerParcel = 30e-6;  // Of the gateway's CPU.
constexpr double kSpareShare = 0.5;              // PostgreSQL needs the rest.
constexpr double kLeastScansPerCore = 4;  // So that asking takes an eighth of the wait at most.

}  // namespace

// Threads that race lose a sample, which does no harm.
void FanOut::OnScan(std::chrono::microseconds waited) {
  wait_s_ = std::lerp(wait_s_.load(), std::chrono::duration<double>(waited).count(), 1.0 / 16);
}

// No more than the running scans can end during one wait.
bool FanOut::PrefersFlat(std::size_t parcels, std::size_t running_scans) const {
  const double scans = std::max(static_cast<double>(running_scans), kLeastScansPerCore * cores_);
  return scans * static_cast<double>(parcels) * kFlatSecondsPerParcel <=
         kSpareShare * cores_ * wait_s_;
}

}  // namespace shellcube::gateway
