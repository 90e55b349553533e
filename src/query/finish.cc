#include "query/finish.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "query/grouping.h"
#include "query/states.h"
#include "query/top.h"
#include "query/value_aggregates.h"

namespace shellcube::query {
namespace {

using Kind = AnswerColumn::Kind;
using pb::Aggregate;

// Turns exact sums into doubles, or into decimals if they are of integers.
Result<AnswerColumn> FinishExact(const States& states, bool is_double) {
  AnswerColumn out{.kind = is_double ? Kind::kValue : Kind::kDecimal, .column = states.column};
  for (std::size_t row = 0; row < states.exact.size(); ++row) {
    const ExactSum& sum = states.exact[row];
    if (!is_double) {
      out.decimals.push_back(sum.Decimal());
      continue;
    }
    const double rounded = sum.Round();
    if (std::isinf(rounded) && sum.IsFinite()) {
      return Fail(code::kOverflow, "value out of range: overflow");
    }
    out.column.values[row] = EncodeDouble(rounded);
  }
  return out;
}

Result<AnswerColumn> FinishStates(const Aggregate& aggregate, States states) {
  switch (aggregate.function()) {
    case Aggregate::COUNT:
    case Aggregate::COUNT_ENTITIES:
      std::ranges::fill(states.column.nulls, 0);
      break;
    case Aggregate::SUM:
    case Aggregate::SUM_DISTINCT:
      if (aggregate.args(0).is_double()) return FinishExact(states, true);
      return AnswerColumn{
          .kind = Kind::kWide, .column = std::move(states.column), .wide = std::move(states.sums)};
    case Aggregate::SUM_OF_PRODUCTS:
    case Aggregate::COMOMENT:
      return FinishExact(states, aggregate.args(0).is_double());
    default:
      break;
  }
  return AnswerColumn{.column = std::move(states.column)};
}

ExactSum SumAt(const States& states, std::size_t row) {
  if (states.sums.empty()) return states.exact[row];
  ExactSum sum;
  sum.AddScaled(states.sums[row], 0);
  return sum;
}

States Comoments(const States& counts, States products, const States& x, const States& y) {
  for (std::size_t row = 0; row < products.exact.size(); ++row) {
    const std::int64_t count = counts.column.values[row];
    products.exact[row] =
        ExactSum::Comoment(count, products.exact[row], SumAt(x, row), SumAt(y, row));
    products.column.nulls[row] = count == 0 ? 1 : 0;
  }
  return products;
}

// Each Add rewrites the whole of `into`, so many bags are added by halves.
void AddBags(std::span<const ValueBag> bags, std::span<const std::uint32_t> rows, ValueBag& into) {
  if (rows.size() <= 2) {
    for (const std::uint32_t row : rows) into.Add(bags[row]);
    return;
  }
  ValueBag rest;
  AddBags(bags, rows.first(rows.size() / 2), into);
  AddBags(bags, rows.subspan(rows.size() / 2), rest);
  into.Add(rest);
}

std::vector<ValueBag> RollUpBags(std::span<const ValueBag> bags, std::span<const std::uint32_t> ids,
                                 std::size_t groups) {
  std::vector<std::vector<std::uint32_t>> rows_of(groups);
  for (std::uint32_t row = 0; row < ids.size(); ++row) rows_of[ids[row]].push_back(row);
  std::vector<ValueBag> rolled_up(groups);
  for (std::size_t group = 0; group < groups; ++group) {
    AddBags(bags, rows_of[group], rolled_up[group]);
  }
  return rolled_up;
}

// Gathers one of the request's sets from the lowered tables that it draws on.
class SetFinisher {
 public:
  SetFinisher(const Lowered& lowered, const Partial& partial, int set)
      : lowered_(&lowered),
        partial_(&partial),
        set_(&lowered.request.sets(set)),
        recipe_(&lowered.sets[static_cast<std::size_t>(set)]) {
    for (const std::uint32_t key : set_->keys()) keys_.push_back(lowered.key_of[key]);
  }

  Result<AnswerTable> Finish() && {
    AnswerTable table = FindGroups();
    for (int i = 0; i < set_->aggregates_size(); ++i) {
      const Aggregate& aggregate =
          lowered_->request.aggregates(static_cast<int>(set_->aggregates(i)));
      const Recipe& recipe = recipe_->aggregates[static_cast<std::size_t>(i)];
      table.aggregates.push_back(SC_TRY(FinishStates(aggregate, StatesOf(aggregate, recipe))));
    }
    return table;
  }

 private:
  [[nodiscard]] const pb::GroupingSet& SetOf(std::uint32_t table) const {
    return lowered_->cuboid.sets(static_cast<int>(table));
  }

  [[nodiscard]] const Column& KeyOf(std::uint32_t table, std::uint32_t key) const {
    const auto& keys = SetOf(table).keys();
    return partial_->tables[table]
        .keys[static_cast<std::size_t>(std::ranges::find(keys, key) - keys.begin())];
  }

  // Whether the table is cut by a key that the set lacks.
  [[nodiscard]] bool IsFiner(std::uint32_t table) const {
    return std::ranges::any_of(
        SetOf(table).keys(), [&](std::uint32_t key) { return !std::ranges::contains(keys_, key); });
  }

