#include "cube/list_merge.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "cube/skewed_ints.h"
#include "query/merge/code_numbering.h"
#include "query/merge/grouping.h"

namespace shellcube::cube {
namespace {

// A query or a merge unpacks one part of a stored cuboid at a time. Each costs it some
// microseconds.
constexpr std::size_t kPartCells = 1 << 16;
// Of all the lists together. A range's merged cells then stay in the processor's cache.
constexpr std::size_t kRangeCells = 1 << 14;

}  // namespace

// Reads one list in order.
class ListMerge::Cursor {
 public:
  explicit Cursor(const Input& input) : input_(input), blocks_(input.list->blocks()) {
    for (const CellList::Block& block : blocks_) first_codes_.push_back(block.first_code);
    input_.Recode(first_codes_);
  }

  [[nodiscard]] std::span<const std::uint64_t> first_codes() const { return first_codes_; }

  // Adds the cells below `limit` to `into`, in whose states the first number has row `base`.
  Status FoldBelow(std::uint64_t limit, std::span<const StateId> ids,
                   query::CodeNumbering& numbering, std::uint32_t base, CodedCells& into) {
    while (true) {
      if (next_cell_ == cells_.codes.size()) {
        if (next_block_ == blocks_.size() || first_codes_[next_block_] >= limit) break;
        SC_TRY(input_.list->Read(blocks_[next_block_++], cells_));
        input_.Recode(cells_.codes);
        next_cell_ = 0;
        next_inputs_.assign(ids.size(), 0);
      }
      const std::span rest = std::span(cells_.codes).subspan(next_cell_);
      const std::size_t count = std::ranges::lower_bound(rest, limit) - rest.begin();
      if (count == 0) return {};
      std::array<std::uint32_t, kMostSkewedInts> rows;
      numbering.NumberAll(rest.first(count), rows.data());
      for (std::size_t i = 0; i < count; ++i) rows[i] += base;
      const std::size_t cells = base + numbering.size();
      if (cells > into.states[0].column.size()) {
        for (auto [id, states] : std::views::zip(ids, into.states))
          query::Resize(id.kind, cells + kMostSkewedInts, states);
      }
      for (std::size_t state = 0; state < ids.size(); ++state)
        Fold(state, ids[state].kind, std::span(rows).first(count), into.states[state]);
      next_cell_ += count;
    }
    if (next_block_ == blocks_.size()) {
      cells_ = {};
      next_cell_ = 0;
    }
    return {};
  }

 private:
  // `rows` are for the next cells.
  void Fold(std::size_t state, query::StateKind kind, std::span<const std::uint32_t> rows,
            query::States& into) {
    const CellList::Inputs& inputs = cells_.states[input_.places[state]];
    if (kind == query::StateKind::kCount)
      return query::Fold(kind, inputs.states, rows, into, next_cell_);
    const std::size_t first = next_inputs_[state];
    const std::span rest = std::span(inputs.cells).subspan(first);
    const std::size_t count =
        std::ranges::lower_bound(rest, next_cell_ + rows.size()) - rest.begin();
    std::array<std::uint32_t, kMostSkewedInts> its_rows;
    for (std::size_t i = 0; i < count; ++i) its_rows[i] = rows[rest[i] - next_cell_];
    query::Fold(kind, inputs.states, std::span(its_rows).first(count), into, first);
    next_inputs_[state] += count;
  }

