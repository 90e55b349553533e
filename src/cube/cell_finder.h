// Numbers the cells of several groups, a block of rows at a time.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "cube/cells.h"

namespace shellcube::cube {

// Groups share axes, so each axis is read once for a block. Cells are numbered from 0 in the order
// of their first rows, and `group` counts the calls of Add.
class CellFinder {
 public:
  static constexpr std::size_t kBlockRows = 1024;

  // Requires: `facts` outlives this.
  explicit CellFinder(const fragment::Facts& facts) : facts_(&facts) {}

  // Requires: no block has been read.
  void Add(const pb::CubeGroup& group);
  [[nodiscard]] std::size_t groups() const { return groups_.size(); }

  // Moves to the block that starts at `first_row`. Requires: it is the next, and has rows.
  void ReadBlock(std::size_t first_row);
  // The cell of each row of the block, valid until the next call. Call it for every group.
  std::span<const std::uint32_t> Find(std::size_t group);

  // Whether the group has passed MostCells, and so needs no more calls of Find.
  [[nodiscard]] bool IsOversized(std::size_t group) const {
    return cells(group) > groups_[group].most_cells;
  }

  // These three cover at least the rows that Find has seen.
  [[nodiscard]] std::size_t cells(std::size_t group) const { return groups_[group].cells.groups(); }
  [[nodiscard]] std::uint32_t CellOf(std::size_t group, std::size_t row) const;
  // For each column of the finest cuboid, each cell's label.
  [[nodiscard]] std::vector<Column> Keys(std::size_t group) const;

 private:
  using Block = std::array<std::uint32_t, kBlockRows>;

  struct Axis {
    AxisFacts facts;
    alignas(64) Block positions{};
  };
  struct Group {
    std::vector<const Axis*> axes;
    // For each combination of positions, its cell plus one. If those are too many it is empty, and
    // `cells` has had every row's id from the start.
    std::vector<std::uint32_t> slots;
    query::Grouping cells;
    std::size_t most_cells = 0;
  };

  const fragment::Facts* facts_;
  std::map<std::vector<std::uint32_t>, Axis> axes_;  // By their columns.
  std::vector<Group> groups_;
  std::size_t first_row_ = 0;
  std::size_t block_rows_ = 0;
  alignas(64) Block found_{};
};

}  // namespace shellcube::cube
