#include "query/scan/accumulate/statistics.h"

#include <algorithm>
#include <ranges>

#include "base/work.h"
#include "query/aggregate/guide.h"
#include "query/aggregate/states.h"
#include "query/cuboid/building.h"
#include "query/expression/expression.h"
#include "query/expression/vector_kernels.h"
#include "query/scan/sample.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

using fragment::WordsFor;
using pb::Aggregate;
using Input = StatisticsPlan::Input;
using Use = StatisticsPlan::Use;

// Aggregates are placed in this order, so that each finds the inputs that could serve it.
enum class Kind : std::uint8_t { kValues, kDecimal, kPair, kSquare, kCompanion, kOther };

Kind KindFor(const Aggregate& aggregate) {
  if (DecimalSums::Takes(aggregate)) return Kind::kDecimal;
  switch (aggregate.function()) {
    case Aggregate::VALUES:
      return Kind::kValues;
    case Aggregate::SUM_OF_PRODUCTS:
      return SameExpr(aggregate.args(0), aggregate.args(1)) ? Kind::kSquare : Kind::kPair;
    case Aggregate::COUNT:
    case Aggregate::SUM:
      return Kind::kCompanion;
    default:
      return Kind::kOther;
  }
}

// Whether the input has the aggregate's arguments, and exactly its rows.
bool Serves(const Input& input, const Aggregate& aggregate) {
  if (input.is_decimal != DecimalSums::Takes(aggregate)) return false;
  if (input.is_decimal) return decimal::AreOfOneNumber(*input.x, DecimalSums::NumberOf(aggregate));
  if (input.collects != (aggregate.function() == Aggregate::VALUES)) return false;
  const auto is_variable = [&](const pb::Expr& arg) {
    return SameExpr(arg, *input.x) || (input.y != nullptr && SameExpr(arg, *input.y));
  };
  const auto drops_no_row = [&](const pb::Expr* variable) {
    return variable == nullptr || Implies(aggregate.filter(), IsNotNull(*variable)) ||
           std::ranges::any_of(aggregate.args(),
                               [&](auto& arg) { return SameExpr(arg, *variable); });
  };
  return std::ranges::all_of(aggregate.args(), is_variable) && drops_no_row(input.x) &&
         drops_no_row(input.y);
}

Moment MomentOf(const Input& input, const Aggregate& aggregate) {
  const auto factor = [&](int arg) {
    if (aggregate.function() == Aggregate::COUNT || arg == aggregate.args_size())
      return Moment::kOne;
    return SameExpr(aggregate.args(arg), *input.x) ? Moment::kX : Moment::kY;
  };
  return {.a = std::min(factor(0), factor(1)), .b = std::max(factor(0), factor(1))};
}

MomentSums SumsFor(const Input& input, const Use& use) {
  std::vector<Moment> moments{Moment()};
  for (const Aggregate* aggregate : use.aggregates) {
    const Moment moment = MomentOf(input, *aggregate);
    if (!std::ranges::contains(moments, moment)) moments.push_back(moment);
  }
  return {std::move(moments), input.x->is_double()};
}

// Requires: only integers were added, and their sum fits.
Int128 WholeOf(const ExactSum& sum) { return sum.head().mantissa << sum.head().exponent; }

States StatesOf(const MomentSums& sums, Moment moment, StateKind kind, std::size_t groups) {
  States states = EmptyStates(kind, groups);
  for (std::size_t group = 0; group < groups; ++group) {
    const auto count = static_cast<std::int64_t>(WholeOf(sums.Of(Moment(), group)));
    if (count == 0) continue;
    states.column.nulls[group] = 0;
    if (kind == StateKind::kCount) states.column.values[group] = count;
    if (kind == StateKind::kSum) states.sums[group] = WholeOf(sums.Of(moment, group));
    if (kind == StateKind::kExact) states.exact[group] = sums.Of(moment, group);
  }
  return states;
}

// Drops the values of the rows that `other` lacks.
void KeepShared(Values& own, const Word* other, std::size_t rows) {
  const std::size_t words = WordsFor(rows);
  if (own.dropped != 0) {
    Word* among_own = Take<Word>(words);
    fragment::Extract(other, own.present, words, 0, among_own);
    other = among_own;
  }
  std::int64_t* values = own.values.data();
  KeepValues(values, other, WordsFor(own.values.size()), values);
}

// Makes each have only the rows that both have. Only `x` says which those are.
void KeepPairs(Values& x, Values& y, std::size_t rows) {
  if (x.dropped != 0) KeepShared(y, x.present, rows);
  if (y.dropped == 0) return;
  KeepShared(x, y.present, rows);
  Word* both = Take<Word>(WordsFor(rows));
  for (std::size_t w = 0; w < WordsFor(rows); ++w) {
    both[w] = x.dropped == 0 ? y.present[w] : x.present[w] & y.present[w];
  }
  x.present = both;
  x.dropped = rows - fragment::CountBits(both, WordsFor(rows));
}

}  // namespace

