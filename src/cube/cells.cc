#include "cube/cells.h"

#include <algorithm>
#include <array>

namespace shellcube::cube {
namespace {

// A block's codes stay in the nearest cache, where a whole column's would go to memory and back.
query::Grouping FindFewCells(std::span<const AxisFacts* const> axes, std::size_t rows,
                             std::size_t possible) {
  constexpr std::size_t kBlockRows = 2048;
  query::Grouping cells;
  cells.ids.reserve(rows);
  std::vector<std::uint32_t> slots(possible);  // A cell's number plus one.
  std::array<std::uint32_t, kBlockRows> buffer{};
  for (std::size_t first = 0; first < rows; first += kBlockRows) {
    const std::span<std::uint32_t> block =
        std::span(buffer).first(std::min(kBlockRows, rows - first));
    std::ranges::fill(block, 0);
    for (const AxisFacts* axis : axes) {
      const std::uint32_t* members = axis->members.data() + first;
      const std::uint32_t* ids = axis->positions.ids.data();
      const auto radix = static_cast<std::uint32_t>(axis->positions.groups());
#pragma GCC unroll 4
      for (std::size_t i = 0; i < block.size(); ++i)
        buffer[i] = (buffer[i] * radix) + ids[members[i]];
    }
    for (std::size_t i = 0; i < block.size(); ++i) {
      std::uint32_t& slot = slots[block[i]];
      if (slot == 0) [[unlikely]] {
        cells.firsts.push_back(static_cast<std::uint32_t>(first + i));
        slot = static_cast<std::uint32_t>(cells.groups());
      }
      block[i] = slot - 1;
    }
    cells.ids.insert(cells.ids.end(), block.begin(), block.end());
  }
  return cells;
}

}  // namespace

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
  double possible = 1;
  for (const AxisFacts* axis : axes) possible *= static_cast<double>(axis->positions.groups());
  if (possible <= static_cast<double>(8 * rows)) {
    return FindFewCells(axes, rows, static_cast<std::size_t>(possible));
  }
  query::RowCodes codes(rows);
  for (const AxisFacts* axis : axes) {
    codes.AddDigit(axis->positions.groups() - 1,
                   [members = axis->members.data(), ids = axis->positions.ids.data()](
                       std::size_t row) { return ids[members[row]]; });
  }
  return codes.Group();
}

}  // namespace shellcube::cube
