// Scans whose steps exchange their rows: see query/relation/exchange.h.
#include <algorithm>
#include <bit>

#include "base/memory_shares.h"
#include "base/work.h"
#include "gateway/execution.h"
#include "gateway/slice_ranges.h"
#include "query/cuboid/ranges.h"
#include "query/relation/exchange.h"

namespace shellcube::gateway {
namespace {

// Eight for each of the table's, so that shares are about equal and a slice's rows fit the cache.
constexpr std::uint32_t kFinerBits = 3;

std::uint32_t SliceBits(const pb::Cuboid& cuboid, const Source& slices) {
  const auto has_keys = [](const pb::Step& step) { return !step.exchange().keys().empty(); };
  if (std::ranges::none_of(cuboid.steps(), has_keys)) return 0;
  return std::min<std::uint32_t>(std::bit_width(std::max(slices.shards, 1U) - 1) + kFinerBits,
                                 query::relation::kMostSliceBits);
}

}  // namespace

void Execution::ListStartsFor(const pb::Cuboid& cuboid) {
  if (!query::relation::HasExchange(cuboid) || table_->slices.parcels.empty())
    return ListStarts(table_->slices, reply_);
  const std::uint32_t bits = SliceBits(cuboid, table_->slices);
  for (std::uint64_t slice = 0; slice >> bits == 0; ++slice)
    reply_.add_slice_starts(slice << (32 - bits));
}

// Passes take ever fewer of the slices, until they fit. A node tells from its first slice, so a try
// costs little.
Result<query::Partial> Execution::ScanExchanged(pb::Cuboid cuboid) {
  const std::uint32_t bits = SliceBits(cuboid, table_->slices);
  const std::uint64_t width = std::uint64_t{1} << (32 - bits);
  const pb::SliceRange& range = confinement_.slices();
  const std::size_t first = (range.first() + width - 1) / width;
  const std::size_t end = ((confinement_.has_slices() ? range.last() : ~0U) / width) + 1;
  const std::size_t least = query::relation::LeastSlicesOfPass(bits);
  std::vector<query::Partial> merged;
  const auto pass = [&](std::size_t from, std::size_t to) -> Result<bool> {
    if (cuboid.has_row_limit() && !merged.empty() &&
        merged.front().tables.front().rows >= cuboid.row_limit())
      return true;
    for (pb::Step& step : *cuboid.mutable_steps()) {
      if (!step.has_exchange()) continue;
      step.mutable_exchange()->set_slice_bits(bits);
      step.mutable_exchange()->set_first_slice(first + from);
      step.mutable_exchange()->set_end_slice(first + to);
    }
    reply_.add_steps("exchange of rows");
    Result<cluster::Gathered> gathered = GatherShares(cuboid, {});
    const bool did_not_fit =
        !gathered && (gathered.error().Is(code::kOutOfMemory) || gathered.error().Is(kCrowded));
    if (did_not_fit && to - from > least) return false;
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
    return true;
  };
  SC_TRY(query::InRanges(end - std::min(first, end), {.first = SIZE_MAX, .shrink = 2}, pass));
  return query::Merge(cuboid, std::move(merged));
}

}  // namespace shellcube::gateway
