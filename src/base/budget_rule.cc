#include "base/budget_rule.h"

#include <algorithm>
#include <cmath>

namespace shellcube {
namespace {

// All of these are in seconds.
constexpr double kDemandRises = 0.5;
// When statements wait for one busy node the others fall idle, and must not take that as leave to
// send it more.
constexpr double kDemandFalls = 4;
// Long enough for 3% of noise to be small beside the allowed loss. A night's phases are far longer.
constexpr double kLossFades = 3;
constexpr double kQuietFades = 10;
constexpr double kQuietAfter = 1.5;  // A charge. It is longer than any rest.
// Until work has been measured it counts for more than its charge, as in virtual machines.
constexpr double kAssumedBlame = 1.5;
constexpr double kAssumedCharge = 0.02;

double Kept(double seconds, double fades) { return std::exp(-seconds / fades); }

}  // namespace

void BudgetRule::Add(const Period& period) {
  const double busy = std::min(std::max(period.running, period.wanted) / period.seconds, 1.0);
  demand_ = busy +
            ((demand_ - busy) * Kept(period.seconds, busy > demand_ ? kDemandRises : kDemandFalls));

  since_charge_ = period.charged > 0 ? 0 : since_charge_ + period.seconds;
  const double kept = Kept(period.seconds, kLossFades);
  lost_ *= kept;
  charged_ = (charged_ * kept) + period.charged;
  if (since_charge_ < kQuietAfter) {
    lost_ += period.running - (period.cpu * quiet_running_ / quiet_cpu_);
  } else if (period.cpu > 0) {
    quiet_running_ = (quiet_running_ * Kept(period.running, kQuietFades)) + period.running;
    quiet_cpu_ = (quiet_cpu_ * Kept(period.running, kQuietFades)) + period.cpu;
  }
}

double BudgetRule::share() const {
  if (demand_ * kMostBlame <= kAllowedLoss) return 1;
  const double blame =
      (lost_ + (kAssumedBlame * demand_ * kAssumedCharge)) / (charged_ + kAssumedCharge);
  // Work that is harmless here may send bytes to a busier node, and queues grow quickly near
  // saturation. So only some of the idle time is on offer.
  const double most = std::min(kAllowedLoss + ((1 - demand_) * (1 - demand_) / (2 * demand_)), 1.0);
  return kAllowedLoss / std::max(std::min(blame, kMostBlame * demand_), kAllowedLoss / most);
}

}  // namespace shellcube
