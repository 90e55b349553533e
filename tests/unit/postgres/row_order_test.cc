#include "postgres/pure/row_order.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace shellcube::postgres {
namespace {

bool Precedes(std::span<const SortKey> keys, std::uint32_t first, std::uint32_t second) {
  for (const SortKey& key : keys) {
    const Value a = key.column[first];
    const Value b = key.column[second];
    if (a == b) continue;
    if (!a || !b) return !a == key.nulls_first;
    return key.descending ? a > b : a < b;
  }
  return false;
}

TEST(RowOrder, IsThatOfAStableSort) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 300; ++round) {
    const std::size_t rows = random() % (round % 10 == 0 ? 5000 : 40);
    std::vector<SortKey> keys(random() % 7);
    for (SortKey& key : keys) {
      key.descending = random() % 2 == 0;
      key.nulls_first = random() % 2 == 0;
      std::vector<Value> values(1 + (random() % 6));
      for (const auto shift = random() % 64; Value& value : values) {
        if (random() % 5 != 0) value = static_cast<std::int64_t>(random()) >> shift;
      }
      while (key.column.size() < rows) key.column.push_back(values[random() % values.size()]);
    }
    std::vector<std::uint32_t> expected(rows);
    std::ranges::iota(expected, 0U);
    std::ranges::stable_sort(expected, [&](auto a, auto b) { return Precedes(keys, a, b); });
    ASSERT_EQ(SortRows(keys, rows), expected) << "round " << round;
  }
}

}  // namespace
}  // namespace shellcube::postgres
