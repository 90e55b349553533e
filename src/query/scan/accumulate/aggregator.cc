#include "query/scan/accumulate/aggregator.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "base/work.h"
#include "fragment/fetch_queue.h"
#include "query/expression/expression.h"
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

Nulls NullsFor(Aggregate::Function function) {
  if (function == Aggregate::COUNT) return Nulls::kOnlyFound;
  return function == Aggregate::COUNT_DISTINCT ? Nulls::kDropped : Nulls::kKeptIfQuicker;
}

// Whether some value may be one that, as a MIN or MAX, stands for there being none.
bool ReachesLimits(const Values& read) {
  const Bounds bounds =
      read.bounds ? *read.bounds : BoundsOf(read.values.data(), read.values.size());
  return bounds.low == Limits::min() || bounds.high == Limits::max();
}

template <class Better>
void KeepBest(const Groups& groups, std::span<const std::int64_t> values, std::int64_t worst,
              WorkVector<std::int64_t>& best, Better better) {
  if (best.size() < groups.count) best.resize(groups.count, worst);
  std::int64_t* cells = best.data();
  if (groups.ids == nullptr) {
    const Bounds bounds = BoundsOf(values.data(), values.size());
    cells[0] = std::min({cells[0], bounds.low, bounds.high}, better);
    return;
  }
  const std::uint32_t* ids = groups.ids;
  fragment::WhileFetching(groups.rows, [=](std::size_t row) {
    if (better(values[row], cells[ids[row]])) [[unlikely]] {
      cells[ids[row]] = values[row];
    }
  });
}

void AddDistinctValues(const Groups& groups, std::span<const std::int64_t> values, bool are_doubles,
                       Band band, ValueNumbering& numbering, DistinctCounts& distinct) {
  auto* items = Take<std::uint32_t>(values.size());
  std::ranges::transform(values, items, [&](std::int64_t value) {
    return numbering.Number(are_doubles && value == EncodeDouble(-0.0) ? 0 : value);
  });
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
          [&] {
            Input rows;
            for (std::size_t each = 0; each < sets.size(); ++each) rows.uses.push_back({each});
            return Subset{.filter = Condition(filter), .inputs = {rows}};
          });
      std::vector<Input>& inputs = subsets[place.subset].inputs;
      place.input = FindOrAdd(
          inputs, [&](const Input& input) { return SameOrBothNull(input.arg, arg); },
          [&] { return Input{.arg = arg}; });
      Input& input = inputs[place.input];
      place.use = FindOrAdd(
          input.uses, [&](const Wanted& use) { return use.set == set; },
          [&] { return Wanted{.set = set}; });
      input.uses[place.use].functions |= 1U << aggregate.function();
      input.nulls = std::max(input.nulls, NullsFor(aggregate.function()));
    }
    HandOverRowCounts(sets[set]);
  }
}

void AggregatePlan::HandOverRowCounts(std::vector<Place>& places) {
  for (Place& count : places) {
    if (count.aggregate->function() != Aggregate::COUNT || count.input != 0) continue;
    const auto sum = std::ranges::find_if(places, [&](const Place& other) {
      return other.subset == count.subset && other.aggregate->function() == Aggregate::SUM;
    });
    if (sum == places.end()) continue;
    std::vector<Input>& inputs = subsets[count.subset].inputs;
    inputs[0].uses[count.use].functions &= ~(1U << Aggregate::COUNT);
    inputs[sum->input].uses[sum->use].counts_nulls = true;
    count.input = sum->input;
    count.use = sum->use;
  }
}

