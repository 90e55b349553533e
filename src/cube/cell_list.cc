#include "cube/cell_list.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>
#include <ranges>

#include "cube/size_limits.h"
#include "cube/skewed_ints.h"
#include "query/merge/grouping.h"

namespace shellcube::cube {
namespace {

using query::StateKind;
using query::States;

// Then come the cuboid's id, the rest of the header, the blocks, and a checksum of it all.
constexpr std::string_view kMagic = "SC-LIST1";
constexpr std::size_t kBlockCells = kMostSkewedInts;

using Ints = std::array<std::int64_t, kBlockCells>;
using Rows = std::span<const std::uint32_t>;

std::unexpected<Error> Damaged() { return Fail(code::kCorrupt, "a list of cells is damaged"); }

std::int64_t Difference(std::int64_t all, std::int64_t some) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(all) -
                                   static_cast<std::uint64_t>(some));
}

// A measure that is seldom NULL is shorter as the facts that lack it.
void PackCounts(const States& states, Rows rows, const Ints* facts, Ints& counts, Packer& out) {
  std::uint64_t present = 0;
  std::uint64_t all = 0;
  for (std::size_t i = 0; i < rows.size(); ++i) {
    counts[i] = states.column.values[rows[i]];
    present += static_cast<std::uint64_t>(counts[i]);
    all += facts == nullptr ? 0 : static_cast<std::uint64_t>((*facts)[i]);
  }
  const bool lists_lacking = facts != nullptr && present > all / 2;
  for (std::size_t i = 0; lists_lacking && i < rows.size(); ++i)
    counts[i] = Difference((*facts)[i], counts[i]);
  out.Number(lists_lacking ? 1 : 0);
  PackSkewed(std::span(counts).first(rows.size()), out);
}

void UnpackCounts(Unpacker& in, const Column& facts, std::size_t cells, Column& counts) {
  counts.resize(cells);
  const bool lists_lacking = in.Number() != 0;
  UnpackSkewed(in, counts.values);
  for (std::size_t i = 0; lists_lacking && i < cells; ++i)
    counts.values[i] = Difference(facts.values[i], counts.values[i]);
}

// A cell that has had no input takes one bit.
void PackInputs(StateKind kind, const States& states, Rows rows, Packer& out) {
  std::array<std::uint8_t, kBlockCells> nulls;
  std::array<std::uint32_t, kBlockCells> present;
  std::size_t count = 0;
  for (std::size_t i = 0; i < rows.size(); ++i) {
    nulls[i] = states.column.nulls[rows[i]];
    present[count] = rows[i];
    count += 1 - nulls[i];
  }
  out.Flags(std::span(nulls).first(rows.size()));
  Ints values;
  bool is_wide = kind == StateKind::kExact;
  for (std::size_t i = 0; kind == StateKind::kSum && i < count; ++i) {
    values[i] = static_cast<std::int64_t>(states.sums[present[i]]);
    is_wide |= values[i] != states.sums[present[i]];
  }
  for (std::size_t i = 0; IsExtreme(kind) && i < count; ++i)
    values[i] = states.column.values[present[i]];
  out.Number(is_wide ? 1 : 0);
  if (is_wide) return query::Pack(query::Gather(states, std::span(present).first(count)), out);
  PackSkewed(std::span(values).first(count), out);
}

void UnpackInputs(StateKind kind, std::size_t cells, Unpacker& in, CellList::Inputs& inputs) {
  const WorkVector<std::uint8_t> nulls = in.Flags(cells);
  inputs.cells.resize(nulls.size());
  std::size_t count = 0;
  for (std::uint32_t cell = 0; cell < nulls.size(); ++cell) {
    inputs.cells[count] = cell;
    count += 1 - nulls[cell];
  }
  inputs.cells.resize(count);
  if (in.Number() != 0 || kind == StateKind::kExact) {
    inputs.states = query::UnpackStates(kind, count, in);
    return;
  }
  Column& column = inputs.states.column;
  column.resize(count);
  UnpackSkewed(in, column.values);
  if (kind == StateKind::kSum)
    inputs.states.sums.assign(column.values.begin(), column.values.end());
}

// How many of the cuboid's levels each axis has.
std::vector<std::size_t> AxisLengths(const pb::TableSchema& schema,
                                     std::span<const std::uint32_t> levels) {
  std::vector<std::size_t> lengths;
  const pb::DimensionSchema* last = nullptr;
  for (const std::uint32_t level : levels) {
    const auto has_it = [&](const pb::DimensionSchema& dimension) {
      return std::ranges::contains(dimension.levels(), level, &pb::ColumnSchema::id);
    };
    if (last == nullptr || !has_it(*last)) {
      const auto found = std::ranges::find_if(schema.dimensions(), has_it);
      last = found == schema.dimensions().end() ? nullptr : &*found;
      lengths.push_back(0);
    }
    ++lengths.back();
  }
  return lengths;
}

