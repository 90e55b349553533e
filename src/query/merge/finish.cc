#include "query/merge/finish.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>

#include "base/work.h"
#include "query/aggregate/states.h"
#include "query/aggregate/value_aggregates.h"
#include "query/cuboid/forecast.h"
#include "query/cuboid/screen.h"
#include "query/merge/grouping.h"
#include "query/merge/repeats.h"
#include "query/merge/top.h"

namespace shellcube::query {
namespace {

using Kind = AnswerColumn::Kind;
using pb::Aggregate;

// Turns exact sums into doubles, or into decimals if they are of integers.
Result<AnswerColumn> FinishExact(const States& states, const Aggregate& aggregate) {
  const bool is_double = aggregate.args(0).is_double();
  AnswerColumn out{.kind = is_double && !aggregate.is_unrounded() ? Kind::kValue : Kind::kDecimal,
                   .column = states.column};
  for (std::size_t row = 0; row < states.exact.size(); ++row) {
    CheckpointNowAndThen();
    const ExactSum& sum = states.exact[row];
    if (!is_double) {
      out.decimals.push_back(sum.Decimal());
      continue;
    }
    const double rounded = sum.Round();
    if (aggregate.is_unrounded()) {
      out.decimals.push_back(sum.Encode());
    } else if (std::isinf(rounded) && sum.IsFinite()) {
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
      if (aggregate.args(0).is_double()) return FinishExact(states, aggregate);
      return AnswerColumn{
          .kind = Kind::kWide, .column = std::move(states.column), .wide = std::move(states.sums)};
    case Aggregate::SUM_OF_PRODUCTS:
    case Aggregate::COMOMENT:
      return FinishExact(states, aggregate);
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
    CheckpointNowAndThen();
    const std::int64_t count = counts.column.values[row];
    products.exact[row] =
        ExactSum::Comoment(count, products.exact[row], SumAt(x, row), SumAt(y, row));
    products.column.nulls[row] = count == 0 ? 1 : 0;
  }
  return products;
}

// Gathers one of the request's sets from the lowered tables that it draws on.
class SetFinisher {
 public:
  SetFinisher(const Lowered& lowered, Partial& partial, int set, bool is_last)
      : lowered_(&lowered),
        partial_(&partial),
        set_(&lowered.request.sets(set)),
        recipe_(&lowered.sets[static_cast<std::size_t>(set)]),
        is_last_(is_last) {
    for (const std::uint32_t key : set_->keys()) keys_.push_back(lowered.key_of[key]);
    for (const Recipe& recipe : recipe_->aggregates) {
      for (const std::uint32_t position : recipe.states) ++uses_[position];
    }
  }

  Result<AnswerTable> Finish() && {
    AnswerTable table = FindGroups();
    for (int i = 0; i < set_->aggregates_size(); ++i) {
      const Aggregate& aggregate =
          lowered_->request.aggregates(static_cast<int>(set_->aggregates(i)));
      const Recipe& recipe = recipe_->aggregates[static_cast<std::size_t>(i)];
      States states = SC_TRY(StatesOf(aggregate, recipe));
      table.aggregates.push_back(SC_TRY(FinishStates(aggregate, std::move(states))));
    }
    if (is_one_table_) TakeKeys(table);
    return table;
  }

 private:
  [[nodiscard]] const pb::GroupingSet& SetOf(std::uint32_t table) const {
    return lowered_->cuboid.sets(static_cast<int>(table));
  }

  [[nodiscard]] Column& KeyOf(std::uint32_t table, std::uint32_t key) const {
    const auto& keys = SetOf(table).keys();
    return partial_->tables[table]
        .keys[static_cast<std::size_t>(std::ranges::find(keys, key) - keys.begin())];
  }

  // Whether the table is cut by a key that the set lacks.
  [[nodiscard]] bool IsFiner(std::uint32_t table) const {
    return std::ranges::any_of(
        SetOf(table).keys(), [&](std::uint32_t key) { return !std::ranges::contains(keys_, key); });
  }

  // Notes the group of every row in the tables that the set draws on, and gives its keys unless it
  // is one table.
  AnswerTable FindGroups() {
    const std::uint32_t first = recipe_->table;
    ids_[first];
    for (const Recipe& recipe : recipe_->aggregates) ids_[recipe.table];
    groups_ = partial_->tables[first].rows;
    is_one_table_ = ids_.size() == 1 && groups_ > 0 && !IsFiner(first);
    if (is_one_table_) return {.rows = groups_};

    std::size_t rows = 0;
    AnswerTable answer{.keys = std::vector<Column>(keys_.size())};
    for (const auto& [table, ids] : ids_) {
      if (partial_->tables[table].rows == 0) continue;
      rows += partial_->tables[table].rows;
      for (std::size_t i = 0; i < keys_.size(); ++i) Append(answer.keys[i], KeyOf(table, keys_[i]));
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

  void TakeKeys(AnswerTable& answer) {
    for (const std::uint32_t key : keys_) {
      Column& column = KeyOf(recipe_->table, key);
      const bool may_take = is_last_ && std::ranges::count(keys_, key) == 1;
      answer.keys.push_back(may_take ? std::move(column) : Column(column));
    }
  }

  States RolledUp(const Recipe& recipe, std::size_t state) {
    const std::uint32_t position = recipe.states[state];
    GroupTable& table = partial_->tables[recipe.table];
    if (is_one_table_) {
      States& states = table.aggregates[position];
      return is_last_ && uses_[position] == 1 ? std::move(states) : States(states);
    }
    const StateKind kind = KindOf(lowered_->cuboid.aggregates(
        static_cast<int>(SetOf(recipe.table).aggregates(static_cast<int>(position)))));
    States states = EmptyStates(kind, groups_);
    if (table.rows > 0) Fold(kind, table.aggregates[position], ids_.at(recipe.table), states);
    return states;
  }

  std::span<ValueBag> BagsOf(const Recipe& recipe) {
    GroupTable& table = partial_->tables[recipe.table];
    if (is_one_table_) return table.aggregates[recipe.states[0]].bags;
    const auto [entry, is_new] = rolled_up_.try_emplace({recipe.table, recipe.states[0]});
    if (is_new) {
      entry->second =
          RollUpBags(table.aggregates[recipe.states[0]].bags, ids_.at(recipe.table), groups_);
    }
    return entry->second;
  }

  WorkVector<ValueBag> BagsOfKey(const Recipe& recipe, std::uint32_t value_key) {
    const GroupTable& table = partial_->tables[recipe.table];
    WorkVector<std::uint32_t>& ids = ids_.at(recipe.table);
    if (is_one_table_) {
      ids.resize(groups_);
      std::ranges::iota(ids, 0U);
    }
    std::span<const std::int64_t> counts;
    if (!recipe.states.empty()) counts = table.aggregates[recipe.states[0]].column.values;
    return FillBags(groups_, ids, KeyOf(recipe.table, value_key), counts);
  }

  Result<States> StatesOf(const Aggregate& aggregate, const Recipe& recipe) {
    if (aggregate.function() == Aggregate::COMOMENT) {
      return Comoments(RolledUp(recipe, 0), RolledUp(recipe, 1), RolledUp(recipe, 2),
                       RolledUp(recipe, 3));
    }
    if (!NeedsValues(aggregate)) return RolledUp(recipe, 0);
    const bool has_rows = partial_->tables[recipe.table].rows != 0;
    if (has_rows && !recipe.value_key) return AggregateValues(aggregate, BagsOf(recipe));
    WorkVector<ValueBag> bags =
        has_rows ? BagsOfKey(recipe, *recipe.value_key) : WorkVector<ValueBag>(groups_);
    return AggregateValues(aggregate, bags);
  }

  const Lowered* lowered_;
  Partial* partial_;
  const pb::GroupingSet* set_;
  const SetRecipe* recipe_;
  bool is_last_;  // The last set may have what it needs only once, rather than a copy.
  WorkVector<std::uint32_t> keys_;                          // Into the lowered keys.
  std::map<std::uint32_t, WorkVector<std::uint32_t>> ids_;  // By lowered table.
  std::map<std::uint32_t, int> uses_;  // Of each position, by the set's aggregates.
  // By lowered table and position.
  std::map<std::pair<std::uint32_t, std::uint32_t>, WorkVector<ValueBag>> rolled_up_;
  std::size_t groups_ = 0;
  bool is_one_table_ = false;  // The set's groups are the rows of one lowered table.
};

void KeepRows(std::span<const std::uint32_t> rows, AnswerTable& table) {
  if (rows.size() == table.rows) return;
  table.rows = rows.size();
  for (Column& key : table.keys) key = Gather(key, rows);
  for (AnswerColumn& values : table.aggregates) values = Gather(values, rows);
}

// `rows` counts those of the sets so far.
Status TrimSet(const pb::Cuboid& request, const pb::GroupingSet& set, AnswerTable& table,
               std::size_t& rows) {
  if (request.has_top() || !request.having().empty())
    KeepRows(KeptRows(request, set, table), table);
  rows += table.rows;
  return CheckAnswerRows(rows);
}

}  // namespace

Status CheckAnswerRows(std::size_t rows) {
  if (rows <= kMaxAnswerRows) return {};
  return TooManyGroups();
}

std::vector<int> FinestFirst(const pb::Cuboid& request) {
  std::vector<int> order(request.sets().size());
  std::ranges::iota(order, 0);
  std::ranges::stable_sort(order, std::greater(),
                           [&](int set) { return request.sets(set).keys_size(); });
  return order;
}

AnswerColumn Gather(const AnswerColumn& values, std::span<const std::uint32_t> rows) {
  AnswerColumn taken{.kind = values.kind, .column = Gather(values.column, rows)};
  if (values.kind == Kind::kWide) taken.wide = Gather(values.wide, rows);
  if (values.kind == Kind::kDecimal) taken.decimals = Gather(values.decimals, rows);
  return taken;
}

std::unexpected<Error> TooManyGroups() {
  return Fail(code::kLimit, absl::StrCat("the result has more than ", kMaxAnswerRows, " groups"),
              "Add a filter, group by coarser levels, or use ORDER BY with LIMIT.");
}

Result<Answer> Trim(const pb::Cuboid& request, Answer answer) {
  std::size_t rows = 0;
  for (auto [set, table] : std::views::zip(request.sets(), answer.tables)) {
    SC_TRY(TrimSet(request, set, table, rows));
  }
  return answer;
}

Result<Answer> Finish(const Lowered& lowered, Partial partial) {
  if (SeeksRepeats(lowered.cuboid)) return FindRepeats(lowered.cuboid, std::move(partial));
  Answer answer;
  if (lowered.cuboid.has_row_limit()) {
    GroupTable& rows = partial.tables[0];
    rows.keys.resize(lowered.cuboid.keys().size());
    answer.tables.push_back({.rows = rows.rows, .keys = std::move(rows.keys)});
    return answer;
  }
  const pb::Cuboid& request = lowered.request;
  std::size_t rows = 0;
  Forecast forecast(request);
  answer.tables.resize(request.sets().size());
  for (const std::vector<int> order = FinestFirst(request); const int set : order) {
    Checkpoint();
    answer.tables[set] = SC_TRY(SetFinisher(lowered, partial, set, set == order.back()).Finish());
    SC_TRY(TrimSet(request, request.sets(set), answer.tables[set], rows));
    SC_TRY(forecast.Add(request.sets(set), answer.tables[set]));
  }
  return answer;
}

}  // namespace shellcube::query
