#include "cube/route.h"

#include <algorithm>
#include <span>
#include <vector>

#include "cube/needs.h"

namespace shellcube::cube {
namespace {

// Reading a cell costs about as much as scanning this many rows, and asking every slice as much as
// scanning kRowsPerFanOut.
constexpr double kRowsPerCell = 20;
constexpr double kRowsPerFanOut = 400'000;

// About how many cells the group's smallest cuboid with these keys has, if it has them all.
std::optional<double> CellsFor(const pb::CubeGroup& group, std::span<const std::uint32_t> keys) {
  std::size_t covered = 0;
  for (const std::uint32_t key : keys) covered += std::ranges::count(group.split_columns(), key);
  double cells = covered > 0 ? group.split_members() : 1;
  for (const pb::CubeAxis& axis : group.axes()) {
    std::uint32_t members = 1;
    for (int level = 0; level < std::min(axis.columns_size(), axis.members_size()); ++level) {
      if (!std::ranges::contains(keys, axis.columns(level))) continue;
      ++covered;
      members = axis.members(level);
    }
    cells *= members;
  }
  if (covered < keys.size()) return std::nullopt;
  return std::min(cells, static_cast<double>(group.cells()));
}

bool IsCheaperThanScan(const pb::Table& table, std::uint32_t fragment, double cells) {
  double cells_read = 0;
  double rows = kRowsPerFanOut;
  for (const pb::Shard& shard : table.shards()) {
    if (shard.key().kind() != pb::SHARD_KIND_CUBE || shard.key().id() != fragment) continue;
    for (const pb::File& file : shard.files()) {
      cells_read += std::clamp(static_cast<double>(file.rows()), 1.0, std::max(cells, 1.0));
    }
  }
  if (cells_read == 0) return false;
  for (const pb::Shard& shard : table.shards()) {
    if (cells_read * kRowsPerCell <= rows) break;
    if (shard.key().kind() != pb::SHARD_KIND_SLICE) continue;
    for (const pb::File& file : shard.files()) rows += static_cast<double>(file.rows());
  }
  return cells_read * kRowsPerCell <= rows;
}

}  // namespace

std::optional<CubeRoute> Route(const pb::Table& table, const pb::Cuboid& cuboid) {
  if (!IsOfCells(cuboid)) return std::nullopt;
  const IsMeasure is_measure = [&](std::uint32_t column) {
    return std::ranges::contains(table.schema().measures(), column, &pb::ColumnSchema::id);
  };
  std::vector<std::uint32_t> keys;
  for (const pb::GroupingSet& set : cuboid.sets()) AddKeyColumns(cuboid, set, is_measure, keys);

  std::optional<CubeRoute> best;
  double best_cells = 0;
  for (int index = 0; index < table.layout().groups_size(); ++index) {
    const pb::CubeGroup& group = table.layout().groups(index);
    const std::optional<double> cells = CellsFor(group, keys);
    if (!cells || (best && *cells >= best_cells)) continue;
    best = {.fragment = group.fragment(), .group = static_cast<std::uint32_t>(index)};
    best_cells = *cells;
  }
  if (!best || !IsCheaperThanScan(table, best->fragment, best_cells)) return std::nullopt;
  return best;
}

}  // namespace shellcube::cube
