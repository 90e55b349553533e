#include "query/merge/top.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>
#include <span>

#include "query/aggregate/states.h"
#include "query/cuboid/building.h"
#include "query/expression/expression.h"
#include "query/merge/grouping.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;
using Rows = WorkVector<std::uint32_t>;

constexpr double kInfinity = std::numeric_limits<double>::infinity();
// Beyond any sum, and any quotient plus its tolerance.
constexpr Int128 kNullRank = Int128{1} << 126;
// In units of the last place: far more than the rounding here or in PostgreSQL's avg.
constexpr Int128 kQuotientTolerance = 1 << 12;

bool IsCompared(const pb::Cuboid& cuboid, std::uint32_t aggregate) {
  return std::ranges::contains(cuboid.having(), aggregate, &pb::Having::aggregate) ||
         std::ranges::any_of(cuboid.top().order(), [&](const pb::TopN::Order& order) {
           return (order.is_aggregate() && order.index() == aggregate) ||
                  (order.has_divisor() && order.divisor() == aggregate);
         });
}

void KeepHaving(const FinalValues& values, const pb::ValueSet& set, Rows& rows) {
  std::erase_if(rows, [&](std::uint32_t row) {
    const Int128 value =
        std::clamp<Int128>(values.At(row), std::numeric_limits<std::int64_t>::min(),
                           std::numeric_limits<std::int64_t>::max());
    return !Contains(set, values.IsNull(row) ? Value() : static_cast<std::int64_t>(value));
  });
}

// Lower ranks come first.
WorkVector<Int128> Ranks(const pb::TopN::Order& order, const FinalValues& values,
                         const std::optional<FinalValues>& divisors, const Rows& rows) {
  const Int128 null_rank = order.nulls_first() ? -kNullRank : kNullRank;
  const Int128 flip = order.descending() ? -1 : 0;
  WorkVector<Int128> ranks(rows.size());
  for (std::size_t i = 0; i < rows.size(); ++i) {
    const std::uint32_t row = rows[i];
    if (values.IsNull(row)) {
      ranks[i] = null_rank;
    } else if (divisors) {
      ranks[i] = EncodeDouble(values.AsDouble(row) / divisors->AsDouble(row)) ^ flip;
    } else if (!order.ranks().empty()) {
      ranks[i] = RankOfLabel(order, values.At(row)) ^ flip;
    } else {
      ranks[i] = values.At(row) ^ flip;
    }
  }
  return ranks;
}

// Requires: 1 <= n <= ranks.size().
Int128 NthLowest(const WorkVector<Int128>& ranks, std::size_t n) {
  // Only ranks below the nth so far are collected, and most are turned away at once.
  WorkVector<Int128> lowest;
  Int128 bar = kNullRank + 1;
  const auto select = [&] {
    std::ranges::nth_element(lowest, lowest.begin() + static_cast<std::ptrdiff_t>(n - 1));
    lowest.resize(n);
    bar = lowest.back();
  };
  for (const Int128 rank : ranks) {
    if (rank >= bar) continue;
    lowest.push_back(rank);
    if (lowest.size() == (2 * n) + 256) select();
  }
  select();
  return bar;
}

// Each order settles the rows before and after the limit, and leaves its ties to the next.
Rows KeepTop(const pb::Cuboid& request, const pb::GroupingSet& set, const AnswerTable& table,
             Rows tied) {
  const std::uint64_t limit = request.top().limit();
  if (limit == 0) return {};
  Rows kept;
  for (const pb::TopN::Order& order : request.top().order()) {
    if (kept.size() + tied.size() <= limit) break;
    const auto key = std::ranges::find(set.keys(), order.index());
    if (!order.is_aggregate() && key == set.keys().end()) continue;
    const FinalValues values =
        order.is_aggregate()
            ? FinalValues(request, set, table, order.index())
            : FinalValues(table.keys[static_cast<std::size_t>(key - set.keys().begin())]);
    std::optional<FinalValues> divisors;
    if (order.has_divisor()) divisors.emplace(request, set, table, order.divisor());

    const WorkVector<Int128> ranks = Ranks(order, values, divisors, tied);
    Int128 last = NthLowest(ranks, limit - kept.size());
    const bool is_rough = divisors && last != kNullRank && last != -kNullRank;
    if (is_rough) last += kQuotientTolerance;
    Rows still_tied;
    for (std::size_t i = 0; i < tied.size(); ++i) {
      if (ranks[i] <= last) (ranks[i] < last ? kept : still_tied).push_back(tied[i]);
    }
    tied = std::move(still_tied);
    if (is_rough) break;
  }
  kept.insert(kept.end(), tied.begin(), tied.end());
  std::ranges::sort(kept);
  return kept;
}

