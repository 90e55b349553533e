#include "cube/builder.h"

#include "cube/cells.h"
#include "cube/measure.h"

namespace shellcube::cube {
namespace {

query::GroupTable FinestCuboid(std::span<const pb::CubeAxis> axes, const fragment::Facts& facts,
                               std::span<const PreparedMeasure> measures) {
  std::vector<AxisFacts> found;
  std::vector<const AxisFacts*> pointers;
  found.reserve(axes.size());
  for (const pb::CubeAxis& axis : axes) {
    pointers.push_back(&found.emplace_back(FindAxis(facts, axis.columns())));
  }
  const query::Grouping cells = FindCells(pointers, facts.rows);

  query::GroupTable table{.rows = cells.groups()};
  for (const AxisFacts& axis : found) {
    std::vector<std::uint32_t> members(cells.groups());
    for (std::size_t i = 0; i < members.size(); ++i) members[i] = axis.members[cells.firsts[i]];
    for (const Column* path : axis.paths) table.keys.push_back(query::Gather(*path, members));
  }
  query::States counts = query::EmptyStates(kRowCount.kind, cells.groups());
  for (const std::uint32_t cell : cells.ids) ++counts.column.values[cell];
  table.aggregates.push_back(std::move(counts));
  for (const PreparedMeasure& measure : measures) measure.Aggregate(cells, table.aggregates);
  return table;
}

}  // namespace

std::vector<Piece> BuildPieces(const pb::Layout& layout, const fragment::Facts& facts) {
  std::vector<PreparedMeasure> measures;
  std::vector<StateId> states = {kRowCount};
  for (const fragment::MeasureFacts& measure : facts.measures) {
    if (measure.id == kBatchColumn) continue;
    for (const StateId id : measures.emplace_back(measure).states()) states.push_back(id);
  }

  std::vector<CubeWriter> writers(layout.cube_fragments(), CubeWriter(states));
  for (int index = 0; index < layout.groups_size(); ++index) {
    const std::vector<pb::CubeAxis> axes = AxesOf(layout.groups(index));
    CubeWriter& writer = writers.at(layout.groups(index).fragment());
    writer.StartGroup(static_cast<std::uint32_t>(index), axes);
    writer.AddCuboid(ColumnsOf(axes), FinestCuboid(axes, facts, measures));
  }
  std::vector<Piece> pieces;
  pieces.reserve(writers.size());
  for (CubeWriter& writer : writers) pieces.push_back(std::move(writer).Finish());
  return pieces;
}

}  // namespace shellcube::cube
