#include "query/merge/finish.h"

#include <gtest/gtest.h>

#include <random>

#include "query/aggregate/states.h"
#include "query/merge/grouping.h"
#include "query/random_cuboid.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;
using pb::Expr;

Expr ColumnExpr(int id) { return testing::RandomCuboids::Node(Expr::COLUMN, false, {}, id); }

// Groups by column 2, with the COUNT and the SUM of column 3.
pb::Cuboid CountAndSum() {
  pb::Cuboid request;
  *request.add_keys() = ColumnExpr(2);
  pb::GroupingSet& set = *request.add_sets();
  set.add_keys(0);
  for (const Aggregate::Function function : {Aggregate::COUNT, Aggregate::SUM}) {
    set.add_aggregates(request.aggregates_size());
    Aggregate& aggregate = *request.add_aggregates();
    aggregate.set_function(function);
    *aggregate.add_args() = ColumnExpr(3);
  }
  return request;
}

// Group i has the key i.
GroupTable RandomGroups(std::size_t rows, std::mt19937_64& random) {
  GroupTable table{
      .rows = rows,
      .keys = std::vector<Column>(1),
      .aggregates = {EmptyStates(StateKind::kCount, rows), EmptyStates(StateKind::kSum, rows)}};
  for (std::size_t row = 0; row < rows; ++row) {
    table.keys[0].push_back(row);
    const std::int64_t count = table.aggregates[0].column.values[row] = random() % 5;
    table.aggregates[1].column.nulls[row] = count == 0;
    table.aggregates[1].sums[row] = count == 0 ? 0 : static_cast<std::int64_t>(random() % 40) - 20;
  }
  return table;
}

// Where a row comes under one order: the lower, the sooner.
double Place(const pb::TopN::Order& order, const GroupTable& table, std::size_t row) {
  const auto count = static_cast<double>(table.aggregates[0].column.values[row]);
  double value = order.is_aggregate() ? count : static_cast<double>(row);
  if (order.index() == 1) {
    if (count == 0) return order.nulls_first() ? -1e9 : 1e9;
    value = static_cast<double>(table.aggregates[1].sums[row]) / (order.has_divisor() ? count : 1);
  }
  return order.descending() ? -value : value;
}

TEST(Finish, KeepsTheFirstGroupsThatPassAndTheirTies) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 500; ++round) {
    const GroupTable table = RandomGroups(random() % 900, random);
    pb::Cuboid request = CountAndSum();
    const std::int64_t min_count = random() % 3;
    request.add_having()->mutable_set()->add_bounds(min_count);
    request.mutable_having(0)->mutable_set()->add_bounds(INT64_MAX);
    request.mutable_top()->set_limit(random() % (round % 2 == 0 ? 20 : 1000));
    for (int orders = 1 + random() % 3; orders > 0; --orders) {
      pb::TopN::Order& order = *request.mutable_top()->add_order();
      order.set_is_aggregate(random() % 4 != 0);
      order.set_index(order.is_aggregate() ? random() % 2 : 0);
      order.set_descending(random() % 2 == 0);
      order.set_nulls_first(random() % 2 == 0);
      if (orders == 1 && order.index() == 1 && random() % 2 == 0) order.set_divisor(0);
    }

    std::map<std::vector<double>, std::vector<std::int64_t>> sorted;
    for (std::size_t row = 0; row < table.rows; ++row) {
      if (table.aggregates[0].column.values[row] < min_count) continue;
      std::vector<double> places;
      for (const auto& order : request.top().order()) places.push_back(Place(order, table, row));
      sorted[places].push_back(row);
    }
    WorkVector<std::int64_t> expected;
    for (const auto& [places, tied] : sorted) {
      if (expected.size() < request.top().limit())
        std::ranges::copy(tied, std::back_inserter(expected));
    }
    std::ranges::sort(expected);

    const Answer answer = Finish(Lower(request).value(), {{table}}).value();
    ASSERT_EQ(answer.tables[0].keys[0].values, expected) << request.DebugString();
    ASSERT_TRUE(DecodeAnswer(Encode(answer)) == answer);
  }
}

TEST(Finish, GivesOneRowForASetWithNoKeysOverNoFacts) {
  pb::Cuboid request = CountAndSum();
  *request.add_sets()->mutable_aggregates() = request.sets(0).aggregates();
  const Lowered lowered = Lower(request).value();
  EXPECT_EQ(lowered.cuboid.sets_size(), 1) << "the total is rolled up from the finer set";
  const Answer answer = Finish(lowered, Merge(lowered.cuboid, {})).value();
  EXPECT_TRUE(testing::CanonicalOf(answer) ==
              (testing::Canonical{{}, {{{}, {"0", std::nullopt}}}}));
}

TEST(Partial, RefusesBytesThatAreCutShortAndSurvivesAnyOthers) {
  std::mt19937_64 random(1);
  const Lowered lowered = Lower(CountAndSum()).value();
  const std::string bytes = Encode(Partial{{RandomGroups(300, random)}});
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    EXPECT_FALSE(DecodePartial(lowered.cuboid, bytes.substr(0, at)));
    std::string damaged = bytes;
    damaged[at] = static_cast<char>(random());
    if (const auto partial = DecodePartial(lowered.cuboid, damaged)) {
      EXPECT_TRUE(Finish(lowered, Merge(lowered.cuboid, {*partial, *partial})));
    }
  }
}

TEST(GroupRows, NumbersRowsOfAnyWidthByFirstAppearance) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 60; ++round) {
    const std::size_t rows = random() % (round % 10 == 0 ? 60'000 : 500);
    std::vector<Column> keys(1 + (random() % 6));
    for (Column& key : keys) {
      const std::uint64_t labels = 1 + (random() % (1 << (random() % 16)));
      const auto shift = random() % 64;
      for (std::size_t row = 0; row < rows; ++row) {
        const auto label = static_cast<std::int64_t>(Mix(random() % labels)) >> shift;
        key.push_back(random() % 9 == 0 ? Value() : label);
      }
    }
    std::map<std::vector<Value>, std::uint32_t> numbers;
    WorkVector<std::uint32_t> expected;
    for (std::size_t row = 0; row < rows; ++row) {
      std::vector<Value> values;
      for (const Column& key : keys) values.push_back(key[row]);
      expected.push_back(numbers.try_emplace(values, numbers.size()).first->second);
    }
    ASSERT_EQ(KeepDistinctRows(keys, rows).ids, expected);
    ASSERT_EQ(keys[0].size(), numbers.size());
  }
}

}  // namespace
}  // namespace shellcube::query