// Takes the keys and columns out of `table`, and leaves its other states.
AnswerTable TakeValues(const pb::Cuboid& cuboid, GroupTable& table) {
  AnswerTable view{.rows = table.rows, .keys = std::move(table.keys)};
  for (std::size_t i = 0; i < table.aggregates.size(); ++i) {
    States& states = table.aggregates[i];
    AnswerColumn& values = view.aggregates.emplace_back(
        AnswerColumn{.column = std::move(states.column), .wide = std::move(states.sums)});
    if (!IsCompared(cuboid, cuboid.sets(0).aggregates(static_cast<int>(i)))) continue;
    for (std::size_t row = 0; row < states.exact.size(); ++row) {
      values.column.values[row] = EncodeDouble(states.exact[row].Round());
    }
  }
  return view;
}

}  // namespace

FinalValues::FinalValues(const pb::Cuboid& request, const pb::GroupingSet& set,
                         const AnswerTable& table, std::uint32_t index) {
  const AnswerColumn& values = table.aggregates[static_cast<std::size_t>(
      std::ranges::find(set.aggregates(), index) - set.aggregates().begin())];
  const pb::Aggregate& aggregate = request.aggregates(static_cast<int>(index));
  column_ = &values.column;
  wide_ = values.wide;
  is_double_ = !aggregate.args().empty() && aggregate.args(0).is_double() &&
               aggregate.function() != pb::Aggregate::COUNT &&
               aggregate.function() != pb::Aggregate::COUNT_DISTINCT;
}

Int128 FinalValues::At(std::uint32_t row) const {
  if (!wide_.empty()) return wide_[row];
  const std::int64_t value = column_->values[row];
  return is_double_ && value == EncodeDouble(-0.0) ? 0 : value;
}

double FinalValues::AsDouble(std::uint32_t row) const {
  if (is_double_) return DecodeDouble(column_->values[row]);
  const Int128 value = At(row);
  const auto narrow = static_cast<std::int64_t>(value);
  return narrow == value ? static_cast<double>(narrow) : static_cast<double>(value);
}

std::optional<Bound> BoundOn(const Aggregate& aggregate, bool is_upper) {
  const Aggregate::Function function = aggregate.function();
  Bound bound{.total = aggregate, .is_upper = is_upper};
  if (function == Aggregate::MIN || function == Aggregate::MAX) {
    bound.total.set_function(is_upper ? Aggregate::MAX : Aggregate::MIN);
    bound.favours_small_groups = bound.total.function() != function;
  } else if (function == Aggregate::SUM) {
    bound.favours_small_groups = !is_upper;
  } else if (!Counts(aggregate) || !is_upper) {
    return std::nullopt;
  } else if (function == Aggregate::COUNT_DISTINCT) {
    bound.total.set_function(Aggregate::COUNT);
  }
  return bound;
}

std::optional<Bound> BoundOnTop(const pb::Cuboid& cuboid) {
  if (cuboid.sets_size() != 1 || cuboid.top().order().empty()) return std::nullopt;
  const pb::TopN::Order& order = cuboid.top().order(0);
  if (!order.is_aggregate()) return std::nullopt;
  const Aggregate& ranked = cuboid.aggregates(static_cast<int>(order.index()));
  if (!order.has_divisor()) return BoundOn(ranked, order.descending());
  const Aggregate& divisor = cuboid.aggregates(static_cast<int>(order.divisor()));
  if (ranked.function() != Aggregate::SUM || divisor.function() != Aggregate::COUNT ||
      !SameInputs(ranked, divisor)) {
    return std::nullopt;
  }
  return Bound{.total = WithFunction(ranked, order.descending() ? Aggregate::MAX : Aggregate::MIN),
               .is_upper = order.descending(),
               .favours_small_groups = true};
}

