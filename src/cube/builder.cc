#include "cube/builder.h"

#include <map>

#include "cube/cells.h"
#include "cube/measures.h"

namespace shellcube::cube {
namespace {

// Groups share a pass over the measures. Each holds its cells, and every row's cell, meanwhile.
constexpr std::size_t kMaxPassGroups = 32;
constexpr std::size_t kMaxPassBytes = 8 << 20;

// Groups share axes, so each is found once.
class CellFinder {
 public:
  explicit CellFinder(const fragment::Facts& facts) : facts_(&facts) {}

  // Finds each row's cell, and appends the cells' keys to `keys`.
  query::Grouping Find(const pb::CubeGroup& group, std::vector<Column>& keys) {
    std::vector<const AxisFacts*> axes;
    for (const pb::CubeAxis& axis : AxesOf(group)) {
      const auto [entry, is_new] =
          axes_.try_emplace({axis.columns().begin(), axis.columns().end()});
      if (is_new) entry->second = FindAxis(*facts_, axis.columns());
      axes.push_back(&entry->second);
    }
    query::Grouping cells = FindCells(axes, facts_->rows);

    std::vector<std::uint32_t> members(cells.groups());
    for (const AxisFacts* axis : axes) {
      for (std::size_t i = 0; i < members.size(); ++i) members[i] = axis->members[cells.firsts[i]];
      for (const Column* path : axis->paths) keys.push_back(query::Gather(*path, members));
    }
    return cells;
  }

 private:
  const fragment::Facts* facts_;
  std::map<std::vector<std::uint32_t>, AxisFacts> axes_;  // By their columns.
};

// Writes the groups from `first` on that fit in one pass, and returns the next one.
int BuildPass(const pb::Layout& layout, int first, CellFinder& finder, Measures& measures,
              std::span<CubeWriter> writers) {
  std::vector<query::Grouping> cells;
  std::vector<query::GroupTable> tables;
  std::size_t bytes = 0;
  for (int index = first;
       index < layout.groups_size() && cells.size() < kMaxPassGroups && bytes < kMaxPassBytes;
       ++index) {
    query::GroupTable& table = tables.emplace_back();
    table.rows = cells.emplace_back(finder.Find(layout.groups(index), table.keys)).groups();
    bytes += table.rows * measures.bytes_per_cell();
  }
  std::vector<std::vector<query::States>> states = measures.Aggregate(cells);

  int index = first;
  for (std::size_t i = 0; i < tables.size(); ++i, ++index) {
    const pb::CubeGroup& group = layout.groups(index);
    const std::vector<pb::CubeAxis> axes = AxesOf(group);
    tables[i].aggregates = std::move(states[i]);
    SC_CHECK(group.fragment() < writers.size());
    writers[group.fragment()].StartGroup(static_cast<std::uint32_t>(index), axes);
    writers[group.fragment()].AddCuboid(ColumnsOf(axes), tables[i]);
  }
  return index;
}

}  // namespace

std::vector<Piece> BuildPieces(const pb::Layout& layout, const fragment::Facts& facts) {
  Measures measures(facts);
  CellFinder finder(facts);
  std::vector<CubeWriter> writers(layout.cube_fragments(), CubeWriter(measures.states()));
  for (int group = 0; group < layout.groups_size();) {
    group = BuildPass(layout, group, finder, measures, writers);
  }
  std::vector<Piece> pieces;
  pieces.reserve(writers.size());
  for (CubeWriter& writer : writers) pieces.push_back(std::move(writer).Finish());
  return pieces;
}

}  // namespace shellcube::cube
