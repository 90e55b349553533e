#include "cube/answer.h"

#include <algorithm>
#include <format>
#include <map>
#include <numeric>

#include "cube/cells.h"
#include "cube/learned.h"
#include "cube/needs.h"
#include "cube/subtraction.h"
#include "query/aggregate/states.h"
#include "query/expression/expression.h"
#include "query/merge/grouping.h"

namespace shellcube::cube {
namespace {

using query::StateKind;
using query::States;

void ClearRow(States& states, StateKind kind, std::size_t row) {
  states.column.values[row] = 0;
  states.column.nulls[row] = kind == StateKind::kCount ? 0 : 1;
  if (kind == StateKind::kSum) states.sums[row] = 0;
  if (kind == StateKind::kExact) states.exact[row] = {};
}

// The states of an argument that has one value in all the `counts` rows of a cell.
States Repeated(StateKind kind, Column values, const Column& counts) {
  if (kind == StateKind::kMin || kind == StateKind::kMax) return {.column = std::move(values)};
  States states = query::EmptyStates(kind, values.size());
  for (std::size_t row = 0; row < values.size(); ++row) {
    if (values.nulls[row] != 0) continue;
    const std::int64_t count = counts.values[row];
    states.column.nulls[row] = 0;
    if (kind == StateKind::kCount) {
      states.column.values[row] = count;
    } else if (kind == StateKind::kSum) {
      states.sums[row] = Int128{values.values[row]} * count;
    } else {
      states.exact[row].AddProduct(DecodeDouble(values.values[row]), static_cast<double>(count));
    }
  }
  return states;
}

// The cells of one stored cuboid that pass a query's filter. Each test is given only the cells that
// passed those before it, and only those are ever unpacked.
class Selection {
 public:
  static Result<Selection> Make(CuboidReader reader, const pb::Cuboid& cuboid) {
    Selection selection(std::move(reader));
    std::vector<const pb::Expr*> tests = TestsOf(cuboid);
    if (!query::CanFail(cuboid.filter())) selection.SkipBlocks(tests);
    for (const pb::Expr* test : tests) {
      if (selection.rows() > 0) selection.Keep(SC_TRY(selection.Evaluate(*test)));
    }
    return selection;
  }

  [[nodiscard]] std::size_t rows() const { return rows_ ? rows_->size() : reader_.cells(); }

  Result<Column> Evaluate(const pb::Expr& expr) {
    if (expr.op() == pb::Expr::COLUMN) return reader_.Key(expr.value(), rows_);
    return query::Evaluate(expr, rows(), SC_TRY(LeavesOf(expr)));
  }

  Result<States> StatesOf(const pb::Aggregate& aggregate, const IsMeasure& is_measure) {
    const StateKind kind = query::KindOf(aggregate);
    std::optional<Column> passes;
    if (aggregate.has_filter()) passes = SC_TRY(Evaluate(aggregate.filter()));
    const std::optional<std::uint32_t> measure = StoredMeasure(aggregate, is_measure);
    States states = SC_TRY(reader_.State(measure ? StateId{*measure, kind} : kRowCount, rows_));
    if (!measure && !aggregate.args().empty()) {
      const pb::Expr& arg = aggregate.args(0);
      const query::LeafReader leaves = SC_TRY(LeavesOf(arg));
      return Repeated(kind,
                      SC_TRY(passes ? query::EvaluateWhere(arg, *passes, leaves) : Evaluate(arg)),
                      states.column);
    }
    for (std::size_t row = 0; passes && row < rows(); ++row) {
      if (passes->values[row] == 0) ClearRow(states, kind, row);
    }
    return states;
  }

 private:
  explicit Selection(CuboidReader reader) : reader_(std::move(reader)) {}

  // Starts with only the blocks of cells whose labels could pass.
  void SkipBlocks(std::span<const pb::Expr* const> tests) {
    std::vector<bool> is_skipped((reader_.cells() + kPackedBlock - 1) / kPackedBlock);
    for (const pb::Expr* test : tests) {
      if (!TestsColumn(*test) || test->set().has_null()) continue;
      for (std::size_t block = 0;
           const auto [low, high] : reader_.KeyBounds(test->args(0).value())) {
        if (!Overlaps(test->set(), low, high)) is_skipped[block] = true;
        ++block;
      }
    }
    if (!std::ranges::contains(is_skipped, true)) return;
    WorkVector<std::uint32_t>& rows = rows_.emplace();
    rows.reserve(kPackedBlock * std::ranges::count(is_skipped, false));
    for (std::size_t first = 0; first < reader_.cells(); first += kPackedBlock) {
      if (is_skipped[first / kPackedBlock]) continue;
      const std::size_t count = std::min(kPackedBlock, reader_.cells() - first);
      rows.resize(rows.size() + count);
      std::ranges::iota(std::span(rows).last(count), first);
    }
  }

  void Keep(const Column& passes) {
    if (!std::ranges::contains(passes.values, 0)) return;
    if (!rows_) std::ranges::iota(rows_.emplace(passes.size()), 0);
    std::uint32_t* const rows = rows_->data();
    std::size_t kept = 0;
    for (std::size_t i = 0; i < passes.size(); ++i) {
      rows[kept] = rows[i];
      kept += passes.values[i] != 0 ? 1 : 0;
    }
    rows_->resize(kept);
    keys_.clear();
  }

