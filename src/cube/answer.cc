#include "cube/answer.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "cube/cells.h"
#include "cube/needs.h"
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

// The cells of one stored cuboid that pass a query's filter.
class Selection {
 public:
  static Result<Selection> Make(CuboidReader reader, std::span<const std::uint32_t> keys,
                                const pb::Cuboid& cuboid) {
    Selection selection(std::move(reader));
    for (const std::uint32_t key : keys) selection.keys_[key] = SC_TRY(selection.reader_.Key(key));
    if (cuboid.has_filter()) selection.Keep(SC_TRY(selection.Evaluate(cuboid.filter())));
    return selection;
  }

  [[nodiscard]] std::size_t rows() const { return rows_ ? rows_->size() : reader_.cells(); }

  [[nodiscard]] Result<Column> Evaluate(const pb::Expr& expr) const {
    return query::Evaluate(expr, rows(), Leaves());
  }

  [[nodiscard]] Result<States> StatesOf(const pb::Aggregate& aggregate,
                                        const IsMeasure& is_measure) const {
    const StateKind kind = query::KindOf(aggregate);
    std::optional<Column> passes;
    if (aggregate.has_filter()) passes = SC_TRY(Evaluate(aggregate.filter()));
    const std::optional<std::uint32_t> measure = StoredMeasure(aggregate, is_measure);
    States states = SC_TRY(Stored(measure ? StateId{*measure, kind} : kRowCount));
    if (!measure && !aggregate.args().empty()) {
      return Repeated(kind,
                      SC_TRY(passes ? query::EvaluateWhere(aggregate.args(0), *passes, Leaves())
                                    : Evaluate(aggregate.args(0))),
                      states.column);
    }
    for (std::size_t row = 0; passes && row < rows(); ++row) {
      if (passes->values[row] == 0) ClearRow(states, kind, row);
    }
    return states;
  }

 private:
  explicit Selection(CuboidReader reader) : reader_(std::move(reader)) {}

  void Keep(const Column& passes) {
    std::vector<std::uint32_t> rows;
    for (std::uint32_t row = 0; row < passes.size(); ++row) {
      if (passes.values[row] != 0) rows.push_back(row);
    }
    for (auto& [id, key] : keys_) key = query::Gather(key, rows);
    rows_ = std::move(rows);
  }

  [[nodiscard]] query::LeafReader Leaves() const {
    return [this](const pb::Expr& leaf) -> const Column& {
      return keys_.at(static_cast<std::uint32_t>(leaf.value()));
    };
  }

  [[nodiscard]] Result<States> Stored(StateId id) const {
    States states = SC_TRY(reader_.State(id));
    if (rows_) return query::Gather(states, *rows_);
    return states;
  }

  CuboidReader reader_;
  std::map<std::uint32_t, Column> keys_;            // By column id.
  std::optional<std::vector<std::uint32_t>> rows_;  // Unless all pass.
};

// One row for each cell that passes the filter. They are not yet grouped.
Result<query::GroupTable> ReadCells(const CubeFile& file, std::uint32_t group,
                                    const pb::Cuboid& cuboid, const pb::GroupingSet& set) {
  const std::vector<std::uint32_t> levels = ColumnsOf(SC_TRY(file.Group(group))->axes());
  const IsMeasure is_measure = [&](std::uint32_t id) { return !std::ranges::contains(levels, id); };
  std::vector<std::uint32_t> keys;
  AddKeyColumns(cuboid, set, is_measure, keys);
  const Selection cells = SC_TRY(Selection::Make(SC_TRY(file.Read(group, keys)), keys, cuboid));

  query::GroupTable table{.rows = cells.rows()};
  if (table.rows == 0) return table;
  for (const std::uint32_t key : set.keys()) {
    table.keys.push_back(SC_TRY(cells.Evaluate(cuboid.keys(static_cast<int>(key)))));
  }
  for (const std::uint32_t index : set.aggregates()) {
    table.aggregates.push_back(
        SC_TRY(cells.StatesOf(cuboid.aggregates(static_cast<int>(index)), is_measure)));
  }
  return table;
}

}  // namespace

Result<query::Partial> Answer(std::span<const std::shared_ptr<const CubeFile>> files,
                              std::uint32_t group, const pb::Cuboid& cuboid) {
  SC_TRY(query::Validate(cuboid));
  if (!IsOfCells(cuboid)) return Fail(code::kProtocol, "a mini-cube can't answer this request");
  query::Partial partial;
  for (const pb::GroupingSet& set : cuboid.sets()) {
    std::vector<query::GroupTable> tables;
    for (const auto& file : files) tables.push_back(SC_TRY(ReadCells(*file, group, cuboid, set)));
    partial.tables.push_back(
        query::MergeTables(set.keys().size(), query::KindsOf(cuboid, set), tables));
  }
  return partial;
}

}  // namespace shellcube::cube
