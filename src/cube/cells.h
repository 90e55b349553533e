// Finds the cell of a mini-cube that each fact falls in.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "fragment/facts.h"
#include "proto/layout.pb.h"
#include "query/merge/grouping.h"

namespace shellcube::cube {

// A group's own axes, then one for each of its split columns.
std::vector<pb::CubeAxis> AxesOf(const pb::CubeGroup& group);

// The columns of the finest cuboid.
template <class Axes>
std::vector<std::uint32_t> ColumnsOf(const Axes& axes) {
  std::vector<std::uint32_t> columns;
  for (const pb::CubeAxis& axis : axes) {
    columns.insert(columns.end(), axis.columns().begin(), axis.columns().end());
  }
  return columns;
}

// Some levels of one dimension, in some facts. It points into them.
struct AxisFacts {
  std::span<const std::uint32_t> members;  // For each row.
  std::vector<const Column*> paths;        // For each level, by member.
  query::Grouping positions;               // Of the members, when only these levels count.

  [[nodiscard]] std::uint32_t PositionOf(std::size_t row) const {
    return positions.ids[members[row]];
  }
};

// Requires: `columns` are levels of one of the facts' dimensions, and there is at least one.
AxisFacts FindAxis(const fragment::Facts& facts, std::span<const std::uint32_t> columns);

query::Grouping FindCells(std::span<const AxisFacts* const> axes, std::size_t rows);

}  // namespace shellcube::cube
