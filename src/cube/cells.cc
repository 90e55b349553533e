#include "cube/cells.h"

#include <algorithm>

namespace shellcube::cube {
std::vector<pb::CubeAxis> AxesOf(const pb::CubeGroup& group) {
  std::vector<pb::CubeAxis> axes(group.axes().begin(), group.axes().end());
  for (const std::uint32_t column : group.split_columns()) axes.emplace_back().add_columns(column);
  return axes;
}

AxisFacts FindAxis(const fragment::Facts& facts, std::span<const std::uint32_t> columns) {
  const auto dimension = std::ranges::find_if(facts.dimensions, [&](const auto& candidate) {
    return std::ranges::contains(candidate.levels, ColumnId{columns[0]});
  });
  SC_CHECK(dimension != facts.dimensions.end());
  AxisFacts axis{.members = dimension->members};
  for (const std::uint32_t column : columns) {
    const auto level = std::ranges::find(dimension->levels, ColumnId{column});
    SC_CHECK(level != dimension->levels.end());
    axis.paths.push_back(
        &dimension->paths[static_cast<std::size_t>(level - dimension->levels.begin())]);
  }
  axis.positions = query::GroupRows(axis.paths, axis.paths[0]->size());
  return axis;
}

query::Grouping FindCells(std::span<const AxisFacts* const> axes, std::size_t rows) {
  if (rows == 0) return {};
  query::RowCodes codes(rows);
  for (const AxisFacts* axis : axes) {
    codes.AddDigit(axis->positions.groups() - 1,
                   [members = axis->members.data(), ids = axis->positions.ids.data()](
                       std::size_t row) { return ids[members[row]]; });
  }
  return codes.Group();
}

}  // namespace shellcube::cube
