#include "query/cuboid/forecast.h"

#include <algorithm>
#include <ranges>

#include "base/work.h"
#include "query/merge/finish.h"

namespace shellcube::query {
namespace {

// Labels are numbered densely, so for them it is mostly exact.
std::uint64_t MostValues(const Column& key) {
  std::int64_t low = INT64_MAX;
  std::int64_t high = INT64_MIN;
  bool has_null = false;
  for (const auto [value, is_null] : std::views::zip(key.values, key.nulls)) {
    has_null |= is_null != 0;
    if (is_null != 0) continue;
    low = std::min(low, value);
    high = std::max(high, value);
  }
  if (low > high) return 1;
  const std::uint64_t span = static_cast<std::uint64_t>(high) - static_cast<std::uint64_t>(low);
  return std::min<std::uint64_t>(span, key.size()) + (has_null ? 2 : 1);
}

}  // namespace

Status Forecast::Add(const pb::GroupingSet& known, const AnswerTable& table) {
  const auto sets = static_cast<std::size_t>(request_.sets_size());
  // It couldn't tell, or would cost more than the set itself did.
  if (sets == 1 || table.rows * sets <= kMaxAnswerRows || table.rows < sets) return {};
  WorkVector<std::uint64_t> values;
  for (const Column& key : table.keys) {
    Checkpoint();
    values.push_back(MostValues(key));
  }
  least_rows_.resize(sets);
  for (auto [set, least] : std::views::zip(request_.sets(), least_rows_)) {
    std::uint64_t rows = table.rows;
    for (const auto [key, count] : std::views::zip(known.keys(), values)) {
      if (!std::ranges::contains(set.keys(), key)) rows = (rows + count - 1) / count;
    }
    least = std::max(least, rows);
  }
  return CheckAnswerRows(least_rows());
}

std::uint64_t Forecast::least_rows() const {
  return std::ranges::fold_left(least_rows_, std::uint64_t{0}, std::plus());
}

}  // namespace shellcube::query
