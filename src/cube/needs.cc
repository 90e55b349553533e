#include "cube/needs.h"

#include <algorithm>

namespace shellcube::cube {
namespace {

void AddColumns(const pb::Expr& expr, std::vector<std::uint32_t>& columns) {
  const auto column = static_cast<std::uint32_t>(expr.value());
  if (expr.op() == pb::Expr::COLUMN && !std::ranges::contains(columns, column)) {
    columns.push_back(column);
  }
  for (const pb::Expr& arg : expr.args()) AddColumns(arg, columns);
}

}  // namespace

bool IsOfCells(const pb::Cuboid& cuboid) {
  return cuboid.grain() == pb::Cuboid::FACTS && cuboid.entity_aggregates().empty() &&
         !cuboid.has_row_limit() &&
         std::ranges::all_of(cuboid.aggregates(), [](const pb::Aggregate& aggregate) {
           const pb::Aggregate::Function function = aggregate.function();
           return function == pb::Aggregate::COUNT || function == pb::Aggregate::SUM ||
                  function == pb::Aggregate::MIN || function == pb::Aggregate::MAX;
         });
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

}  // namespace shellcube::cube
