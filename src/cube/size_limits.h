// How large a mini-cube may grow before a builder gives it up. Queries then scan instead.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <span>

#include "cube/state_id.h"
#include "proto/layout.pb.h"

namespace shellcube::cube {

// Of one cell in a query::GroupTable. Packed, it may take a fiftieth of that.
inline std::uint64_t UnpackedBytes(std::size_t keys, std::span<const StateId> states) {
  std::uint64_t bytes = keys * (sizeof(std::int64_t) + 1);
  for (const StateId id : states) bytes += query::BytesOf(id.kind);
  return bytes;
}

// What a merge holds of a learned cuboid's packed cells: their bytes, and a position for each.
constexpr std::uint64_t Footprint(std::uint64_t bytes, std::uint64_t cells) {
  return bytes + (sizeof(std::uint32_t) * cells);
}

// Past this, a cuboid that is being built is no longer the one that was found worth its cost.
inline std::uint64_t MostCells(const pb::LearnedCuboid& cuboid) {
  constexpr std::uint64_t kTimesItsEstimate = 4;
  constexpr std::uint64_t kHarmlessCells = 1 << 15;  // Cheaper to read than any scan.
  if (!cuboid.is_pending()) return std::numeric_limits<std::uint64_t>::max();
  return std::max(kTimesItsEstimate * cuboid.cells(), kHarmlessCells);
}

// The same for a group's cells among so many facts. Later batches may have far more varied labels
// than the layout was chosen for, and a hundred groups would then each have a cell for every fact.
inline std::uint64_t MostCells(const pb::CubeGroup& group, std::uint64_t facts) {
  constexpr std::uint64_t kTimesItsEstimate = 8;  // A table grows fourfold under one layout.
  constexpr std::uint64_t kHarmlessCells = 1 << 12;
  constexpr std::uint64_t kFactsInACell = 32;
  return std::max({kTimesItsEstimate * group.cells(), kHarmlessCells, facts / kFactsInACell});
}

// The most that one build may take on a node, and the sizes that follow from it.
class BuildMemory {
 public:
  BuildMemory() = default;  // More than any node has.
  explicit BuildMemory(std::uint64_t bytes) : bytes_(std::max(bytes, kLeastBytes)) {}

  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  // Of a learned cuboid. A step of a merge holds the result so far and as much again of inputs,
  // checked copies of both, and its output.
  [[nodiscard]] std::uint64_t most_footprint() const { return bytes_ / 8; }
  // For the cells of a learned cuboid that are unpacked at one time.
  [[nodiscard]] std::uint64_t unpacked_bytes() const { return bytes_ / 8; }

 private:
  static constexpr std::uint64_t kLeastBytes = 16 << 20;  // A scan's fixed tables need it.

  std::uint64_t bytes_ = std::uint64_t{1} << 48;
};

}  // namespace shellcube::cube