Aggregator::Aggregator(const AggregatePlan& plan) : plan_(plan) {
  for (const AggregatePlan::Subset& subset : plan.subsets) {
    Checkpoint();
    SubsetCells& cells = cells_.emplace_back();
    for (const AggregatePlan::Input& input : subset.inputs) cells.emplace_back(input.uses.size());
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
  for (auto [use, cell] : std::views::zip(subset.inputs[0].uses, cells[0])) {
    Checkpoint();
    if (use.Has(Aggregate::COUNT)) cell.values.Count(sets[use.set], 1);
    if (use.Has(Aggregate::COUNT_ENTITIES)) {
      cell.distinct.AddEntities(sets[use.set], selection.entities(), selection.block().band);
    }
  }
  for (std::size_t index = 1; index < subset.inputs.size(); ++index) {
    const AggregatePlan::Input& input = subset.inputs[index];
    const Values read = SC_TRY(ReadValues(*input.arg, selection, input.nulls));
    for (auto [use, cell] : std::views::zip(input.uses, cells[index])) {
      Checkpoint();
      AddValues(use, *input.arg, read, sets[use.set], selection.block().band, cell);
    }
  }
  return {};
}

void Aggregator::AddValues(const AggregatePlan::Wanted& use, const pb::Expr& arg,
                           const Values& read, const Groups& all, Band band, Cells& cell) {
  const ScratchFrame frame;
  const std::span<std::int64_t> values = read.values;
  const Groups blanks = all.At(read.blanks);
  if (use.counts_nulls) {
    cell.nulls.AddEach(all.Where(read.present, read.dropped, true), 1);
    cell.nulls.AddEach(blanks, 1);
  }
  const Groups groups = all.Where(read.present, all.rows - read.dropped);
  if (groups.rows == 0) return;

  if (use.Has(Aggregate::COUNT) || use.Has(Aggregate::SUM) || ReachesLimits(read)) {
    if (!use.Has(Aggregate::SUM)) cell.values.Count(groups, 1);
    cell.values.Count(blanks, -1);
  }

  // NULL rows that have a value are given one that changes nothing.
  const auto blank_with = [&](std::int64_t neutral) {
    for (const std::size_t row : read.blanks) values[row] = neutral;
  };
  if (use.Has(Aggregate::MIN)) {
    blank_with(Limits::max());
    KeepBest(groups, values, Limits::max(), cell.lows, std::less());
  }
  if (use.Has(Aggregate::MAX)) {
    blank_with(Limits::min());
    KeepBest(groups, values, Limits::min(), cell.highs, std::greater());
  }
  if (use.Has(Aggregate::COUNT_DISTINCT)) {
    AddDistinctValues(groups, values, arg.is_double(), band, cell.distinct_values, cell.distinct);
  }
  if (!use.Has(Aggregate::SUM)) return;
  blank_with(0);
  if (arg.is_double()) {
    cell.doubles.Add(groups, values.data(), cell.values);
  } else {
    cell.values.Add(groups, values.data(), read.bounds);
  }
}

void Aggregator::EndSlice() {
  for (Cells& cell : cells_ | std::views::join | std::views::join) cell.distinct.EndBand();
}

States Aggregator::StatesOf(const AggregatePlan::Place& place, std::size_t groups) const {
  Checkpoint();
  const Cells& cell = cells_[place.subset][place.input][place.use];
  const auto has_input = [&](std::size_t group) {
    return cell.values.CountOf(group) != 0 ||
           (group < cell.lows.size() && cell.lows[group] != Limits::max()) ||
           (group < cell.highs.size() && cell.highs[group] != Limits::min());
  };
  States states;
  states.column.resize(groups);
  const auto for_each = [&](auto fill) {
    for (std::size_t group = 0; group < groups; ++group) fill(group, states.column.values[group]);
  };
  const auto for_each_with_input = [&](auto fill) {
    for_each([&](std::size_t group, std::int64_t& value) {
      states.column.nulls[group] = has_input(group) ? 0 : 1;
      if (states.column.nulls[group] == 0) fill(group, value);
    });
  };
  const Aggregate::Function function = place.aggregate->function();
  if (function == Aggregate::COUNT) {
    for_each([&](auto group, auto& value) {
      value = cell.values.CountOf(group);
      if (place.aggregate->args().empty()) value += static_cast<std::int64_t>(cell.nulls.Of(group));
    });
  } else if (function == Aggregate::COUNT_ENTITIES || function == Aggregate::COUNT_DISTINCT) {
    for_each([&](auto group, auto& value) { value = cell.distinct.Of(group); });
  } else if (function == Aggregate::MIN || function == Aggregate::MAX) {
    const auto& best = function == Aggregate::MIN ? cell.lows : cell.highs;
    for_each_with_input([&](auto group, auto& value) { value = best[group]; });
  } else if (function == Aggregate::SUM && !place.aggregate->args(0).is_double()) {
    states.sums.resize(groups);
    for_each_with_input([&](auto group, auto&) { states.sums[group] = cell.values.SumOf(group); });
  } else {
    states.exact.resize(groups);
    for_each_with_input([&](auto group, auto&) { states.exact[group] = cell.doubles.Of(group); });
  }
  return states;
}

std::vector<States> Aggregator::Finish(std::size_t set, std::size_t groups) const {
  std::vector<States> states;
  for (const auto& place : plan_.sets[set]) states.push_back(StatesOf(place, groups));
  return states;
}

std::size_t Aggregator::memory_bytes() const {
  std::size_t bytes = 0;
  for (const Cells& cell : cells_ | std::views::join | std::views::join) {
    bytes += cell.values.memory_bytes() + cell.nulls.memory_bytes() + cell.doubles.memory_bytes() +
             8 * (cell.lows.size() + cell.highs.size()) + cell.distinct.memory_bytes() +
             cell.distinct_values.memory_bytes();
  }
  return bytes;
}

}  // namespace shellcube::query::scan