  Result<query::LeafReader> LeavesOf(const pb::Expr& expr) {
    std::vector<std::uint32_t> columns;
    AddColumns(expr, columns);
    for (const std::uint32_t column : columns) {
      if (!keys_.contains(column)) keys_[column] = SC_TRY(reader_.Key(column, rows_));
    }
    return [this](const pb::Expr& leaf) -> const Column& {
      return keys_.at(static_cast<std::uint32_t>(leaf.value()));
    };
  }

  CuboidReader reader_;
  std::map<std::uint32_t, Column> keys_;           // Of the cells that pass so far, by column id.
  std::optional<WorkVector<std::uint32_t>> rows_;  // Unless all pass.
};

// One row for each cell that passes the filter. They are not yet grouped.
Result<query::GroupTable> ReadCells(const CubeFile& file, std::uint32_t group,
                                    std::optional<int> part, const pb::Cuboid& cuboid,
                                    const pb::GroupingSet& set) {
  const std::vector<std::uint32_t> levels = ColumnsOf(SC_TRY(file.Group(group))->axes());
  const IsMeasure is_measure = [&](std::uint32_t id) { return !std::ranges::contains(levels, id); };
  std::vector<std::uint32_t> keys;
  AddKeyColumns(cuboid, set, is_measure, keys);
  Selection cells = SC_TRY(Selection::Make(SC_TRY(file.Read(group, keys, part)), cuboid));

  query::GroupTable table{.rows = cells.rows()};
  if (table.rows == 0) return table;
  for (const std::uint32_t key : set.keys()) {
    table.keys.push_back(SC_TRY(cells.Evaluate(cuboid.keys(static_cast<int>(key)))));
  }
  for (const std::uint32_t index : set.aggregates()) {
    const pb::Aggregate& aggregate = cuboid.aggregates(static_cast<int>(index));
    table.aggregates.push_back(SC_TRY(cells.StatesOf(aggregate, is_measure)));
    if (file.is_subtracted() && HasLostExtreme(query::KindOf(aggregate), table.aggregates.back())) {
      return Fail(kLacking, "a cell has lost a minimum or maximum to an erasure");
    }
  }
  return table;
}

std::vector<std::pair<const CubeFile*, std::optional<int>>> PartsOf(
    std::span<const std::shared_ptr<const CubeFile>> files, std::uint32_t group) {
  std::vector<std::pair<const CubeFile*, std::optional<int>>> parts;
  for (const auto& file : files) {
    if (group < kFirstLearnedId) {
      parts.emplace_back(file.get(), std::nullopt);
    } else if (const auto stored = file->Group(group)) {
      for (int part = 0; part < (*stored)->cuboids_size(); ++part)
        parts.emplace_back(file.get(), part);
    }
  }
  return parts;
}

}  // namespace

std::vector<std::string_view> MissingParts(std::span<const std::shared_ptr<const CubeFile>> files,
                                           std::uint32_t group, const pb::Cuboid& cuboid) {
  std::vector<std::string_view> ranges;
  if (!query::Validate(cuboid) || !IsOfCells(cuboid)) return ranges;
  for (const auto& [file, part] : PartsOf(files, group)) {
    const auto stored = file->Group(group);
    if (!stored) continue;
    const std::vector<std::uint32_t> levels = ColumnsOf((*stored)->axes());
    const auto is_measure = [&](std::uint32_t id) { return !std::ranges::contains(levels, id); };
    for (const pb::GroupingSet& set : cuboid.sets()) {
      std::vector<std::uint32_t> keys;
      AddKeyColumns(cuboid, set, is_measure, keys);
      if (const auto range = file->Missing(group, keys, part); !range.empty())
        ranges.push_back(range);
    }
  }
  return ranges;
}

Result<query::Partial> Answer(std::span<const std::shared_ptr<const CubeFile>> files,
                              std::uint32_t group, std::uint64_t facts, const pb::Cuboid& cuboid) {
  SC_TRY(query::Validate(cuboid));
  if (!IsOfCells(cuboid)) return Fail(code::kProtocol, "a mini-cube can't answer this request");
  std::int64_t counted = 0;
  for (const auto& file : files) {
    if (file->HasGivenUp(group)) return Fail(kLacking, "a mini-cube was given up for its size");
    if (const auto stored = file->Group(group)) counted += (*stored)->facts();
  }
  if (group >= kFirstLearnedId && std::cmp_not_equal(counted, facts)) {
    return Fail(kLacking, std::format("a cuboid counts {} of {} facts", counted, facts));
  }
  query::Partial partial;
  for (const pb::GroupingSet& set : cuboid.sets()) {
    std::vector<query::GroupTable> tables;
    for (const auto& [file, part] : PartsOf(files, group))
      tables.push_back(SC_TRY(ReadCells(*file, group, part, cuboid, set)));
    partial.tables.push_back(
        query::MergeTables(set.keys().size(), query::KindsOf(cuboid, set), tables));
  }
  return partial;
}

}  // namespace shellcube::cube
