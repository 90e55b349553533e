#include "cube/needs.h"

#include <algorithm>

#include "base/ids.h"
#include "cube/state_id.h"

namespace shellcube::cube {
namespace {

void AddTests(const pb::Expr& condition, std::vector<const pb::Expr*>& tests) {
  if (condition.op() != pb::Expr::AND) return tests.push_back(&condition);
  for (const pb::Expr& part : condition.args()) AddTests(part, tests);
}

bool GroupsFacts(const pb::Cuboid& cuboid) {
  return cuboid.grain() == pb::Cuboid::FACTS && cuboid.entity_aggregates().empty() &&
         !cuboid.has_row_limit() && !cuboid.has_sample() && !cuboid.has_screen();
}

bool RollsUp(const pb::Aggregate& aggregate) {
  const pb::Aggregate::Function function = aggregate.function();
  return function == pb::Aggregate::COUNT || function == pb::Aggregate::SUM ||
         function == pb::Aggregate::MIN || function == pb::Aggregate::MAX;
}

void AddAscending(std::vector<std::uint32_t> ids,
                  google::protobuf::RepeatedField<std::uint32_t>& to) {
  std::ranges::sort(ids);
  to.Add(ids.begin(), std::ranges::unique(ids).begin());
}

}  // namespace

void AddColumns(const pb::Expr& expr, std::vector<std::uint32_t>& columns) {
  const auto column = static_cast<std::uint32_t>(expr.value());
  if (expr.op() == pb::Expr::COLUMN && !std::ranges::contains(columns, column)) {
    columns.push_back(column);
  }
  for (const pb::Expr& arg : expr.args()) AddColumns(arg, columns);
}

std::vector<const pb::Expr*> TestsOf(const pb::Cuboid& cuboid) {
  std::vector<const pb::Expr*> tests;
  if (cuboid.has_filter()) AddTests(cuboid.filter(), tests);
  return tests;
}

bool TestsColumn(const pb::Expr& test) {
  return test.op() == pb::Expr::IN_SET && test.args(0).op() == pb::Expr::COLUMN;
}

bool Overlaps(const pb::ValueSet& set, std::int64_t low, std::int64_t high) {
  const auto next = std::ranges::lower_bound(set.bounds(), low);
  return next != set.bounds().end() && ((next - set.bounds().begin()) % 2 == 1 || *next <= high);
}

bool IsOfCells(const pb::Cuboid& cuboid) {
  return GroupsFacts(cuboid) && std::ranges::all_of(cuboid.aggregates(), RollsUp);
}

std::optional<std::uint32_t> StoredMeasure(const pb::Aggregate& aggregate,
                                           const IsMeasure& is_measure) {
  if (aggregate.args_size() != 1 || aggregate.args(0).op() != pb::Expr::COLUMN) return std::nullopt;
  const auto column = static_cast<std::uint32_t>(aggregate.args(0).value());
  return is_measure(column) ? std::optional(column) : std::nullopt;
}

void AddKeyColumns(const pb::Cuboid& cuboid, const pb::GroupingSet& set,
                   const IsMeasure& is_measure, std::vector<std::uint32_t>& columns) {
  AddColumns(cuboid.filter(), columns);
  for (const std::uint32_t key : set.keys())
    AddColumns(cuboid.keys(static_cast<int>(key)), columns);
  for (const std::uint32_t index : set.aggregates()) {
    const pb::Aggregate& aggregate = cuboid.aggregates(static_cast<int>(index));
    AddColumns(aggregate.filter(), columns);
    if (StoredMeasure(aggregate, is_measure)) continue;
    for (const pb::Expr& arg : aggregate.args()) AddColumns(arg, columns);
  }
}

std::optional<pb::Form> FormOf(const pb::TableSchema& schema, const pb::Cuboid& cuboid) {
  if (!GroupsFacts(cuboid)) return std::nullopt;
  const IsMeasure is_measure = [&](std::uint32_t column) {
    return std::ranges::contains(schema.measures(), column, &pb::ColumnSchema::id);
  };
  pb::Form form;
  std::vector<std::uint32_t> levels;
  std::vector<std::uint32_t> states;
  for (const pb::Expr& key : cuboid.keys()) AddColumns(key, levels);
  for (const pb::Aggregate& aggregate : cuboid.aggregates()) {
    AddColumns(aggregate.filter(), levels);
    if (aggregate.function() == pb::Aggregate::COUNT_ENTITIES) {
      form.set_counts_entities(true);
    } else if (!RollsUp(aggregate)) {
      return std::nullopt;
    } else if (const auto measure = StoredMeasure(aggregate, is_measure)) {
      states.push_back(CodeOf({.column = *measure, .kind = query::KindOf(aggregate)}));
    } else {
      for (const pb::Expr& arg : aggregate.args()) AddColumns(arg, levels);
    }
  }
  AddAscending(levels, *form.mutable_grouped());
  AddColumns(cuboid.filter(), levels);
  if (std::ranges::any_of(levels, [&](std::uint32_t column) {
        return column < std::to_underlying(kFirstUserColumn) || is_measure(column);
      })) {
    return std::nullopt;
  }
  AddAscending(std::move(levels), *form.mutable_levels());
  AddAscending(std::move(states), *form.mutable_states());
  return form;
}

}  // namespace shellcube::cube