void ReadHeader(Unpacker& in, ListHeader& header) {
  header.cuboid = in.Number();
  header.is_given_up = in.Number() != 0;
  header.facts = in.Signed();
  header.most_cells = in.Number();
  for (std::uint64_t states = in.Number(); states > 0 && in.ok(); --states)
    in.Require(header.states.emplace_back(StateOf(in.Number())).kind <= StateKind::kExact);
  for (std::uint64_t axes = in.Number(); axes > 0 && in.ok(); --axes) {
    std::vector<Column>& columns = header.axes.emplace_back().levels;
    const std::uint64_t members = in.Number();
    for (std::uint64_t levels = in.Number(); levels > 0 && in.ok(); --levels)
      columns.push_back(in.Values(members));
    in.Require(!columns.empty());
  }
  in.Require(header.is_given_up || (!header.states.empty() && header.states[0] == kRowCount));
  if (in.ok()) in.Require(header.code_bits() <= kMostCodeBits);
}

}  // namespace

Axis Axis::Of(std::span<const Column> levels, WorkVector<std::uint32_t>& ranks) {
  std::vector<const Column*> columns;
  for (const Column& level : levels) columns.push_back(&level);
  query::Grouping members = query::GroupRows(columns, levels[0].size());
  std::ranges::sort(members.firsts, [&](std::uint32_t one, std::uint32_t other) {
    for (const Column& level : levels) {
      if (level[one] != level[other]) return level[one] < level[other];
    }
    return false;
  });
  WorkVector<std::uint32_t> rank_of(members.groups());
  for (std::uint32_t rank = 0; rank < rank_of.size(); ++rank)
    rank_of[members.ids[members.firsts[rank]]] = rank;
  ranks = std::move(members.ids);
  for (std::uint32_t& rank : ranks) rank = rank_of[rank];
  Axis axis;
  for (const Column& level : levels) axis.levels.push_back(query::Gather(level, members.firsts));
  return axis;
}

int Axis::bits() const { return std::bit_width(std::max(members(), 1UZ) - 1); }

int ListHeader::code_bits() const {
  return std::ranges::fold_left(axes | std::views::transform(&Axis::bits), 0, std::plus());
}

void CodedCells::SortFrom(std::size_t first, int bits) {
  rows.resize(codes.size());
  const std::span some = std::span(codes).subspan(first);
  const std::span its_rows = std::span(rows).subspan(first);
  std::ranges::iota(its_rows, first);
  if (std::ranges::is_sorted(some)) return;
  const int row_bits = std::bit_width(codes.size());
  if (bits + row_bits > 64) {
    std::ranges::sort(its_rows, {}, [&](std::uint32_t row) { return codes[row]; });
    std::ranges::sort(some);
    return;
  }
  for (std::size_t i = 0; i < some.size(); ++i) some[i] = (some[i] << row_bits) | (first + i);
  hwy::VQSort(some.data(), some.size(), hwy::SortAscending());
  for (std::size_t i = 0; i < some.size(); ++i) {
    its_rows[i] = some[i] & ((std::uint64_t{1} << row_bits) - 1);
    some[i] >>= row_bits;
  }
}

ListWriter::ListWriter(const ListHeader& header) : states_(header.states) {
  out_.Text(kMagic);
  out_.Number(header.cuboid);
  out_.Number(header.is_given_up ? 1 : 0);
  out_.Signed(header.facts);
  out_.Number(header.most_cells);
  out_.Number(states_.size());
  for (const StateId id : states_) out_.Number(CodeOf(id));
  out_.Number(header.axes.size());
  for (const Axis& axis : header.axes) {
    out_.Number(axis.members());
    out_.Number(axis.levels.size());
    for (const Column& level : axis.levels) out_.Values(level);
  }
  if (header.is_given_up) piece_.given_up.push_back(header.cuboid);
}

