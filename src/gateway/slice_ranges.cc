#include "gateway/slice_ranges.h"

#include <algorithm>
#include <set>

#include "query/scan/slice_range.h"

namespace shellcube::gateway {

void ListStarts(const Source& source, pb::RunReply& reply) {
  std::set<std::uint32_t> starts;
  for (const cluster::PlacedParcel& placed : source.parcels) {
    for (const pb::Shard& shard : placed.parcel.shards())
      starts.insert(query::scan::StartOf(SliceId{shard.key().id()}));
  }
  reply.mutable_slice_starts()->Assign(starts.begin(), starts.end());
}

Source Within(const pb::State& state, const Source& source, const pb::SliceRange& range) {
  const auto overlaps = [&](const pb::Shard& shard) {
    const SliceId slice{shard.key().id()};
    return query::scan::StartOf(slice) <= range.last() &&
           query::scan::LastOf(slice) >= range.first();
  };
  Source within;
  for (const cluster::PlacedParcel& placed : source.parcels) {
    if (std::ranges::any_of(placed.parcel.shards(), overlaps)) within.parcels.push_back(placed);
  }
  within.flat = std::make_shared<cluster::Routes>(cluster::FlatRoutes(state, within.parcels));
  return within;
}

Status CheckCovered(const Source& source, const pb::SliceRange& range, const pb::WorkStats& work) {
  std::uint64_t prints = 0;
  for (const cluster::PlacedParcel& placed : source.parcels) {
    for (const pb::Shard& shard : placed.parcel.shards()) {
      const SliceId slice{shard.key().id()};
      const std::uint32_t start = query::scan::StartOf(slice);
      if (range.first() <= start && start <= range.last()) prints += query::scan::PrintOf(slice);
    }
  }
  if (prints == work.slice_prints()) return {};
  return Fail(code::kProtocol, "the nodes didn't read each slice of an extract exactly once");
}

}  // namespace shellcube::gateway
