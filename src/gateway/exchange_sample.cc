#include "gateway/exchange_sample.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "query/relation/stages.h"
#include "query/scan/slice_range.h"

namespace shellcube::gateway {
namespace {

constexpr std::size_t kSlicesForASampled = 16;

}  // namespace

// A whole parcel shows how far a sender's own grouping shrinks its rows.
std::optional<SampledSlices> SampledSlices::Of(const pb::State& state, const Source& slices,
                                               std::uint64_t seed) {
  if (slices.shards < kSlicesForASampled) return std::nullopt;
  SampledSlices sample;
  sample.parcel.parcels = {slices.parcels[seed % slices.parcels.size()]};
  sample.parcel.flat =
      std::make_shared<cluster::Routes>(cluster::FlatRoutes(state, sample.parcel.parcels));
  std::vector<SliceId> own;
  for (const pb::Shard& shard : sample.parcel.parcels.front().parcel.shards())
    own.push_back(SliceId{shard.key().id()});
  std::ranges::sort(own, {}, query::scan::StartOf);
  double hashes = 0;
  for (const SliceId slice : own | std::views::take(slices.shards / kSlicesForASampled)) {
    hashes += 1.0 + query::scan::LastOf(slice) - query::scan::StartOf(slice);
    sample.range.set_last(query::scan::LastOf(slice));
  }
  sample.scale = 0x1p32 / hashes;
  return sample;
}

Result<std::vector<pb::Cuboid>> FirstStagesOf(const pb::Cuboid& cuboid) {
  std::vector<pb::Cuboid> stages;
  query::relation::StagePlan plan = SC_TRY(query::relation::StagePlan::Of(cuboid));
  for (query::relation::StagePlan::Sender& sender : plan.senders) {
    if (!sender.receives) {
      stages.push_back(std::move(sender.cuboid));
      continue;
    }
    std::ranges::move(SC_TRY(FirstStagesOf(sender.cuboid)), std::back_inserter(stages));
  }
  return stages;
}

void SetExpectedRows(std::span<const pb::Cuboid> stages, std::span<const double> rows,
                     pb::Cuboid& cuboid) {
  const auto expected_of = [&](int index) {
    return std::max(static_cast<double>(cuboid.steps(index).exchange().expected_rows()), 1.0);
  };
  std::vector<double> counted(cuboid.steps().size());
  double all = 0;
  double most_growth = 0;
  for (const auto& [stage, own] : std::views::zip(stages, rows)) {
    auto sent = std::views::iota(0, stage.steps_size()) | std::views::filter([&](int index) {
                  return stage.steps(index).exchange().is_sent();
                });
    double expected = 0;
    for (const int index : sent) expected += expected_of(index);
    for (const int index : sent) counted[index] = expected_of(index) * own / expected;
    all += own;
    most_growth = std::max(most_growth, own / expected);
  }
  bool may_read_facts = false;  // The sample says nothing of those.
  for (int index = 0; index < cuboid.steps_size(); ++index) {
    if (!cuboid.steps(index).has_exchange()) continue;
    double expected = expected_of(index) * std::max(most_growth, 1.0);
    if (!may_read_facts) expected = std::min(expected, all);
    if (counted[index] != 0) expected = counted[index];
    pb::Step::Exchange& exchange = *cuboid.mutable_steps(index)->mutable_exchange();
    exchange.set_expected_rows(static_cast<std::uint64_t>(std::min(std::ceil(expected), 1e18)));
    may_read_facts |= exchange.to_entities();
  }
}

}  // namespace shellcube::gateway
