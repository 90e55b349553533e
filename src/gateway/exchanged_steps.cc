// Scans whose steps exchange their rows: see docs/internals/exchanges.md.
#include <algorithm>
#include <ranges>

#include "base/memory_shares.h"
#include "base/random_id.h"
#include "base/test_point.h"
#include "base/work.h"
#include "gateway/exchange_sample.h"
#include "gateway/exchange_sizes.h"
#include "gateway/execution.h"
#include "gateway/slice_ranges.h"
#include "query/relation/early_groups.h"
#include "query/relation/exchange.h"

namespace shellcube::gateway {
namespace {

constexpr std::uint64_t kHashes = std::uint64_t{1} << 32;

// A pass may be crowded out by chance, even by its own stages. Halving it would double the cost of
// all that are left, and giving up would waste all that are done. So once one has fitted, the next
// is tried so often at the same size.
constexpr int kMostTriesOfAPass = 8;
// For the memory of the failed try to come back. It grows with each.
constexpr std::chrono::milliseconds kPauseAfterCrowding{50};

bool MayFitLater(const Error& error) {
  return error.Is(kCrowded) || MemoryShares::IsPassing(error) || MemoryShares::MayBePassing(error);
}

bool MayBeSplit(const pb::Step& step) { return step.exchange().most_rows() != 0; }

// So many more rows than were expected are seldom spread as was expected.
bool MayBeSkewed(const pb::Step& counted, std::uint64_t expected_rows) {
  constexpr std::uint64_t kSurprise = 4;
  const std::uint64_t rows = counted.exchange().expected_rows();
  return MayBeSplit(counted) && rows > counted.exchange().most_rows() &&
         rows > kSurprise * expected_rows;
}

}  // namespace

void Execution::ListStartsFor(const pb::Cuboid& cuboid) {
  if (!query::relation::HasExchange(cuboid) || table_->slices.parcels.empty())
    return ListStarts(table_->slices, reply_);
  for (const std::uint64_t start : ExchangeSizes(cuboid, table_->slices, false).Starts())
    reply_.add_slice_starts(start);
}

Status Execution::CountExchangedRows(pb::Cuboid& cuboid) {
  const Source& slices = table_->slices;
  const auto sample = SampledSlices::Of(view_->state(), slices, RandomId());
  const auto is_estimated = [](const pb::Step& step) { return step.exchange().expected_rows(); };
  if (!sample || std::ranges::none_of(cuboid.steps(), is_estimated)) return {};
  ExchangeSizes(cuboid, slices, /*trusts_estimates=*/true)
      .Apply(slices, cluster::RingOf(view_->state(), slices.parcels, slices.tree != nullptr, {}), 0,
             kHashes, cuboid);
  std::vector<pb::Cuboid> stages = SC_TRY(FirstStagesOf(cuboid));
  std::vector<double> rows;
  const Admission::Place place = SC_TRY(Admit(commons_.scans));
  for (pb::Cuboid& stage : stages) {
    *stage.mutable_slices() = sample->range;
    cluster::Errand errand = ErrandFor(stage);
    errand.routes = sample->parcel.flat;
    const Result<cluster::Gathered> gathered = Gather(sample->parcel, std::move(errand));
    if (!gathered && gathered.error().Is(code::kCancelled))
      return std::unexpected(gathered.error());
    if (!gathered) return {};  // The exchange has ways round most failures.
    rows.push_back(sample->scale * static_cast<double>(gathered->work.rows_exchanged() + 1));
  }
  std::vector<std::uint64_t> expected;
  for (const pb::Step& step : cuboid.steps()) expected.push_back(step.exchange().expected_rows());
  SetExpectedRows(stages, rows, cuboid);
  for (const auto& [step, before] : std::views::zip(cuboid.steps(), expected)) {
    if (MayBeSkewed(step, before)) return query::relation::MoreThanPlanned();
  }
  return {};
}

// Passes take ever fewer of the slices, until they fit. A node tells from its first slice, so a try
// costs little.
Result<query::Partial> Execution::ScanExchanged(pb::Cuboid cuboid) {
  query::relation::GroupBeforeSending(cuboid);
  // The pieces of an extract name slices, which must be the same for each, as must their plan.
  const bool is_whole = !confinement_.has_slices();
  if (is_whole) SC_TRY(CountExchangedRows(cuboid));
  for (pb::Step& step : *cuboid.mutable_steps()) {
    if (!is_whole && MayBeSplit(step)) step.mutable_exchange()->clear_most_rows();
  }
  ExchangeSizes sizes(cuboid, table_->slices, is_whole);
  const auto start_from = [starts = sizes.Starts()](std::uint64_t hash) {
    const auto found = std::ranges::lower_bound(starts, hash);
    return found != starts.end() ? *found : kHashes;
  };
  const pb::SliceRange& range = confinement_.slices();
  const std::uint64_t end =
      confinement_.has_slices() ? start_from(std::uint64_t{range.last()} + 1) : kHashes;
  // Each piece of an extract has the same grid, too.
  const std::vector<NodeId> slow =
      confinement_.has_slices() ? std::vector<NodeId>() : commons_.dispatcher.SlowNodes();
  std::vector<query::Partial> merged;
  int tries = 0;
  for (std::uint64_t from = start_from(range.first()); from < end;) {
    if (cuboid.has_row_limit() && !merged.empty() &&
        merged.front().tables.front().rows >= cuboid.row_limit())
      break;
    const std::uint64_t to = std::min(end, (from | (sizes.PassWidth() - 1)) + 1);
    reply_.add_steps("exchange of rows");
    const ExchangeClass size = ClassOfExchange(sizes.ExpectedRows(), view_->state());
    const auto plan = [&](std::uint64_t exchange) {
      const Source& slices = table_->slices;
      const cluster::Branches ring =
          cluster::RingOf(view_->state(), slices.parcels, slices.tree != nullptr, slow);
      const std::uint32_t columns = sizes.Apply(slices, ring, from, to, cuboid);
      cluster::Routes routes = cluster::StageRoutes(cluster::GridOf(ring, columns, exchange));
      *routes.common.mutable_ring() = ring;
      cluster::Errand errand = ErrandFor(cuboid);
      errand.routes = std::make_shared<cluster::Routes>(std::move(routes));
      return errand;
    };
    Result<cluster::Gathered> gathered =
        FailPoint("exchange.pass").and_then([&] { return GatherShares(size, plan); });
    if (!gathered && !merged.empty() && MayFitLater(gathered.error()) &&
        ++tries < kMostTriesOfAPass) {
      const auto next_try = Waiter::Clock::now() + tries * kPauseAfterCrowding;
      while (Waiter::Clock::now() < next_try) SC_TRY(waiter_.Wait(next_try));
      continue;
    }
    tries = 0;
    const bool did_not_fit =
        !gathered && (gathered.error().Is(code::kOutOfMemory) || gathered.error().Is(kCrowded));
    if (did_not_fit && std::ranges::any_of(cuboid.steps(), MayBeSplit))
      return query::relation::MoreThanPlanned();
    if (did_not_fit && sizes.Shrink()) continue;
    if (did_not_fit && gathered.error().Is(code::kOutOfMemory) &&
        !MemoryShares::IsPassing(gathered.error())) {
      return Fail(
          code::kOutOfMemory,
          "a join or a window has more rows with the same keys than a node can hold, or too "
          "many groups come of it",
          "Filter or group the rows first, add a key to the join or to PARTITION BY, or "
          "raise the nodes' memory_mib.");
    }
    merged.push_back(SC_TRY(Merge(cuboid, std::move(gathered))));
    if (merged.size() > 1) {
      query::Partial both = query::Merge(cuboid, std::exchange(merged, {}));
      merged.push_back(std::move(both));
    }
    from = to;
  }
  return query::Merge(cuboid, std::move(merged));
}

}  // namespace shellcube::gateway
