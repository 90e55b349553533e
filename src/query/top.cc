#include "query/top.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <span>

#include "query/expression.h"

namespace shellcube::query {
namespace {

using Rows = std::vector<std::uint32_t>;

// Beyond any sum, and any quotient plus its tolerance.
constexpr Int128 kNullRank = Int128{1} << 126;
// In units of the last place: far more than the rounding here or in PostgreSQL's avg.
constexpr Int128 kQuotientTolerance = 1 << 12;

// An aggregate's or key's final values, as integers that sort as SQL does.
class Ordered {
 public:
  explicit Ordered(const Column& key) : column_(&key) {}

  Ordered(const pb::Cuboid& request, const pb::GroupingSet& set, const AnswerTable& table,
          std::uint32_t index) {
    const AnswerColumn& values = table.aggregates[static_cast<std::size_t>(
        std::ranges::find(set.aggregates(), index) - set.aggregates().begin())];
    const pb::Aggregate& aggregate = request.aggregates(static_cast<int>(index));
    column_ = &values.column;
    wide_ = values.wide;
    is_double_ = !aggregate.args().empty() && aggregate.args(0).is_double() &&
                 aggregate.function() != pb::Aggregate::COUNT &&
                 aggregate.function() != pb::Aggregate::COUNT_DISTINCT;
  }

  [[nodiscard]] bool IsNull(std::uint32_t row) const { return column_->nulls[row] != 0; }

  [[nodiscard]] Int128 At(std::uint32_t row) const {
    if (!wide_.empty()) return wide_[row];
    const std::int64_t value = column_->values[row];
    return is_double_ && value == EncodeDouble(-0.0) ? 0 : value;
  }

  [[nodiscard]] double AsDouble(std::uint32_t row) const {
    if (is_double_) return DecodeDouble(column_->values[row]);
    const Int128 value = At(row);
    const auto narrow = static_cast<std::int64_t>(value);
    return narrow == value ? static_cast<double>(narrow) : static_cast<double>(value);
  }

 private:
  const Column* column_;
  std::span<const Int128> wide_;
  bool is_double_ = false;
};

void KeepHaving(const Ordered& values, const pb::ValueSet& set, Rows& rows) {
  std::erase_if(rows, [&](std::uint32_t row) {
    const Int128 value =
        std::clamp<Int128>(values.At(row), std::numeric_limits<std::int64_t>::min(),
                           std::numeric_limits<std::int64_t>::max());
    return !Contains(set, values.IsNull(row) ? Value() : static_cast<std::int64_t>(value));
  });
}

// Lower ranks come first.
std::vector<Int128> Ranks(const pb::TopN::Order& order, const Ordered& values,
                          const std::optional<Ordered>& divisors, const Rows& rows) {
  const Int128 null_rank = order.nulls_first() ? -kNullRank : kNullRank;
  const Int128 flip = order.descending() ? -1 : 0;
  std::vector<Int128> ranks(rows.size());
  for (std::size_t i = 0; i < rows.size(); ++i) {
    const std::uint32_t row = rows[i];
    if (values.IsNull(row)) {
      ranks[i] = null_rank;
    } else if (divisors) {
      ranks[i] = EncodeDouble(values.AsDouble(row) / divisors->AsDouble(row)) ^ flip;
    } else {
      ranks[i] = values.At(row) ^ flip;
    }
  }
  return ranks;
}

// Requires: 1 <= n <= ranks.size().
Int128 NthLowest(const std::vector<Int128>& ranks, std::size_t n) {
  // Only ranks below the nth so far are collected, and most are turned away at once.
  std::vector<Int128> lowest;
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
    const Ordered values =
        order.is_aggregate()
            ? Ordered(request, set, table, order.index())
            : Ordered(table.keys[static_cast<std::size_t>(key - set.keys().begin())]);
    std::optional<Ordered> divisors;
    if (order.has_divisor()) divisors.emplace(request, set, table, order.divisor());

    const std::vector<Int128> ranks = Ranks(order, values, divisors, tied);
    const Int128 last = NthLowest(ranks, limit - kept.size()) + (divisors ? kQuotientTolerance : 0);
    Rows still_tied;
    for (std::size_t i = 0; i < tied.size(); ++i) {
      if (ranks[i] <= last) (ranks[i] < last ? kept : still_tied).push_back(tied[i]);
    }
    tied = std::move(still_tied);
    if (divisors) break;
  }
  kept.insert(kept.end(), tied.begin(), tied.end());
  std::ranges::sort(kept);
  return kept;
}

}  // namespace

Rows KeptRows(const pb::Cuboid& request, const pb::GroupingSet& set, const AnswerTable& table) {
  Rows rows(table.rows);
  std::ranges::iota(rows, 0U);
  for (const pb::Having& having : request.having()) {
    KeepHaving(Ordered(request, set, table, having.aggregate()), having.set(), rows);
  }
  return request.has_top() ? KeepTop(request, set, table, std::move(rows)) : rows;
}

}  // namespace shellcube::query
