#include "query/merge/running_totals.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <ranges>

namespace shellcube::query {
namespace {

using Counts = std::map<std::vector<Value>, std::int64_t>;

GroupTable TableOf(const Counts& counts, std::size_t keys) {
  GroupTable table{.rows = counts.size(), .keys = std::vector<Column>(keys), .aggregates = {{}}};
  for (const auto& [group, count] : counts) {
    for (auto [column, value] : std::views::zip(table.keys, group)) column.push_back(value);
    table.aggregates[0].column.push_back(count);
  }
  return table;
}

// Keys widen from table to table, and some pass 64 bits together or are negative.
TEST(RunningTotals, HaveExactlyTheTablesThatTheyTook) {
  std::mt19937_64 random(1);
  int taken = 0;
  int refused = 0;
  for (int round = 0; round < 200; ++round) {
    const std::size_t keys = 1 + (random() % 5);
    RunningTotals totals(keys, {StateKind::kCount});
    Counts expected;
    for (int part = 0; part < 8; ++part) {
      const auto bits = random() % 4 == 0 ? 1 + (random() % 64) : 1 + (random() % 4);
      Counts counts;
      for (auto rows = 1 + (random() % (round % 20 == 0 ? 3000 : 30)); rows > 0; --rows) {
        std::vector<Value> group(keys);
        for (Value& value : group) {
          if (random() % 4 != 0) value = static_cast<std::int64_t>(random() >> (64 - bits));
        }
        ++counts[group];
      }
      const bool is_taken = totals.TryAdd(TableOf(counts, keys));
      ++(is_taken ? taken : refused);
      for (const auto& [group, count] : is_taken ? counts : Counts()) expected[group] += count;
    }
    const GroupTable merged = std::move(totals).Finish();
    Counts found;
    for (std::size_t row = 0; row < merged.rows; ++row) {
      std::vector<Value> group;
      for (const Column& key : merged.keys) group.push_back(key[row]);
      ASSERT_TRUE(found.emplace(group, merged.aggregates[0].column.values[row]).second);
    }
    ASSERT_EQ(found, expected) << "round " << round;
  }
  EXPECT_GT(taken, 1000);
  EXPECT_GT(refused, 100);
}

}  // namespace
}  // namespace shellcube::query
