#include "cube/cuboid_cost.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "cube/route.h"

namespace shellcube::cube {
namespace {

// With the groups, cubes keep within a quarter of the facts' bytes.
constexpr double kBytesShare = 0.2;
constexpr double kLeastBytes = 64 << 10;
// Cuboids lag until a night's facts have had this. At 1.5 billion facts, twice as much would save
// one more hundredth of the scanning: see journal/people-in-cells.md.
constexpr double kBuildNs = 16'000;
// Upkeep follows the batches' size, and the saving the table's. So that grows, until it has doubled
// for a table of so many times the largest of its last few batches.
constexpr double kBatchesToDouble = 365;
constexpr int kRecentBatches = 7;
// Each night counts people over the whole table, and their cuboids don't answer meanwhile. The
// second limit is for one thread, so that lasts no longer as the table grows. Beside statements it
// gets a thirtieth of the time, and real machines take twice these estimates.
constexpr double kPeopleNs = 5'000;
constexpr double kPeopleNsOfAThread = 3e9;

// A scan for a cuboid, for each fact. It takes twice as long once the cells outgrow the caches.
constexpr double kPassNs = 1.5;
constexpr double kPassNsPerDimension = 0.6;
constexpr double kPassNsPerState = 0.7;
constexpr double kCachedBytes = 8 << 20;
constexpr double kBytesOfAStateInMemory = 16;
// For each cell that a node has facts in: finishing it, sending it and merging it.
constexpr double kCellNs = 60;
constexpr double kCellNsPerByte = 25;
// A cuboid's entries in the layout and in a file's directory, and its columns' headers.
constexpr double kFixedBytes = 200;

// One core merges a cuboid's pieces from the nodes of a district, and one those of the districts.
// Each step should be short beside a round's scans. See journal/merging-cells.md.
constexpr double kMergedCellsForAFactOfANode = 4;
constexpr double kFewMergedCells = 15e6;
constexpr double kMostMergedCells = 120e6;
constexpr double kDistrictNodes = 48;  // On average.
constexpr double kLeastDistrictNodes = 32;
// One core reads it too, in some tens of milliseconds.
constexpr double kMostCells = 4e6;

}  // namespace

Cost BudgetOf(const pb::Table& table, std::size_t threads) {
  Cost budget{.bytes = kLeastBytes, .build_ns = kBuildNs};
  double facts = 1;
  for (const pb::Shard& shard : table.shards()) {
    if (shard.key().kind() != pb::SHARD_KIND_SLICE) continue;
    for (const pb::File& file : shard.files()) {
      budget.bytes += kBytesShare * static_cast<double>(file.bytes());
      facts += static_cast<double>(file.rows());
    }
  }
  double recent = table.batch_log().empty() ? facts : 1;
  for (const pb::Batch& batch :
       table.batch_log() | std::views::reverse | std::views::take(kRecentBatches))
    recent = std::max(recent, static_cast<double>(batch.rows()));
  budget.build_ns *= 1 + std::clamp(((facts / recent) - 1) / kBatchesToDouble, 0.0, 1.0);
  budget.people_ns = std::min(kPeopleNs, kPeopleNsOfAThread * static_cast<double>(threads) / facts);
  return budget;
}

CuboidCost::CuboidCost(const CellModel& model, const Combination& levels, double facts,
                       std::size_t nodes)
    : facts_(facts),
      nodes_(static_cast<double>(nodes)),
      dimensions_(static_cast<double>(levels.size())),
      key_bytes_(model.KeyBytes(levels)) {
  const CellModel::Spectrum spectrum = model.SpectrumOf(levels);
  cells_ = CellModel::Cells(spectrum, facts_);
  cells_on_a_node_ = CellModel::Cells(spectrum, facts_ / nodes_);
  const double districts = std::max(std::floor(nodes_ / kLeastDistrictNodes), 1.0);
  merged_cells_ = cells_on_a_node_ * std::min(nodes_, kDistrictNodes);
  if (districts > 1) {
    merged_cells_ =
        std::max(merged_cells_, districts * CellModel::Cells(spectrum, facts_ / districts));
  }
}

bool CuboidCost::IsFeasible() const {
  const double most_merged =
      std::clamp(kMergedCellsForAFactOfANode * facts_ / nodes_, kFewMergedCells, kMostMergedCells);
  return merged_cells_ <= most_merged && cells_ <= kMostCells && ReadShare(cells_, facts_) < 1;
}

Cost CuboidCost::With(std::size_t states, double state_bytes) const {
  const auto count = static_cast<double>(states);
  const double pass_ns = kPassNs + (kPassNsPerState * count) + (kPassNsPerDimension * dimensions_);
  const double uncached =
      std::min(1.0, cells_on_a_node_ * kBytesOfAStateInMemory * (count + 2) / kCachedBytes);
  return {.bytes = kFixedBytes + (cells_ * (key_bytes_ + state_bytes)),
          .build_ns = (pass_ns * (1 + uncached)) + MergeNs(state_bytes)};
}

double CuboidCost::MergeNs(double state_bytes) const {
  return nodes_ * cells_on_a_node_ * (kCellNs + (kCellNsPerByte * (key_bytes_ + state_bytes))) /
         facts_;
}

}  // namespace shellcube::cube
