#include "cube/needs.h"

#include <algorithm>
#include <limits>

#include "base/ids.h"
#include "cube/state_id.h"
#include "query/expression/expression.h"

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

// Nothing unless the set counts entities.
std::optional<pb::PeopleForm> PeopleFormOf(const pb::Cuboid& cuboid, const pb::GroupingSet& set) {
  std::vector<std::uint32_t>
      levels;  // At first, those that are used in any other way than `since`.
  std::vector<std::uint32_t> single;
  bool counts = false;
  for (const std::uint32_t index : set.aggregates()) {
    const pb::Aggregate& aggregate = cuboid.aggregates(static_cast<int>(index));
    counts |= CountsEntities(aggregate);
    if (CountsEntities(aggregate)) AddColumns(aggregate.filter(), levels);
  }
  if (!counts) return std::nullopt;
  for (const std::uint32_t index : set.keys()) {
    const pb::Expr& key = cuboid.keys(static_cast<int>(index));
    AddColumns(key, levels);
    if (key.op() == pb::Expr::COLUMN) AddColumns(key, single);
  }
  std::vector<std::uint32_t> since;
  for (const pb::Expr* test : TestsOf(cuboid)) {
    const auto& bounds = test->set().bounds();
    const bool is_range = TestsColumn(*test) && bounds.size() == 2 && !test->set().has_null();
    const bool is_open = is_range && bounds[1] == std::numeric_limits<std::int64_t>::max();
    AddColumns(*test, is_open ? since : levels);
    if ((is_range && bounds[0] == bounds[1]) || (TestsColumn(*test) && bounds.empty())) {
      AddColumns(*test, single);
    }
  }
  std::erase_if(since, [&](std::uint32_t level) { return std::ranges::contains(levels, level); });
  levels.insert(levels.end(), since.begin(), since.end());
  pb::PeopleForm form;
  AddAscending(std::move(levels), *form.mutable_levels());
  AddAscending(std::move(single), *form.mutable_single());
  AddAscending(std::move(since), *form.mutable_since());
  return form;
}

}  // namespace

bool CountsEntities(const pb::Aggregate& aggregate) {
  return aggregate.function() == pb::Aggregate::COUNT_ENTITIES;
}

bool NeedsTotals(const pb::Cuboid& cuboid) {
  return cuboid.aggregates().empty() || !std::ranges::all_of(cuboid.aggregates(), CountsEntities) ||
         std::ranges::contains(cuboid.sets(), 0, &pb::GroupingSet::aggregates_size);
}

bool CanFail(const pb::Cuboid& cuboid) {
  const auto fails = [](const pb::Expr& expr) { return query::CanFail(expr); };
  return fails(cuboid.filter()) || std::ranges::any_of(cuboid.keys(), fails) ||
         std::ranges::any_of(cuboid.aggregates(), [&](const pb::Aggregate& aggregate) {
           return fails(aggregate.filter()) || std::ranges::any_of(aggregate.args(), fails);
         });
}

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
    if (CountsEntities(aggregate)) {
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
  // Such cells lack the labels of an entity's other facts, on which a scan might have failed.
  if (!form.counts_entities() || CanFail(cuboid)) return form;
  for (const pb::GroupingSet& set : cuboid.sets()) {
    if (auto people = PeopleFormOf(cuboid, set)) *form.add_people() = *std::move(people);
  }
  return form;
}

std::optional<pb::Form> WithWhole(pb::Form form, std::uint32_t ranged, std::uint32_t parent) {
  std::ranges::replace(*form.mutable_levels(), ranged, parent);
  for (pb::PeopleForm& people : *form.mutable_people()) {
    if (!std::ranges::contains(people.single(), parent)) return std::nullopt;
    google::protobuf::erase(*people.mutable_levels(), ranged);
    google::protobuf::erase(*people.mutable_since(), ranged);
  }
  return form;
}

}  // namespace shellcube::cube