StatisticsPlan::StatisticsPlan(const pb::Cuboid& cuboid) : cuboid_(&cuboid) {
  for (const pb::GroupingSet& set : cuboid.sets()) taken_.emplace_back(set.aggregates_size());
  std::vector<Kind> kinds;
  for (const Aggregate& aggregate : cuboid.aggregates()) kinds.push_back(KindFor(aggregate));
  for (const Kind kind :
       {Kind::kValues, Kind::kDecimal, Kind::kPair, Kind::kSquare, Kind::kCompanion}) {
    for (const auto& [number, set] : std::views::enumerate(cuboid.sets())) {
      for (const auto& [position, index] : std::views::enumerate(set.aggregates())) {
        if (kinds[index] == kind)
          Place(cuboid.aggregates(static_cast<int>(index)), number, position);
      }
    }
  }
}

void StatisticsPlan::Place(const Aggregate& aggregate, std::size_t set, std::size_t position) {
  const Kind kind = KindFor(aggregate);
  const auto is_in_set = [set](const Use& use) { return use.set == set; };
  auto subset = std::ranges::find_if(subsets_, [&](const Subset& each) {
    return each.filter.expr == nullptr ? !aggregate.has_filter()
                                       : SameExpr(*each.filter.expr, aggregate.filter());
  });
  if (subset == subsets_.end()) {
    if (kind == Kind::kCompanion) return;
    subset = subsets_.insert(
        subset, {.filter = Condition(aggregate.has_filter() ? &aggregate.filter() : nullptr)});
  }
  auto input = std::ranges::find_if(subset->inputs, [&](const Input& each) {
    return Serves(each, aggregate) &&
           (kind != Kind::kCompanion || std::ranges::any_of(each.uses, is_in_set));
  });
  if (input == subset->inputs.end()) {
    if (kind == Kind::kCompanion) return;
    const pb::Expr& x =
        kind == Kind::kDecimal ? DecimalSums::NumberOf(aggregate) : aggregate.args(0);
    input = subset->inputs.insert(input, {.collects = kind == Kind::kValues,
                                          .is_decimal = kind == Kind::kDecimal,
                                          .x = &x,
                                          .y = kind == Kind::kPair ? &aggregate.args(1) : nullptr});
  }
  auto use = input->collects ? input->uses.end() : std::ranges::find_if(input->uses, is_in_set);
  if (use == input->uses.end()) use = input->uses.insert(use, {.set = set});
  use->aggregates.push_back(&aggregate);
  use->positions.push_back(position);
  taken_[set][position] = true;
  for (const pb::Guide& guide : cuboid_->sets(static_cast<int>(set)).guides()) {
    if (input->collects && guide.position() == position) use->sieve.emplace(guide);
  }
}

pb::Cuboid StatisticsPlan::Leftovers(pb::Cuboid cuboid) const {
  for (auto [set, taken] : std::views::zip(*cuboid.mutable_sets(), taken_)) {
    set.clear_guides();
    const auto all = std::exchange(*set.mutable_aggregates(), {});
    for (const auto& [index, is_taken] : std::views::zip(all, taken)) {
      if (!is_taken) set.add_aggregates(index);
    }
  }
  return cuboid;
}

Statistics::Statistics(const StatisticsPlan& plan, const Grouper& grouper)
    : plan_(plan), grouper_(grouper) {
  for (const StatisticsPlan::Subset& subset : plan.subsets()) {
    for (const Input& input : subset.inputs) {
      for (const Use& use : input.uses) {
        if (input.is_decimal) {
          totals_.emplace_back(DecimalSums(use.aggregates));
          continue;
        }
        totals_.push_back(
            input.collects
                ? Totals(Bags{.sieve = std::optional<Sieve>(use.sieve),
                              .collector = ValueCollector(use.aggregates[0]->ignores_repeats())})
                : Totals(SumsFor(input, use)));
      }
    }
  }
}

void Statistics::Bind(Source& source) {
  if (plan_.cuboid().has_sample())
    half_ = HalfOf(plan_.cuboid().sample(), source.entities.slice.id());
  filters_.clear();
  for (const auto& subset : plan_.subsets()) filters_.emplace_back(subset.filter, source);
}

Status Statistics::Add(Selection& selection, std::span<const Groups> sets) {
  const Block& block = selection.block();
  std::span<Totals> rest = totals_;
  for (const auto& [subset, filter] : std::views::zip(plan_.subsets(), filters_)) {
    const ScratchFrame frame;
    Word* mask = Take<Word>(block.words);
    std::copy_n(selection.mask(), block.words, mask);
    SC_TRY(filter.Apply(block, mask));
    Selection passed(block, mask);
    const Word* kept = passed.size() == selection.size() ? nullptr : selection.Among(mask);
    std::vector<Groups> passed_sets;
    for (const Groups& groups : sets) passed_sets.push_back(groups.Where(kept, passed.size()));
    for (const Input& input : subset.inputs) {
      if (passed.size() != 0 && input.is_decimal) {
        SC_TRY(AddDecimals(input, passed, passed_sets, rest));
      } else if (passed.size() != 0) {
        SC_TRY(input.collects ? Collect(input, passed, passed_sets, rest)
                              : AddMoments(input, passed, passed_sets, rest));
      }
      rest = rest.subspan(input.uses.size());
    }
  }
  return {};
}