  const Input& input_;
  std::span<const CellList::Block> blocks_;
  std::vector<std::uint64_t> first_codes_;
  std::size_t next_block_ = 0;
  CellList::Cells cells_;  // Of the block before that.
  std::size_t next_cell_ = 0;
  std::vector<std::size_t> next_inputs_;  // For each of the result's states.
};

void ListMerge::Input::Recode(std::span<std::uint64_t> codes) const {
  for (const auto some : codes | std::views::chunk(kMostSkewedInts)) {
    std::array<std::uint64_t, kMostSkewedInts> merged{};
    int shift = 0;
    for (const WorkVector<std::uint64_t>& field : fields | std::views::reverse) {
      const std::uint64_t mask = field.size() - 1;
      for (std::size_t i = 0; i < some.size(); ++i) merged[i] |= field[(some[i] >> shift) & mask];
      shift += std::countr_one(mask);
    }
    std::copy_n(merged.begin(), some.size(), some.begin());
  }
}

Result<ListMerge> ListMerge::Of(std::span<const CellList> lists, std::span<const StateId> states) {
  ListMerge merge;
  ListHeader& header = merge.header_;
  header = {.cuboid = lists[0].header().cuboid, .states = {states.begin(), states.end()}};
  for (const CellList& list : lists) {
    const ListHeader& its = list.header();
    header.is_given_up |= its.is_given_up;
    header.facts = static_cast<std::int64_t>(Int128{header.facts} + its.facts);
    header.most_cells = std::min(header.most_cells, its.most_cells);
    std::erase_if(header.states,
                  [&](StateId id) { return !std::ranges::contains(its.states, id); });
  }
  if (header.is_given_up) return merge;
  std::erase_if(header.states, [held = header.states](StateId id) {
    return IsSum(id.kind) && !std::ranges::contains(held, StateId{.column = id.column});
  });
  for (const CellList& list : lists) {
    Input& input = merge.inputs_.emplace_back(&list);
    const std::vector<StateId>& its = list.header().states;
    for (const StateId id : header.states)
      input.places.push_back(std::ranges::find(its, id) - its.begin());
  }
  SC_TRY(merge.JoinAxes());
  return merge;
}

Status ListMerge::JoinAxes() {
  const auto length_of = [](const Axis& axis) { return axis.levels.size(); };
  const std::vector<Axis>& first = inputs_[0].list->header().axes;
  for (const Input& input : inputs_) {
    if (!std::ranges::equal(input.list->header().axes, first, {}, length_of, length_of))
      return Fail(code::kCorrupt, "lists of one cuboid have different levels");
  }
  std::vector<WorkVector<std::uint32_t>> ranks(first.size());
  for (std::size_t axis = 0; axis < first.size(); ++axis) {
    std::vector<Column> all(length_of(first[axis]));
    for (const Input& input : inputs_) {
      for (auto [level, more] : std::views::zip(all, input.list->header().axes[axis].levels))
        query::Append(level, more);
    }
    header_.axes.push_back(Axis::Of(all, ranks[axis]));
  }
  int shift = header_.code_bits();
  header_.is_given_up = shift > kMostCodeBits;
  for (std::size_t axis = 0; axis < first.size() && !header_.is_given_up; ++axis) {
    shift -= header_.axes[axis].bits();
    for (auto rank = ranks[axis].begin(); Input& input : inputs_) {
      const Axis& its = input.list->header().axes[axis];
      if (its.members() == 0 && !input.list->blocks().empty())
        return Fail(code::kCorrupt, "a list has cells and no members");
      auto& field = input.fields.emplace_back(1UZ << its.bits());
      for (std::size_t i = 0; i < its.members(); ++i) field[i] = std::uint64_t{*rank++} << shift;
    }
  }
  return {};
}

Status ListMerge::Run(BuildMemory memory, absl::FunctionRef<Status(const CodedCells&)> take) const {
  std::size_t keys = 0;
  for (const Axis& axis : header_.axes) keys += axis.levels.size();
  const std::size_t part_cells =
      std::min(kPartCells, memory.unpacked_bytes() / 4 / UnpackedBytes(keys, header_.states));
  const std::size_t range_blocks = 1 + (std::min(kRangeCells, part_cells / 2) / kMostSkewedInts);
  std::vector<Cursor> cursors;
  std::vector<std::uint64_t> starts;
  for (const Input& input : inputs_)
    std::ranges::copy(cursors.emplace_back(input).first_codes(), std::back_inserter(starts));
  std::ranges::sort(starts);

  CodedCells cells{.states = std::vector<query::States>(header_.states.size())};
  for (std::size_t end = range_blocks;; end += range_blocks) {
    const bool is_last = end >= starts.size();
    const std::uint64_t limit = is_last ? std::numeric_limits<std::uint64_t>::max() : starts[end];
    const std::size_t base = cells.codes.size();
    query::CodeNumbering numbering(std::min(range_blocks, starts.size()) * kMostSkewedInts / 4);
    for (Cursor& cursor : cursors)
      SC_TRY(cursor.FoldBelow(limit, header_.states, numbering, base, cells));
    cells.codes.insert(cells.codes.end(), numbering.codes().begin(), numbering.codes().end());
    cells.SortFrom(base, header_.code_bits());
    if (is_last) return take(cells);
    if (cells.codes.size() < part_cells) continue;
    SC_TRY(take(cells));
    cells.codes.clear();
    for (auto [id, states] : std::views::zip(header_.states, cells.states))
      query::Resize(id.kind, 0, states);
  }
}

query::GroupTable ListMerge::TableOf(const CodedCells& cells) const {
  query::GroupTable table{.rows = cells.codes.size()};
  WorkVector<std::uint32_t> ranks(table.rows);
  for (int shift = header_.code_bits(); const Axis& axis : header_.axes) {
    shift -= axis.bits();
    const std::uint64_t mask = (std::uint64_t{1} << axis.bits()) - 1;
    for (std::size_t row = 0; row < table.rows; ++row)
      ranks[row] = (cells.codes[row] >> shift) & mask;
    for (const Column& level : axis.levels) table.keys.push_back(query::Gather(level, ranks));
  }
  for (const query::States& states : cells.states)
    table.aggregates.push_back(query::Gather(states, cells.rows));
  return table;
}

Result<Piece> MergeLists(std::span<const Bytes> lists, BuildMemory memory) {
  std::vector<CellList> opened;
  for (const Bytes& bytes : lists) opened.push_back(SC_TRY(CellList::Open(bytes)));
  const ListMerge merge = SC_TRY(ListMerge::Of(opened, opened[0].header().states));
  const ListHeader& header = merge.header();
  if (header.is_given_up) return GivenUpList(header.cuboid);
  ListWriter writer(header);
  const Status merged = merge.Run(memory, [&](const CodedCells& cells) -> Status {
    writer.Add(cells);
    if (writer.cells() <= header.most_cells && writer.bytes() <= memory.most_footprint()) return {};
    return Fail(code::kLimit, "a cuboid is too large");
  });
  if (!merged && merged.error().Is(code::kLimit)) return GivenUpList(header.cuboid);
  SC_TRY(merged);
  return std::move(writer).Finish();
}

}  // namespace shellcube::cube