// NaN sorts above every number.
double ScoreOf(double value, bool is_descending) {
  return (std::isnan(value) ? kInfinity : value) * (is_descending ? 1 : -1);
}

bool Counts(const Aggregate& aggregate) {
  return aggregate.function() == Aggregate::COUNT ||
         aggregate.function() == Aggregate::COUNT_ENTITIES ||
         aggregate.function() == Aggregate::COUNT_DISTINCT;
}

std::int64_t LeastCount(const pb::Cuboid& cuboid, std::uint32_t aggregate) {
  std::int64_t least = 0;
  for (const pb::Having& having : cuboid.having()) {
    if (having.aggregate() == aggregate && !having.set().bounds().empty()) {
      least = std::max(least, having.set().bounds(0));
    }
  }
  return least;
}

double BarOf(const pb::Cuboid& cuboid, const AnswerTable& table) {
  if (table.rows < cuboid.top().limit()) return -kInfinity;
  if (table.rows == 0) return kInfinity;
  const pb::TopN::Order& order = cuboid.top().order(0);
  const FinalValues ranked(cuboid, cuboid.sets(0), table, order.index());
  std::optional<FinalValues> divisors;
  if (order.has_divisor()) divisors.emplace(cuboid, cuboid.sets(0), table, order.divisor());
  double bar = kInfinity;
  for (std::uint32_t row = 0; row < table.rows; ++row) {
    if (ranked.IsNull(row) && !order.nulls_first()) return -kInfinity;
    if (ranked.IsNull(row)) continue;
    const double value = ranked.AsDouble(row) / (divisors ? divisors->AsDouble(row) : 1);
    bar = std::min(bar, ScoreOf(value, order.descending()));
  }
  return bar;
}

double BarOf(const pb::Cuboid& cuboid, GroupTable table) {
  return BarOf(cuboid, TakeValues(cuboid, table));
}

void KeepLocalTop(const pb::Cuboid& cuboid, GroupTable& table) {
  const pb::GroupingSet& set = cuboid.sets(0);
  AnswerTable view = TakeValues(cuboid, table);
  const Rows kept = KeptRows(cuboid, set, view);
  table.rows = kept.size();
  table.keys.clear();
  for (const Column& key : view.keys) table.keys.push_back(Gather(key, kept));
  for (std::size_t i = 0; i < table.aggregates.size(); ++i) {
    States& states = table.aggregates[i];
    states.column = std::move(view.aggregates[i].column);
    states.sums = std::move(view.aggregates[i].wide);
    states = Gather(states, kept);
  }
}

// Most counts are small, and those are sorted by counting.
Rows RowsWithMost(std::span<const std::int64_t> counts, std::size_t most) {
  static constexpr std::int64_t kLarge = 255;
  const auto class_of = [](std::int64_t count) {
    return kLarge - std::clamp<std::int64_t>(count, 0, kLarge);
  };
  std::array<std::uint32_t, kLarge + 2> next{};
  for (const std::int64_t count : counts) ++next[class_of(count) + 1];
  std::partial_sum(next.begin(), next.end(), next.begin());
  Rows rows(counts.size());
  for (std::uint32_t row = 0; row < counts.size(); ++row) rows[next[class_of(counts[row])]++] = row;
  std::ranges::stable_sort(std::span(rows).first(next[0]), std::greater(),
                           [counts](std::uint32_t row) { return counts[row]; });
  rows.resize(std::min(rows.size(), most));
  return rows;
}

std::int64_t RankOfLabel(const pb::TopN::Order& order, Int128 label) {
  std::uint32_t rank = 0;
  if (label >= 0 && label < order.ranks().size() / sizeof rank) {
    std::memcpy(&rank, &order.ranks()[label * sizeof rank], sizeof rank);
  }
  return rank;
}

Rows KeptRows(const pb::Cuboid& request, const pb::GroupingSet& set, const AnswerTable& table) {
  Rows rows(table.rows);
  std::ranges::iota(rows, 0U);
  for (const pb::Having& having : request.having()) {
    KeepHaving(FinalValues(request, set, table, having.aggregate()), having.set(), rows);
  }
  return request.has_top() ? KeepTop(request, set, table, std::move(rows)) : rows;
}

}  // namespace shellcube::query
