#include "cube/cell_finder.h"

#include <algorithm>

#include "cube/lanes.h"
#include "cube/size_limits.h"
#include "fragment/numbers.h"

namespace shellcube::cube {

void CellFinder::Add(const pb::CubeGroup& group) {
  // A slot for every possible cell is quickest, until clearing them costs more than the rows do.
  constexpr std::size_t kMostSlotsForARow = 4;
  Group& added = groups_.emplace_back();
  added.most_cells = MostCells(group, facts_->rows);
  std::vector<const AxisFacts*> axes;
  double possible = 1;
  for (const pb::CubeAxis& axis : AxesOf(group)) {
    const auto [entry, is_new] = axes_.try_emplace({axis.columns().begin(), axis.columns().end()});
    if (is_new) entry->second.facts = FindAxis(*facts_, axis.columns());
    added.axes.push_back(&entry->second);
    possible *= static_cast<double>(axes.emplace_back(&entry->second.facts)->positions.groups());
  }
  if (possible <= static_cast<double>(kMostSlotsForARow * facts_->rows)) {
    added.slots.resize(static_cast<std::size_t>(possible));
  } else {
    added.cells = FindCells(axes, facts_->rows);
  }
}

void CellFinder::ReadBlock(std::size_t first_row) {
  first_row_ = first_row;
  block_rows_ = std::min(kBlockRows, facts_->rows - first_row);
  for (auto& [columns, axis] : axes_) {
    const std::span<const std::uint32_t> members = axis.facts.members.subspan(first_row);
    // The processor doesn't foresee a hundred short streams.
    for (std::size_t row = kBlockRows; row < std::min(members.size(), 2 * kBlockRows); row += 16) {
      __builtin_prefetch(&members[row], 0, 2);
    }
    fragment::LookUp(axis.facts.positions.ids.data(), members.first(block_rows_),
                     axis.positions.data());
  }
}

std::span<const std::uint32_t> CellFinder::Find(std::size_t group) {
  auto& [axes, slots, cells, most_cells] = groups_[group];
  if (slots.empty()) return std::span(cells.ids).subspan(first_row_, block_rows_);
  const std::span found = std::span(found_).first(block_rows_);
  std::ranges::fill(found, 0);
  for (const Axis* axis : axes) {
    AppendDigits(found, static_cast<std::uint32_t>(axis->facts.positions.groups()),
                 axis->positions.data());
  }
  std::uint32_t* const slot_of = slots.data();
#pragma GCC unroll 4
  for (std::uint32_t& code : found) {
    if (slot_of[code] == 0) [[unlikely]] {
      cells.firsts.push_back(static_cast<std::uint32_t>(first_row_ + (&code - found.data())));
      slot_of[code] = static_cast<std::uint32_t>(cells.groups());
    }
    code = slot_of[code] - 1;
  }
  return found;
}

std::uint32_t CellFinder::CellOf(std::size_t group, std::size_t row) const {
  const auto& [axes, slots, cells, most_cells] = groups_[group];
  if (slots.empty()) return cells.ids[row];
  std::size_t code = 0;
  for (const Axis* axis : axes) {
    code = (code * axis->facts.positions.groups()) + axis->facts.PositionOf(row);
  }
  return slots[code] - 1;
}

std::vector<Column> CellFinder::Keys(std::size_t group) const {
  std::vector<Column> keys;
  std::vector<std::uint32_t> members(cells(group));
  for (const Axis* axis : groups_[group].axes) {
    fragment::LookUp(axis->facts.members.data(), groups_[group].cells.firsts, members.data());
    for (const Column* path : axis->facts.paths) keys.push_back(query::Gather(*path, members));
  }
  return keys;
}

}  // namespace shellcube::cube
