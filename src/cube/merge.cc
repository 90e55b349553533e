#include <algorithm>
#include <functional>

#include "cube/builder.h"
#include "cube/cells.h"

namespace shellcube::cube {
namespace {

using query::GroupTable;
using Files = std::vector<std::shared_ptr<const CubeFile>>;
using Keys = std::vector<std::uint32_t>;

// A cuboid is stored only if its smallest stored parent has this many times its cells, and is too
// large to be read in a few microseconds. Otherwise queries derive it from that parent.
constexpr std::size_t kMinShrink = 4;
constexpr std::size_t kFewCells = 512;
// All of a group's coarser cuboids together have at most this share of the cells of its finest.
constexpr double kCoarserShare = 0.6;

// The keys of every combination of levels, with the finest first.
std::vector<Keys> Lattice(std::span<const pb::CubeAxis> axes) {
  std::vector<Keys> lattice(1);
  for (const pb::CubeAxis& axis : axes) {
    for (std::size_t i = 0, count = lattice.size(); i < count; ++i) {
      Keys keys = lattice[i];
      for (const std::uint32_t column : axis.columns()) {
        keys.push_back(column);
        lattice.push_back(keys);
      }
    }
  }
  std::ranges::stable_sort(lattice, std::greater(), &Keys::size);
  return lattice;
}

// Gives nothing if the cuboid isn't worth storing.
std::optional<GroupTable> RollUp(const pb::StoredCuboid& stored, const GroupTable& parent,
                                 const Keys& keys, std::span<const StateId> states,
                                 std::size_t max_cells) {
  if (parent.rows <= kFewCells) return std::nullopt;
  GroupTable table;
  for (const std::uint32_t key : keys) {
    table.keys.push_back(parent.keys[static_cast<std::size_t>(
        std::ranges::find(stored.keys(), key) - stored.keys().begin())]);
  }
  const query::Grouping cells = query::KeepDistinctRows(table.keys, parent.rows);
  table.rows = cells.groups();
  if (table.rows > std::min(max_cells, parent.rows / kMinShrink)) return std::nullopt;
  for (std::size_t i = 0; i < states.size(); ++i) {
    query::Fold(states[i].kind, parent.aggregates[i], cells.ids,
                table.aggregates.emplace_back(query::EmptyStates(states[i].kind, table.rows)));
  }
  return table;
}

Status MergeGroup(const Files& files, const pb::StoredGroup& group, std::span<const StateId> states,
                  Form form, CubeWriter& writer) {
  const std::vector<pb::CubeAxis> axes(group.axes().begin(), group.axes().end());
  const Keys finest = ColumnsOf(axes);
  std::vector<GroupTable> tables;
  std::vector<CuboidReader> readers;
  for (const auto& file : files) readers.push_back(SC_TRY(file->Read(group.group(), finest)));
  tables.push_back(SC_TRY(MergeCells(readers, finest, states)));
  const pb::StoredGroup& written = writer.StartGroup(group.group(), axes);
  writer.AddCuboid(finest, tables[0]);
  if (form == Form::kPiece || tables[0].rows <= kFewCells) return {};

  const std::vector<Keys> lattice = Lattice(axes);
  auto spare_cells = static_cast<std::size_t>(kCoarserShare * static_cast<double>(tables[0].rows));
  for (const Keys& keys : std::span(lattice).subspan(1)) {
    const int parent = SmallestCovering(written, keys).value_or(0);
    std::optional<GroupTable> table =
        RollUp(written.cuboids(parent), tables[static_cast<std::size_t>(parent)], keys, states,
               spare_cells / 2);
    if (!table) continue;
    spare_cells -= table->rows;
    writer.AddCuboid(keys, *table);
    tables.push_back(*std::move(table));
  }
  return {};
}

}  // namespace

Result<Piece> Merge(std::span<const Bytes> files, Form form) {
  Files opened;
  std::vector<StateId> states;
  for (const Bytes& bytes : files) {
    for (const StateId id : opened.emplace_back(SC_TRY(CubeFile::Open(bytes)))->states()) {
      if (!std::ranges::contains(states, id)) states.push_back(id);
    }
  }
  CubeWriter writer(states);
  for (const pb::StoredGroup& group : opened.at(0)->directory().groups()) {
    SC_TRY(MergeGroup(opened, group, states, form, writer));
  }
  return std::move(writer).Finish();
}

}  // namespace shellcube::cube
