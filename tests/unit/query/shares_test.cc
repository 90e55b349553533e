#include "query/merge/shares.h"

#include <gtest/gtest.h>

#include "query/cuboid/building.h"
#include "query/random_cuboid.h"
#include "query/scanned.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;

// Keeps a top by the first aggregate, and perhaps a HAVING of it.
void AddTop(testing::RandomCuboids& random, pb::Cuboid& request) {
  const auto has_it = [](const auto& set) { return std::ranges::contains(set.aggregates(), 0); };
  if (!std::ranges::all_of(request.sets(), has_it)) return;
  request.mutable_top()->set_limit(random.Below(8));
  pb::TopN::Order& order = *request.mutable_top()->add_order();
  order.set_is_aggregate(true);
  order.set_descending(random.Below(2) == 0);
  order.set_nulls_first(random.Below(2) == 0);
  if (random.Below(2) == 0) *request.add_having()->mutable_set() = IsAtLeast({}, 2).set();
}

TEST(Shares, GiveWhatOneMergerWould) {
  std::map<bool, int> by_values;
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    testing::RandomTable table(seed);
    testing::Slices slices;
    std::vector<testing::Row> rows;
    for (std::int64_t slice = 0; slice < 3; ++slice) {
      const fragment::Facts facts = table.Make(400, 50, 50 * slice);
      if (slice == 0) rows = testing::RowsOf(facts);
      slices.push_back(testing::SliceOf(table, facts));
    }
    testing::RandomCuboids random(seed, table.schema, rows);
    random.functions = {Aggregate::COUNT_DISTINCT, Aggregate::SUM_DISTINCT,    Aggregate::MODE,
                        Aggregate::COUNT_ENTITIES, Aggregate::PERCENTILE_CONT, Aggregate::SUM};
    const ScanAll scan = [&](const pb::Cuboid& cuboid) {
      return testing::ScanSlices(cuboid, slices);
    };
    for (std::size_t i = 0; i < 60; ++i) {
      pb::Cuboid request = random.Request();
      if (i % 2 == 0) AddTop(random, request);
      const Lowered lowered = Lower(request).value();
      const auto expected = testing::ScanAnswer(request, slices);
      auto keys = ChooseShareKeys(lowered, {}, 1);
      if (i % 3 == 0 && request.sets_size() == 1 && !request.sets(0).keys().empty()) {
        keys = ShareKeys{request.sets(0).keys(0)};
      }
      if (!expected || !keys) continue;
      const FinishShares shares = [&](const pb::Cuboid& asked, const ShareKeys& by) {
        return testing::FinishOnNodes(asked, by, slices, 1 + (i % 5), 1 + (i % 3));
      };
      const auto actual = SolveInShares(lowered, {}, *keys, shares, scan);
      ASSERT_TRUE(actual.transform(testing::CanonicalOf) == *expected)
          << seed << actual.error_or(Error{}).cause << request.DebugString();
      ++by_values[keys->empty()];
    }
  }
  EXPECT_GT(by_values[true], 200);
  EXPECT_GT(by_values[false], 50);
}

TEST(Shares, AreOfValuesForFewGroupsAndOfGroupsForMany) {
  pb::Layout layout;
  for (const std::uint32_t values : {0, 8, 1'000'000}) layout.add_values(values);
  const auto choose = [&](Aggregate::Function function, std::int64_t key_column) {
    pb::Cuboid request;
    *request.add_keys() = Node(pb::Expr::COLUMN, false);
    request.mutable_keys(0)->set_value(key_column);
    request.add_aggregates()->set_function(function);
    *request.mutable_aggregates(0)->add_args() = Node(pb::Expr::COLUMN, false);
    request.mutable_aggregates(0)->mutable_args(0)->set_value(2);
    request.add_sets()->add_keys(0);
    request.mutable_sets(0)->add_aggregates(0);
    return ChooseShareKeys(Lower(request).value(), {.layout = layout}, 400);
  };
  EXPECT_EQ(choose(Aggregate::MODE, 1), ShareKeys());
  EXPECT_EQ(choose(Aggregate::MODE, 2), ShareKeys{0});
  EXPECT_EQ(choose(Aggregate::PERCENTILE_DISC, 1), std::nullopt);
  EXPECT_EQ(choose(Aggregate::PERCENTILE_DISC, 2), ShareKeys{0});
  EXPECT_EQ(choose(Aggregate::SUM, 1), std::nullopt);
}

}  // namespace
}  // namespace shellcube::query