  // Gives the set's keys, and notes the group of every row in the tables that it draws on.
  AnswerTable FindGroups() {
    const std::uint32_t first = recipe_->table;
    ids_[first];
    for (const Recipe& recipe : recipe_->aggregates) ids_[recipe.table];
    std::size_t rows = 0;
    AnswerTable answer{.keys = std::vector<Column>(keys_.size())};
    for (const auto& [table, ids] : ids_) {
      if (partial_->tables[table].rows == 0) continue;
      rows += partial_->tables[table].rows;
      for (std::size_t i = 0; i < keys_.size(); ++i) Append(answer.keys[i], KeyOf(table, keys_[i]));
    }

    is_one_table_ = ids_.size() == 1 && rows > 0 && !IsFiner(first);
    if (is_one_table_) {
      answer.rows = groups_ = rows;
      ids_[first].resize(rows);
      std::ranges::iota(ids_[first], 0U);
      return answer;
    }
    const Grouping grouping = KeepDistinctRows(answer.keys, rows);
    answer.rows = groups_ = keys_.empty() ? 1 : grouping.groups();
    auto next = grouping.ids.begin();
    for (auto& [table, ids] : ids_) {
      const auto start = next;
      next += static_cast<std::ptrdiff_t>(partial_->tables[table].rows);
      ids.assign(start, next);
    }
    return answer;
  }

  [[nodiscard]] States RolledUp(const Recipe& recipe, std::size_t state) const {
    const std::uint32_t position = recipe.states[state];
    const GroupTable& table = partial_->tables[recipe.table];
    if (is_one_table_) return table.aggregates[position];
    const StateKind kind = KindOf(lowered_->cuboid.aggregates(
        static_cast<int>(SetOf(recipe.table).aggregates(static_cast<int>(position)))));
    States states = EmptyStates(kind, groups_);
    if (table.rows > 0) Fold(kind, table.aggregates[position], ids_.at(recipe.table), states);
    return states;
  }

  [[nodiscard]] States StatesOf(const Aggregate& aggregate, const Recipe& recipe) const {
    if (aggregate.function() == Aggregate::COMOMENT) {
      return Comoments(RolledUp(recipe, 0), RolledUp(recipe, 1), RolledUp(recipe, 2),
                       RolledUp(recipe, 3));
    }
    if (!NeedsValues(aggregate)) return RolledUp(recipe, 0);
    const GroupTable& table = partial_->tables[recipe.table];
    if (table.rows == 0) return AggregateValues(aggregate, std::vector<ValueBag>(groups_));
    if (!recipe.value_key) {
      const std::vector<ValueBag>& bags = table.aggregates[recipe.states[0]].bags;
      if (is_one_table_) return AggregateValues(aggregate, bags);
      return AggregateValues(aggregate, RollUpBags(bags, ids_.at(recipe.table), groups_));
    }
    std::span<const std::int64_t> counts;
    if (!recipe.states.empty()) counts = table.aggregates[recipe.states[0]].column.values;
    return AggregateValues(aggregate, FillBags(groups_, ids_.at(recipe.table),
                                               KeyOf(recipe.table, *recipe.value_key), counts));
  }

  const Lowered* lowered_;
  const Partial* partial_;
  const pb::GroupingSet* set_;
  const SetRecipe* recipe_;
  std::vector<std::uint32_t> keys_;                          // Into the lowered keys.
  std::map<std::uint32_t, std::vector<std::uint32_t>> ids_;  // By lowered table.
  std::size_t groups_ = 0;
  bool is_one_table_ = false;  // The set's groups are the rows of one lowered table.
};

void KeepRows(std::span<const std::uint32_t> rows, AnswerTable& table) {
  if (rows.size() == table.rows) return;
  table.rows = rows.size();
  for (Column& key : table.keys) key = Gather(key, rows);
  for (AnswerColumn& values : table.aggregates) {
    values.column = Gather(values.column, rows);
    if (values.kind == Kind::kWide) values.wide = Gather(values.wide, rows);
    if (values.kind == Kind::kDecimal) values.decimals = Gather(values.decimals, rows);
  }
}

}  // namespace

Result<Answer> Finish(const Lowered& lowered, Partial partial) {
  Answer answer;
  if (lowered.cuboid.has_row_limit()) {
    GroupTable& rows = partial.tables[0];
    rows.keys.resize(lowered.cuboid.keys().size());
    answer.tables.push_back({.rows = rows.rows, .keys = std::move(rows.keys)});
    return answer;
  }
  const pb::Cuboid& request = lowered.request;
  std::size_t rows = 0;
  for (int set = 0; set < request.sets_size(); ++set) {
    AnswerTable table = SC_TRY(SetFinisher(lowered, partial, set).Finish());
    if (request.has_top() || !request.having().empty()) {
      KeepRows(KeptRows(request, request.sets(set), table), table);
    }
    rows += table.rows;
    if (rows > kMaxAnswerRows) {
      return Fail(code::kLimit,
                  absl::StrCat("the result has more than ", kMaxAnswerRows, " groups"),
                  "Add a filter, group by coarser levels, or use ORDER BY with LIMIT.");
    }
    answer.tables.push_back(std::move(table));
  }
  return answer;
}

}  // namespace shellcube::query
