#include "postgres/pure/passes.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <limits>
#include <numeric>
#include <ranges>

namespace shellcube::postgres {
namespace {

// Nothing if a key repeats. The rows are in the order of their keys, as look-up tables need them.
std::optional<Pass> OnlyPass(std::span<const Value> keys) {
  using Keyed = std::pair<std::int64_t, std::size_t>;
  std::vector<Keyed> rows;
  rows.reserve(keys.size());
  for (const Value key : keys)
    rows.emplace_back(key.value_or(std::numeric_limits<std::int64_t>::min()), rows.size());
  std::ranges::sort(rows, {}, &Keyed::first);
  if (std::ranges::adjacent_find(rows, {}, &Keyed::first) != rows.end()) return std::nullopt;
  return Pass{.rows = rows | std::views::values | std::ranges::to<std::vector>(),
              .weights = std::vector<std::int64_t>(rows.size(), 1)};
}

}  // namespace

std::vector<Pass> SplitIntoPasses(std::span<const Value> keys, std::span<const Value> groups) {
  if (std::optional<Pass> only = OnlyPass(keys)) return {*std::move(only)};
  std::vector<std::size_t> order(keys.size());
  std::ranges::iota(order, 0);
  std::ranges::sort(order, {}, [&](std::size_t row) { return std::pair(groups[row], keys[row]); });
  const auto alike = [](std::span<const Value> values) {
    return std::views::chunk_by(
        [=](std::size_t a, std::size_t b) { return values[a] == values[b]; });
  };

  std::vector<Pass> passes(1);
  absl::flat_hash_map<Value, std::size_t> first_free;  // The pass after the last with each key.
  for (const auto group : order | alike(groups)) {
    std::size_t chosen = 0;
    for (const std::size_t row : group) chosen = std::max(chosen, first_free[keys[row]]);
    if (chosen == passes.size()) passes.emplace_back();
    for (const auto repeats : group | alike(keys)) {
      passes[chosen].rows.push_back(repeats.front());
      passes[chosen].weights.push_back(std::ranges::distance(repeats));
      first_free[keys[repeats.front()]] = chosen + 1;
    }
  }
  return passes;
}

}  // namespace shellcube::postgres
