#include <algorithm>
#include <functional>

#include "cube/builder.h"
#include "cube/cells.h"
#include "cube/subtraction.h"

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

// What is left once an erasure's pieces have all been merged in.
Status Settle(std::span<const StateId> states, std::uint64_t whole_facts, GroupTable& table) {
  table = Gather(table, ClearEmptied(states, table));
  const auto& counts =
      table.aggregates[std::ranges::find(states, kRowCount) - states.begin()].column.values;
  if (std::ranges::all_of(counts, [](std::int64_t count) { return count > 0; }) &&
      std::cmp_equal(std::ranges::fold_left(counts, std::int64_t{0}, std::plus()), whole_facts)) {
    return {};
  }
  return Fail(kLacking, "a group's files don't count the table's facts");
}

// A merge holds the finest cuboid unpacked, and as much again of coarser ones and of output.
std::size_t MostGroupCells(BuildMemory memory, const Keys& keys, std::span<const StateId> states) {
  constexpr std::size_t kUsualCells = 1 << 16;  // Even the smallest node keeps such a group.
  return std::max(memory.bytes() / 2 / UnpackedBytes(keys.size(), states), kUsualCells);
}

// It is code::kLimit, with nothing written, if the group must be given up.
Status MergeGroup(const Files& files, const pb::StoredGroup& group, std::span<const StateId> states,
                  Form form, std::optional<std::uint64_t> whole_facts, BuildMemory memory,
                  CubeWriter& writer) {
  const std::vector<pb::CubeAxis> axes(group.axes().begin(), group.axes().end());
  const Keys finest = ColumnsOf(axes);
  std::vector<CuboidReader> adding;
  std::vector<CuboidReader> removing;
  std::int64_t facts = 0;
  for (const auto& file : files) {
    if (file->HasGivenUp(group.group())) return Fail(code::kLimit, "a group was given up");
    CuboidReader reader = SC_TRY(file->Read(group.group(), finest));
    facts += reader.facts();
    (reader.facts() < 0 ? removing : adding).push_back(std::move(reader));
  }
  const bool only_removes = adding.empty() && !whole_facts;
  const CellChoice limit{.most_cells = MostGroupCells(memory, finest, states)};
  std::vector<GroupTable> tables;
  tables.push_back(SC_TRY(MergeCells(only_removes ? removing : adding, finest, states, limit)));
  if (!only_removes && !removing.empty()) {
    GroupTable removed = SC_TRY(MergeCells(removing, finest, states, limit));
    tables[0] = SC_TRY(Subtract(states, std::move(tables[0]), std::move(removed)));
  }
  if (whole_facts) SC_TRY(Settle(states, *whole_facts, tables[0]));
  const pb::StoredGroup& written = writer.StartGroup(group.group(), axes, only_removes ? facts : 0);
  writer.AddCuboid(finest, tables[0]);
  if (form == Form::kPiece || only_removes || tables[0].rows <= kFewCells) return {};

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

Result<Piece> Merge(std::span<const Bytes> files, Form form,
                    std::optional<std::uint64_t> whole_facts, BuildMemory memory) {
  Files opened;
  std::vector<StateId> states;
  for (const Bytes& bytes : files) {
    for (const StateId id : opened.emplace_back(SC_TRY(CubeFile::Open(bytes)))->states()) {
      if (!std::ranges::contains(states, id)) states.push_back(id);
    }
  }
  CubeWriter writer(states, std::ranges::any_of(opened, &CubeFile::is_subtracted));
  for (const pb::StoredGroup& group : opened.at(0)->directory().groups()) {
    const Status merged = MergeGroup(opened, group, states, form, whole_facts, memory, writer);
    if (merged) continue;
    if (!merged.error().Is(code::kLimit)) return std::unexpected(merged.error());
    writer.StartGroup(group.group(), {});
  }
  return std::move(writer).Finish();
}

}  // namespace shellcube::cube