Status Statistics::Collect(const Input& input, Selection& selection, std::span<const Groups> sets,
                           std::span<Totals> totals) const {
  const auto has_sieve = [](const Use& use) { return use.sieve.has_value(); };
  // Doubles that are stored as small integers can be counted as such, but bins and guides are of
  // doubles.
  SliceColumn* column = selection.block().source.Find(*input.x);
  const bool is_sample = plan_.cuboid().has_sample();
  const bool as_stored = column != nullptr && column->is_measure && !is_sample &&
                         std::ranges::none_of(input.uses, has_sieve);
  const Nulls nulls =
      std::ranges::all_of(input.uses, has_sieve) ? Nulls::kKeptIfQuicker : Nulls::kDropped;
  const Values read = as_stored ? selection.ReadMeasure(*column, nulls, true)
                                : SC_TRY(ReadValues(*input.x, selection, nulls));
  if (read.values.empty()) return {};
  const Bins bins{.bits = plan_.cuboid().sample().bin_bits(), .of_doubles = input.x->is_double()};
  if (is_sample) bins.Find(read.values);
  for (auto [use, total] : std::views::zip(input.uses, totals)) {
    const std::uint32_t half = use.aggregates[0]->half();
    if (half != 0 && half != half_) continue;
    const ScratchFrame frame;
    auto& [sieve, collector] = std::get<Bags>(total);
    Sieve::Passed rows{.groups = sets[use.set].Where(read.present, read.values.size()),
                       .values = read.values.data()};
    if (sieve) {
      if (const std::size_t known = sieve->groups(); known < rows.groups.count) {
        sieve->AddGroups(HashGroups(grouper_.Keys(use.set, known), rows.groups.count - known));
      }
      rows = sieve->Add(rows.groups, rows.values, read.blanks);
    }
    collector.Add(rows.groups, rows.values, as_stored ? column->divisor : 0);
  }
  return {};
}

Status Statistics::AddDecimals(const Input& input, Selection& selection,
                               std::span<const Groups> sets, std::span<Totals> totals) {
  std::vector<DecimalSums::Target> targets;
  for (auto [use, sums] : std::views::zip(input.uses, totals))
    targets.emplace_back(&std::get<DecimalSums>(sums), sets[use.set]);
  return DecimalSums::Add(*input.x, selection, targets);
}

Status Statistics::AddMoments(const Input& input, Selection& selection,
                              std::span<const Groups> sets, std::span<Totals> totals) {
  Values x = SC_TRY(ReadValues(*input.x, selection, Nulls::kDropped));
  Values y;
  if (input.y != nullptr) {
    y = SC_TRY(ReadValues(*input.y, selection, Nulls::kDropped));
    if (x.values.empty() || y.values.empty()) return {};
    KeepPairs(x, y, selection.size());
  }
  for (auto [use, sums] : std::views::zip(input.uses, totals)) {
    Checkpoint();
    const ScratchFrame frame;
    std::get<MomentSums>(sums).Add(sets[use.set].Where(x.present, selection.size() - x.dropped),
                                   x.values.data(), y.values.data());
  }
  return {};
}

std::vector<States> Statistics::Finish(std::size_t set, std::size_t groups,
                                       std::vector<States> leftovers) {
  std::vector<States> all;
  for (auto next = leftovers.begin(); const bool is_taken : plan_.taken(set)) {
    all.push_back(is_taken ? States() : std::move(*next++));
  }
  const auto finish = [&](const Input& input, const Use& use, Totals& totals) {
    if (auto* bags = std::get_if<Bags>(&totals)) {
      States& states = all[use.positions[0]];
      states.column.resize(groups);
      states.bags = std::move(bags->collector).Finish(groups);
      if (bags->sieve) bags->sieve->PutGapsIn(states.bags);
      return;
    }
    if (const auto* sums = std::get_if<DecimalSums>(&totals)) {
      for (const auto& [index, position] : std::views::enumerate(use.positions))
        all[position] = sums->Finish(index, groups);
      return;
    }
    std::get<MomentSums>(totals).Finish();
    for (const auto& [position, aggregate] : std::views::zip(use.positions, use.aggregates)) {
      all[position] = StatesOf(std::get<MomentSums>(totals), MomentOf(input, *aggregate),
                               KindOf(*aggregate), groups);
    }
  };
  auto totals = totals_.begin();
  for (const StatisticsPlan::Subset& subset : plan_.subsets()) {
    for (const Input& input : subset.inputs) {
      for (const Use& use : input.uses) {
        if (use.set == set) finish(input, use, *totals);
        ++totals;
      }
    }
  }
  return all;
}

std::size_t Statistics::memory_bytes() const {
  std::size_t bytes = 0;
  for (const Totals& totals : totals_) {
    bytes += std::visit([](const auto& some) { return some.memory_bytes(); }, totals);
  }
  return bytes;
}

}  // namespace shellcube::query::scan
