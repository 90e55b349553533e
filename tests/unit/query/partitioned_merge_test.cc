#include "query/merge/partitioned_merge.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <random>
#include <set>
#include <tuple>

#include "query/aggregate/states.h"

namespace shellcube::query {
namespace {

// Two keys, with a count, an integer sum, a double sum and a minimum.
pb::Cuboid MakeCuboid() {
  pb::Cuboid cuboid;
  pb::GroupingSet& set = *cuboid.add_sets();
  for (std::uint32_t key = 0; key < 2; ++key) {
    cuboid.add_keys()->set_op(pb::Expr::COLUMN);
    set.add_keys(key);
  }
  for (const auto function :
       {pb::Aggregate::COUNT, pb::Aggregate::SUM, pb::Aggregate::SUM, pb::Aggregate::MIN}) {
    set.add_aggregates(cuboid.aggregates_size());
    pb::Aggregate& aggregate = *cuboid.add_aggregates();
    aggregate.set_function(function);
    aggregate.add_args()->set_is_double(cuboid.aggregates_size() == 3);
  }
  return cuboid;
}

GroupTable RandomTable(const pb::Cuboid& cuboid, std::mt19937_64& random) {
  const auto key = [&] { return random() % 5 == 0 ? Value() : Value(random() % 40); };
  std::set<std::pair<Value, Value>> groups;
  for (std::size_t count = 1 + (random() % 4 * 300); count > 0; --count)
    groups.insert({key(), key()});
  GroupTable table{.rows = groups.size(), .keys = std::vector<Column>(2)};
  for (const auto& [first, second] : groups) {
    table.keys[0].push_back(first);
    table.keys[1].push_back(second);
  }
  for (const StateKind kind : KindsOf(cuboid, cuboid.sets(0))) {
    States& states = table.aggregates.emplace_back(EmptyStates(kind, table.rows));
    for (std::size_t row = 0; row < table.rows; row += 1 + (random() % 2)) {
      const auto value = static_cast<std::int64_t>(random() % 1000);
      states.column.nulls[row] = 0;
      if (kind == StateKind::kSum) {
        states.sums[row] = value;
      } else if (kind == StateKind::kExact) {
        states.exact[row].Add(0.1 * static_cast<double>(value));
      } else {
        states.column.values[row] = value;
      }
    }
  }
  return table;
}

auto RowsOf(const GroupTable& table) {
  std::multiset<std::tuple<Value, Value, Value, Value, Int128, Value, double, Value>> rows;
  for (std::size_t row = 0; row < table.rows; ++row) {
    const auto& states = table.aggregates;
    rows.emplace(table.keys[0][row], table.keys[1][row], states[0].column[row],
                 states[1].column[row], states[1].sums[row], states[2].column[row],
                 states[2].exact[row].Round(), states[3].column[row]);
  }
  return rows;
}

TEST(MergePartitions, GivesTheGroupsThatOneHashTableGives) {
  const pb::Cuboid cuboid = MakeCuboid();
  const std::vector<StateKind> kinds = KindsOf(cuboid, cuboid.sets(0));
  EXPECT_TRUE(rc::check([&](std::uint64_t seed) {
    std::mt19937_64 random(seed);
    std::vector<GroupTable> tables(1 + (random() % 5));
    for (GroupTable& table : tables) table = RandomTable(cuboid, random);
    const auto expected = RowsOf(MergeTables(2, kinds, tables));
    for (GroupTable& table : tables) {
      if (random() % 2 == 0) table = MergePartitions(kinds, {table}, 1);
    }
    const bool same = RowsOf(MergePartitions(kinds, tables, 1)) == expected;
    RC_ASSERT(same);
  }));
}

TEST(MergePartitions, LeavesManyGroupsInOrderOnAnyNumberOfThreads) {
  constexpr std::int64_t kRows = 100'000;
  pb::Cuboid cuboid = MakeCuboid();
  cuboid.mutable_sets(0)->mutable_aggregates()->Truncate(1);
  std::vector<Partial> parts;
  for (const std::int64_t first : {std::int64_t{0}, kRows / 2, kRows}) {
    GroupTable table{
        .rows = kRows, .keys = std::vector<Column>(2), .aggregates = std::vector<States>(1)};
    for (std::int64_t group = first; group < first + kRows; ++group) {
      table.keys[0].push_back(group / 7 * 100);
      table.keys[1].push_back(group % 7 == 0 ? Value() : group % 7);
      table.aggregates[0].column.push_back(1);
    }
    parts.push_back({.tables = {std::move(table)}});
  }
  const GroupTable merged = Merge(cuboid, parts).tables[0];
  ASSERT_EQ(merged.rows, 2 * kRows);
  EXPECT_EQ(std::ranges::count(merged.aggregates[0].column.values, 2), kRows);
  std::vector<std::uint8_t> partitions(merged.rows);
  for (const std::size_t key : {0, 1}) AddToPartitions(merged.keys[key], key, 0, partitions);
  EXPECT_TRUE(std::ranges::is_sorted(partitions));

  const GroupTable threaded = Merge(cuboid, parts, 3).tables[0];
  EXPECT_TRUE(threaded.keys == merged.keys);
  EXPECT_TRUE(threaded.aggregates[0].column == merged.aggregates[0].column);
}

}  // namespace
}  // namespace shellcube::query
