#include "gateway/exchange_sizes.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>

#include "query/relation/exchange.h"
#include "query/relation/stages.h"
#include "query/scan/slice_range.h"

namespace shellcube::gateway {
namespace {

using query::relation::kMostPasses;

// Eight for each of the table's slices or each receiver, so that receivers get about equally many
// rows, and a slice's fit the cache.
constexpr std::uint32_t kFinerBits = 3;
// They take about 10 ms, beside which a receiver's few dozen messages are cheap.
constexpr double kRowsOfReceiver = 100'000;
// With many more slices, a sender's bundles have only a few rows each.
constexpr double kRowsOfSlice = 65'536;
constexpr std::uint64_t kHashes = std::uint64_t{1} << 32;

// For each of the slices with so many bits, the place of the parcel that has it.
std::vector<std::uint32_t> PlacesOf(const Source& slices, const cluster::Branches& grid,
                                    std::uint32_t bits) {
  std::vector<std::uint32_t> places(std::size_t{1} << bits);
  auto placed = slices.parcels.begin();
  for (const pb::Branch& row : grid) {
    for (const pb::Branch::Leaf& leaf : row.leaves()) {
      for (const pb::Shard& shard : placed++->parcel.shards()) {
        const SliceId id{shard.key().id()};
        std::fill(places.begin() + (std::int64_t{query::scan::StartOf(id)} >> (32 - bits)),
                  places.begin() + (std::int64_t{query::scan::LastOf(id)} >> (32 - bits)) + 1,
                  leaf.place());
      }
    }
  }
  return places;
}

}  // namespace

ExchangeSizes::ExchangeSizes(const pb::Cuboid& cuboid, const Source& slices, bool trusts_estimates)
    : most_receivers_(std::max(slices.parcels.size(), cluster::kLeastShares)),
      trusts_estimates_(trusts_estimates) {
  for (std::vector<int>& exchanges : query::relation::ExchangesByStage(cuboid)) {
    Stage& stage = stages_.emplace_back(std::move(exchanges));
    for (const int index : stage.exchanges) {
      const pb::Step::Exchange& exchange = cuboid.steps(index).exchange();
      stage.to_entities = exchange.to_entities();
      stage.has_keys |= !exchange.keys().empty();
      stage.rows += static_cast<double>(exchange.expected_rows());
    }
  }
  for (const cluster::PlacedParcel& placed : slices.parcels) {
    for (const pb::Shard& shard : placed.parcel.shards()) {
      const auto bits = static_cast<std::uint32_t>(std::bit_width(shard.key().id()) - 1);
      table_starts_.push_back(query::scan::StartOf(SliceId{shard.key().id()}));
      least_table_bits_ = std::min(least_table_bits_, bits);
      most_table_bits_ = std::max(most_table_bits_, bits);
    }
  }
  std::ranges::sort(table_starts_);
}

std::uint64_t ExchangeSizes::Receivers(const Stage& stage) const {
  if (!stage.has_keys) return 1;
  return IsNarrow(stage) ? static_cast<std::uint64_t>(std::ceil(stage.rows / kRowsOfReceiver))
                         : kHashes;
}

bool ExchangeSizes::IsNarrow(const Stage& stage) const {
  return trusts_estimates_ && stage.has_keys && !stage.to_entities && stage.rows != 0 &&
         stage.rows < kRowsOfReceiver * static_cast<double>(most_receivers_);
}

std::uint32_t ExchangeSizes::SliceBits(const Stage& stage) const {
  if (stage.to_entities) return most_table_bits_;
  if (!stage.has_keys) return 0;
  std::uint64_t parts = table_starts_.size();
  if (IsNarrow(stage)) {
    parts = Receivers(stage);
  } else if (trusts_estimates_ && stage.rows != 0) {
    const auto for_cache = static_cast<std::uint64_t>(stage.rows / kRowsOfSlice) >> kFinerBits;
    parts = std::min(parts, std::max(most_receivers_, for_cache));
  }
  return std::min<std::uint32_t>(std::bit_width(parts - 1) + kFinerBits,
                                 query::relation::kMostSliceBits);
}

// A pass takes whole slices of the table.
std::uint32_t ExchangeSizes::MostPasses(const Stage& stage) const {
  return std::min<std::uint32_t>(1U << (stage.to_entities ? least_table_bits_ : SliceBits(stage)),
                                 kMostPasses);
}

// A node doesn't say which stage was too large. Each pass of a stage runs all the earlier ones
// again, so one that is expected to be smaller is split only when the larger have been.
std::uint32_t ExchangeSizes::Passes(const Stage& stage) const {
  const double most = std::ranges::max(stages_, {}, &Stage::rows).rows;
  const int spared = stage.rows == 0 ? 0 : std::ilogb(most / stage.rows);
  const int halvings = std::clamp(static_cast<int>(halvings_) - spared, 0, 31);
  return std::min(1U << halvings, MostPasses(stage));
}

std::vector<std::uint64_t> ExchangeSizes::Starts() const {
  if (stages_.front().to_entities) return table_starts_;
  const std::uint32_t bits = SliceBits(stages_.front());
  std::vector<std::uint64_t> starts;
  for (std::uint64_t slice = 0; slice >> bits == 0; ++slice) starts.push_back(slice << (32 - bits));
  return starts;
}

std::uint64_t ExchangeSizes::PassWidth() const { return kHashes / Passes(stages_.front()); }

double ExchangeSizes::ExpectedRows() const {
  double rows = 0;
  for (const Stage& stage : stages_) rows += stage.rows != 0 ? stage.rows : HUGE_VAL;
  return trusts_estimates_ ? rows : HUGE_VAL;
}

bool ExchangeSizes::Shrink() {
  const bool was_narrow =
      std::ranges::any_of(stages_, [&](const Stage& stage) { return IsNarrow(stage); });
  trusts_estimates_ = false;
  if (was_narrow) return true;
  const auto count_scans = [&] {
    double scans = 1;
    for (const Stage& stage : stages_) scans *= Passes(stage);
    return scans;
  };
  const double before = count_scans();
  // A ratio of two estimates has at most so many bits.
  for (int tries = 0; tries < 64 && count_scans() == before; ++tries) ++halvings_;
  return count_scans() != before && count_scans() <= kMostPasses;
}

std::uint32_t ExchangeSizes::Apply(const Source& slices, const cluster::Branches& ring,
                                   std::uint64_t first, std::uint64_t end,
                                   pb::Cuboid& cuboid) const {
  const cluster::Branches parcels = cluster::GridOf(ring, 0, 0);
  const std::vector<std::uint32_t> places = PlacesOf(slices, parcels, most_table_bits_);
  const auto columns_of = [&](const Stage& stage) -> std::uint32_t {
    if (stage.to_entities) return cluster::ColumnsOf(parcels);
    return std::min<std::uint64_t>((Receivers(stage) + ring.size() - 1) / ring.size(),
                                   cluster::MostColumns(ring));
  };
  for (const Stage& stage : stages_) {
    const bool is_last = &stage == &stages_.front();
    const std::uint32_t bits = SliceBits(stage);
    for (const int index : stage.exchanges) {
      pb::Step::Exchange& exchange = *cuboid.mutable_steps(index)->mutable_exchange();
      exchange.set_slice_bits(bits);
      exchange.set_first_slice((is_last ? first : 0) >> (32 - bits));
      exchange.set_end_slice((is_last ? end : kHashes) >> (32 - bits));
      exchange.set_passes(is_last ? 1 : Passes(stage));
      exchange.set_columns(columns_of(stage));
      if (stage.to_entities) exchange.mutable_places()->Assign(places.begin(), places.end());
    }
  }
  return stages_.front().to_entities ? 0 : columns_of(stages_.front());
}

}  // namespace shellcube::gateway
