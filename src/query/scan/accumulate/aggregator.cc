#include "query/scan/accumulate/aggregator.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "base/work.h"
#include "query/expression/expression.h"
#include "query/scan/accumulate/extremes.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

using pb::Aggregate;
using Limits = std::numeric_limits<std::int64_t>;

bool SameOrBothNull(const pb::Expr* a, const pb::Expr* b) {
  return a == nullptr || b == nullptr ? a == b : SameExpr(*a, *b);
}

template <class T, class Matches, class Make>
std::size_t FindOrAdd(std::vector<T>& items, Matches matches, Make make) {
  const std::size_t index = std::ranges::find_if(items, matches) - items.begin();
  if (index == items.size()) items.push_back(make());
  return index;
}

std::size_t SumTotal(std::size_t use) { return 2 * use; }
std::size_t CountTotal(std::size_t use) { return (2 * use) + 1; }

// Whether some value may be one that, as a MIN or MAX, stands for there being none.
bool ReachesLimits(const Numbers& read) {
  return !read.bounds || read.bounds->low == Limits::min() || read.bounds->high == Limits::max();
}

void AddDistinctValues(const Groups& all, const Numbers& read, bool are_doubles, Band band,
                       ValueNumbering& numbering, DistinctCounts& distinct) {
  const ScratchFrame frame;
  auto* values = Take<std::int64_t>(all.rows);
  auto* items = Take<std::uint32_t>(all.rows);
  auto* ids = Take<std::uint32_t>(all.rows);
  ValuesOr(read, all.rows, 0, values);
  Groups groups{.ids = ids, .count = all.count};
  for (std::size_t row = 0; row < all.rows; ++row) {
    if (read.elements != nullptr && read.elements[row] == 0) continue;
    const std::int64_t value = values[row];
    items[groups.rows] = numbering.Number(are_doubles && value == EncodeDouble(-0.0) ? 0 : value);
    ids[groups.rows++] = all.ids == nullptr ? 0 : all.ids[row];
  }
  distinct.AddValues(groups, items, band);
}

}  // namespace

AggregatePlan::AggregatePlan(const pb::Cuboid& cuboid) : sets(cuboid.sets_size()) {
  for (std::size_t set = 0; set < sets.size(); ++set) {
    for (const std::uint32_t index : cuboid.sets(static_cast<int>(set)).aggregates()) {
      Checkpoint();
      const Aggregate& aggregate = cuboid.aggregates(static_cast<int>(index));
      const pb::Expr* filter = aggregate.has_filter() ? &aggregate.filter() : nullptr;
      const pb::Expr* arg = aggregate.args().empty() ? nullptr : &aggregate.args(0);

      Place& place = sets[set].emplace_back(&aggregate);
      place.subset = FindOrAdd(
          subsets, [&](const Subset& subset) { return SameOrBothNull(subset.filter.expr, filter); },
          [&] { return Subset{.filter = Condition(filter)}; });
      Subset& subset = subsets[place.subset];
      subset.uses.resize(set + 1);
      const std::size_t input = FindOrAdd(
          subset.inputs, [&](const Input& other) { return SameOrBothNull(other.arg, arg); },
          [&] { return Input{.arg = arg}; });
      place.use = FindOrAdd(
          subset.uses[set], [&](const Use& use) { return use.input == input; },
          [&] { return Use{.input = input}; });
      subset.uses[set][place.use].functions |= 1U << aggregate.function();
      subset.inputs[input].needs_values |= aggregate.function() != Aggregate::COUNT;
    }
  }
}

Aggregator::Aggregator(const AggregatePlan& plan) : plan_(plan) {
  for (const AggregatePlan::Subset& subset : plan.subsets) {
    Checkpoint();
    SubsetCells& cells = cells_.emplace_back();
    for (const auto& uses : subset.uses) {
      cells.push_back(
          {.uses = std::vector<UseCells>(uses.size()), .next_total = SumTotal(uses.size())});
    }
  }
}

void Aggregator::Bind(Source& source) {
  filters_.clear();
  for (const auto& subset : plan_.subsets) filters_.emplace_back(subset.filter, source);
}

Status Aggregator::Add(Selection& selection, std::span<const Groups> sets) {
  const Block& block = selection.block();
  for (std::size_t index = 0; index < plan_.subsets.size(); ++index) {
    const AggregatePlan::Subset& subset = plan_.subsets[index];
    if (subset.filter.expr == nullptr) {
      SC_TRY(AddSubset(subset, selection, sets, cells_[index]));
      continue;
    }
    Checkpoint();
    const ScratchFrame frame;
    Word* mask = Take<Word>(block.words);
    std::copy_n(selection.mask(), block.words, mask);
    SC_TRY(filters_[index].Apply(block, mask));
    Selection narrowed(block, mask);
    if (narrowed.size() == 0) continue;
    const Word* kept = selection.Among(mask);
    std::vector<Groups> narrowed_sets;
    for (const Groups& groups : sets) narrowed_sets.push_back(groups.Where(kept, narrowed.size()));
    SC_TRY(AddSubset(subset, narrowed, narrowed_sets, cells_[index]));
  }
  return {};
}

