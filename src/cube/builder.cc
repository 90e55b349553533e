#include "cube/builder.h"

#include <algorithm>

#include "base/parallel.h"
#include "cube/cell_finder.h"
#include "cube/measures.h"

namespace shellcube::cube {
namespace {

// Groups share a pass over the rows. With more of them, the cells in use outgrow a core's cache.
constexpr std::size_t kMaxPassGroups = 28;
constexpr std::size_t kMaxPassBytes = 32 << 20;
// Each thread makes its own passes, so more would mostly repeat work.
constexpr std::size_t kMaxThreads = 4;

// Writes the first of `groups` that fit in one pass, and returns the rest.
std::span<const int> BuildPass(const pb::Layout& layout, std::span<const int> groups,
                               const fragment::Facts& facts, const Measures& measures, Sign sign,
                               std::span<CubeWriter> writers) {
  CellFinder finder(facts);
  const std::size_t most = std::min(groups.size(), kMaxPassGroups);
  for (std::size_t bytes = 0; finder.groups() < most && bytes < kMaxPassBytes;) {
    const pb::CubeGroup& group = layout.groups(groups[finder.groups()]);
    finder.Add(group);
    bytes += std::min<std::size_t>(group.cells(), facts.rows) * measures.bytes_per_cell();
  }
  std::vector<std::vector<Line>> cells = measures.Aggregate(finder);

  for (std::size_t i = 0; i < cells.size(); ++i) {
    const pb::CubeGroup& group = layout.groups(groups[i]);
    SC_CHECK(group.fragment() < writers.size());
    const std::vector<pb::CubeAxis> axes = AxesOf(group);
    writers[group.fragment()].StartGroup(
        static_cast<std::uint32_t>(groups[i]), axes,
        sign == Sign::kRemove ? -static_cast<std::int64_t>(facts.rows) : 0);
    if (finder.IsOversized(i)) continue;
    query::GroupTable table{.keys = finder.Keys(i)};
    table.rows = finder.cells(i);
    table.aggregates = measures.StatesOf(std::exchange(cells[i], {}), finder, i);
    writers[group.fragment()].AddCuboid(ColumnsOf(axes), table);
  }
  return groups.subspan(cells.size());
}

}  // namespace

std::vector<Piece> BuildPieces(const pb::Layout& layout, const fragment::Facts& facts,
                               std::size_t threads, Sign sign) {
  const Measures measures(facts);
  std::vector<CubeWriter> writers(layout.cube_fragments(),
                                  CubeWriter(measures.states(), sign == Sign::kRemove));
  // One thread has all the groups of a fragment, and so its writer.
  std::vector<std::vector<int>> shares(std::min(threads, kMaxThreads));
  for (int group = 0; group < layout.groups_size(); ++group) {
    shares[layout.groups(group).fragment() % shares.size()].push_back(group);
  }
  std::ignore = ParallelFor(shares.size(), threads, [&](std::size_t share) {
    for (std::span<const int> groups = shares[share]; !groups.empty();) {
      groups = BuildPass(layout, groups, facts, measures, sign, writers);
    }
    return Status();
  });
  std::vector<Piece> pieces;
  pieces.reserve(writers.size());
  for (CubeWriter& writer : writers) pieces.push_back(std::move(writer).Finish());
  return pieces;
}

}  // namespace shellcube::cube