void ListWriter::Add(const CodedCells& cells) {
  for (std::size_t first = 0; first < cells.codes.size(); first += kBlockCells) {
    const Rows rows =
        Rows(cells.rows).subspan(first, std::min(kBlockCells, cells.rows.size() - first));
    const std::uint64_t* codes = &cells.codes[first];
    Packer block;
    Ints values;
    for (std::size_t i = 1; i < rows.size(); ++i)
      values[i - 1] = static_cast<std::int64_t>(codes[i] - codes[i - 1]);
    PackSkewed(std::span(values).first(rows.size() - 1), block);
    Ints facts;
    PackCounts(cells.states[0], rows, nullptr, facts, block);
    for (const auto& [id, states] : std::views::zip(states_, cells.states) | std::views::drop(1)) {
      if (id.kind == StateKind::kCount) {
        PackCounts(states, rows, &facts, values, block);
      } else {
        PackInputs(id.kind, states, rows, block);
      }
    }
    out_.Number(rows.size());
    out_.Number(codes[0]);
    out_.Text(std::move(block).Finish());
  }
  piece_.cells += cells.codes.size();
}

Piece ListWriter::Finish() && {
  piece_.bytes = std::move(out_).Finish();
  const auto checksum = std::bit_cast<std::array<char, 8>>(Checksum(piece_.bytes));
  piece_.bytes.append(checksum.data(), checksum.size());
  return std::move(piece_);
}

Piece ListCells(const pb::TableSchema& schema, const pb::LearnedCuboid& cuboid,
                std::span<const StateId> states, std::int64_t facts, query::GroupTable cells) {
  ListHeader header{.cuboid = cuboid.id(),
                    .facts = facts,
                    .most_cells = MostCells(cuboid),
                    .states = {states.begin(), states.end()}};
  if (cells.rows > header.most_cells) return GivenUpList(cuboid.id());
  cells.keys.resize(cuboid.levels_size());
  CodedCells coded{.codes = WorkVector<std::uint64_t>(cells.rows),
                   .states = std::move(cells.aggregates)};
  std::span<const Column> keys = cells.keys;
  WorkVector<std::uint32_t> ranks;
  for (const std::size_t length : AxisLengths(schema, cuboid.levels())) {
    const int bits = header.axes.emplace_back(Axis::Of(keys.first(length), ranks)).bits();
    for (std::size_t row = 0; row < cells.rows; ++row)
      coded.codes[row] = (coded.codes[row] << bits) | ranks[row];
    keys = keys.subspan(length);
  }
  if (header.code_bits() > kMostCodeBits) return GivenUpList(cuboid.id());
  coded.SortFrom(0, header.code_bits());
  ListWriter writer(header);
  writer.Add(coded);
  return std::move(writer).Finish();
}

Piece GivenUpList(std::uint32_t cuboid) {
  return ListWriter({.cuboid = cuboid, .is_given_up = true}).Finish();
}

bool CellList::Begins(std::string_view bytes) { return Unpacker(bytes).Text() == kMagic; }

std::uint32_t CellList::CuboidOf(std::string_view bytes) {
  Unpacker in(bytes);
  return in.Text() == kMagic ? in.Number() : 0;
}

Result<CellList> CellList::Open(Bytes bytes) {
  std::string_view body = bytes.view;
  std::uint64_t checksum = 0;
  if (body.size() < sizeof checksum) return Damaged();
  body.remove_suffix(sizeof checksum);
  std::memcpy(&checksum, &bytes.view[body.size()], sizeof checksum);
  Unpacker in(body);
  in.Require(checksum == Checksum(body) && in.Text() == kMagic);
  CellList list;
  ReadHeader(in, list.header_);
  while (in.ok() && !in.finished()) {
    Block& block = list.blocks_.emplace_back();
    block.cells = in.Number();
    block.first_code = in.Number();
    block.bytes = in.Text();
    in.Require(block.cells > 0 && block.cells <= kBlockCells);
  }
  if (!in.ok()) return Damaged();
  list.bytes_ = std::move(bytes);
  return list;
}

Status CellList::Read(const Block& block, Cells& cells) const {
  Unpacker in(block.bytes);
  Ints steps{};
  UnpackSkewed(in, std::span(steps).first(block.cells - 1));
  cells.codes.resize(block.cells);
  std::uint64_t code = block.first_code;
  for (std::size_t i = 0; i < block.cells; code += static_cast<std::uint64_t>(steps[i++]))
    cells.codes[i] = code;
  cells.states.resize(header_.states.size());
  for (auto [id, inputs] : std::views::zip(header_.states, cells.states)) {
    if (id.kind == StateKind::kCount) {
      UnpackCounts(in, cells.states[0].states.column, block.cells, inputs.states.column);
    } else {
      UnpackInputs(id.kind, block.cells, in, inputs);
    }
  }
  return in.finished() ? Status() : Damaged();
}

}  // namespace shellcube::cube