Status Aggregator::AddSubset(const AggregatePlan::Subset& subset, Selection& selection,
                             std::span<const Groups> sets, SubsetCells& cells) {
  const Band band = selection.block().band;
  absl::InlinedVector<Numbers, 8> inputs(subset.inputs.size());
  for (auto [input, read] : std::views::zip(subset.inputs, inputs)) {
    if (input.arg != nullptr) read = SC_TRY(ReadNumbers(*input.arg, selection, input.needs_values));
  }
  // Each block has one already, and each reads the clock.
  constexpr std::size_t kUsesACheckpoint = 8;
  for (std::size_t unchecked = 0;
       auto [uses, groups, own] : std::views::zip(subset.uses, sets, cells)) {
    const ScratchFrame frame;
    Addends addends;
    for (const auto [index, use] : std::views::enumerate(uses)) {
      if (++unchecked % kUsesACheckpoint == 0) Checkpoint();
      const pb::Expr* arg = subset.inputs[use.input].arg;
      const Numbers& read = inputs[use.input];
      UseCells& cell = own.uses[index];
      if (use.Has(Aggregate::COUNT) || use.Has(Aggregate::SUM) ||
          ((use.Has(Aggregate::MIN) || use.Has(Aggregate::MAX)) && ReachesLimits(read))) {
        addends.push_back({.numbers = read, .count = CountTotal(index)});
      }
      if (use.Has(Aggregate::SUM) && arg->is_double()) {
        cell.doubles.Cut(groups, read, own.next_total, addends);
      } else if (use.Has(Aggregate::SUM)) {
        addends.back().sum = SumTotal(index);
      }
      if (use.Has(Aggregate::MIN)) KeepExtremes(Extreme::kLeast, groups, read, cell.lows);
      if (use.Has(Aggregate::MAX)) KeepExtremes(Extreme::kGreatest, groups, read, cell.highs);
      if (use.Has(Aggregate::COUNT_DISTINCT)) {
        AddDistinctValues(groups, read, arg->is_double(), band, cell.distinct_values,
                          cell.distinct);
      }
      if (use.Has(Aggregate::COUNT_ENTITIES)) {
        cell.distinct.AddEntities(groups, selection.entities(), band);
      }
    }
    own.totals.Add(groups, addends);
  }
  return {};
}

void Aggregator::EndSlice() {
  for (SetCells& own : cells_ | std::views::join) {
    for (UseCells& cell : own.uses) cell.distinct.EndBand();
  }
}

States Aggregator::StatesOf(const AggregatePlan::Place& place, std::size_t set,
                            std::size_t groups) const {
  Checkpoint();
  const Totals& totals = cells_[place.subset][set].totals;
  const UseCells& cell = cells_[place.subset][set].uses[place.use];
  const Aggregate::Function function = place.aggregate->function();
  States states;
  auto& [values, nulls] = states.column;
  nulls.resize(groups);
  if (function == Aggregate::COUNT_ENTITIES || function == Aggregate::COUNT_DISTINCT) {
    values.resize(groups);
    for (std::size_t group = 0; group < groups; ++group) values[group] = cell.distinct.Of(group);
    return states;
  }
  values = totals.Of<std::int64_t>(CountTotal(place.use), groups);
  if (function == Aggregate::COUNT) return states;
  std::ranges::transform(values, nulls.begin(), std::logical_not());
  std::ranges::fill(values, 0);
  if (function != Aggregate::SUM) {
    const bool is_min = function == Aggregate::MIN;
    const std::int64_t worst = WorstFor(is_min ? Extreme::kLeast : Extreme::kGreatest);
    for (auto [best, value, is_null] :
         std::views::zip(is_min ? cell.lows : cell.highs, values, nulls)) {
      is_null &= best == worst ? 1 : 0;
      value = is_null != 0 ? 0 : best;
    }
  } else if (place.aggregate->args(0).is_double()) {
    states.exact = cell.doubles.Of(totals, groups);
  } else {
    states.sums = totals.Of<Int128>(SumTotal(place.use), groups);
  }
  return states;
}

std::vector<States> Aggregator::Finish(std::size_t set, std::size_t groups) const {
  std::vector<States> states;
  for (const auto& place : plan_.sets[set]) states.push_back(StatesOf(place, set, groups));
  return states;
}

std::size_t Aggregator::memory_bytes() const {
  std::size_t bytes = 0;
  for (const SetCells& own : cells_ | std::views::join) {
    bytes += own.totals.memory_bytes();
    for (const UseCells& cell : own.uses) {
      bytes += cell.doubles.memory_bytes() + (8 * (cell.lows.size() + cell.highs.size())) +
               cell.distinct.memory_bytes() + cell.distinct_values.memory_bytes();
    }
  }
  return bytes;
}

}  // namespace shellcube::query::scan
