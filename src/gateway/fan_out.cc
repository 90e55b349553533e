#include "gateway/fan_out.h"

#include <algorithm>
#include <cmath>

#include "query/cuboid/screen.h"

namespace shellcube::gateway {
namespace {

constexpr double kFlatSecondsPerParcel = 30e-6;  // Of the gateway's CPU.
// Receiving and merging one takes 30 ns, a reply covers two or three parcels, and most filters
// leave a fraction of the groups that there could be.
constexpr double kFlatSecondsPerRow = 3e-9;
constexpr double kSpareShare = 0.5;       // PostgreSQL needs the rest.
constexpr double kLeastScansPerCore = 4;  // So that asking takes an eighth of the wait at most.

}  // namespace

double MostReplyRows(const pb::Cuboid& cuboid, const query::TableEstimates& table) {
  if (query::IsCensus(cuboid)) return static_cast<double>(query::SlotsOf(cuboid.screen()));
  auto rows = static_cast<double>(cuboid.row_limit());
  for (const pb::GroupingSet& set : cuboid.sets()) {
    double values = 1;
    for (const std::uint32_t index : set.aggregates()) {
      const pb::Aggregate& aggregate = cuboid.aggregates(static_cast<int>(index));
      if (aggregate.function() != pb::Aggregate::VALUES) continue;
      values += query::ValuesOf(aggregate.args(0), table.layout);
    }
    rows += values * query::GroupsOf(cuboid, set.keys(), table);
  }
  return rows;
}

// Threads that race lose a sample, which does no harm.
void FanOut::OnScan(std::chrono::microseconds waited) {
  wait_s_ = std::lerp(wait_s_.load(), std::chrono::duration<double>(waited).count(), 1.0 / 16);
}

// No more than the running scans can end during one wait.
bool FanOut::PrefersFlat(std::size_t parcels, double reply_rows, std::size_t running_scans) const {
  const double scans = std::max(static_cast<double>(running_scans), kLeastScansPerCore * cores_);
  const double parcel_s = kFlatSecondsPerParcel + (reply_rows * kFlatSecondsPerRow);
  return scans * static_cast<double>(parcels) * parcel_s <= kSpareShare * cores_ * wait_s_;
}

}  // namespace shellcube::gateway
