#include "query/solve.h"

#include <gtest/gtest.h>

#include "query/narrowing.h"
#include "query/random_cuboid.h"
#include "query/scanned.h"
#include "query/split.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;

// Random facts in three slices, and random requests.
class Facts {
 public:
  explicit Facts(std::uint64_t seed) : table_(seed) {
    for (std::int64_t slice = 0; slice < 3; ++slice) {
      const fragment::Facts facts = table_.Make(1000, 100, 100 * slice);
      if (slice == 0) rows_ = testing::RowsOf(facts);
      slices_.push_back(testing::SliceOf(table_, facts));
    }
    random.emplace(seed, table_.schema, rows_);
  }

  pb::Cuboid TopRequest() {
    pb::Cuboid request = random->Request();
    request.mutable_sets()->DeleteSubrange(1, request.sets_size() - 1);
    request.mutable_top()->set_limit(random->Below(6));
    for (std::uint32_t index = 0; std::cmp_less(index, request.aggregates_size()); ++index) {
      pb::TopN::Order& order = *request.mutable_top()->add_order();
      order.set_is_aggregate(true);
      order.set_index(index);
      order.set_descending(random->Below(6) != 0);
      order.set_nulls_first(random->Below(4) == 0);
      if (index == 0 || random->Below(3) != 0) continue;
      pb::Having& having = *request.add_having();
      having.set_aggregate(index);
      having.mutable_set()->add_bounds(2);
      having.mutable_set()->add_bounds(INT64_MAX);
    }
    if (!request.aggregates().empty() && request.aggregates(0).function() == Aggregate::SUM &&
        random->Below(2) == 0) {
      RankByAverage(request);
    }
    return request;
  }

  static void RankByAverage(pb::Cuboid& request) {
    request.mutable_top()->mutable_order(0)->set_divisor(request.aggregates_size());
    request.mutable_sets(0)->add_aggregates(request.aggregates_size());
    Aggregate count = request.aggregates(0);
    count.set_function(Aggregate::COUNT);
    *request.add_aggregates() = count;
  }

  // What one scan that keeps every group gives.
  [[nodiscard]] Result<testing::Canonical> Plainly(Lowered lowered) const {
    lowered.cuboid.clear_top();
    lowered.cuboid.clear_having();
    return Finish(lowered, SC_TRY(testing::ScanSlices(lowered.cuboid, slices_)))
        .transform(testing::CanonicalOf);
  }

  std::optional<testing::RandomCuboids> random;
  std::vector<std::size_t> groups_scanned;  // By each call of `scan`.
  const ScanAll scan = [this](const pb::Cuboid& cuboid) -> Result<Partial> {
    Partial partial = SC_TRY(testing::ScanSlices(cuboid, slices_));
    groups_scanned.push_back(partial.tables[0].rows);
    return partial;
  };

 private:
  testing::RandomTable table_;
  std::vector<testing::Row> rows_;
  testing::Slices slices_;
};

const std::vector kComparable = {Aggregate::COUNT, Aggregate::COUNT_ENTITIES,
                                 Aggregate::SUM,   Aggregate::SUM,
                                 Aggregate::MAX,   Aggregate::MIN};

TEST(Solve, FindsTheTopGroupsFromTheirBuckets) {
  std::map<std::size_t, int> by_scans;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Facts facts(seed);
    facts.random->functions = kComparable;
    facts.random->functions.push_back(Aggregate::MODE);
    for (int i = 0; i < 100; ++i) {
      const pb::Cuboid request = facts.TopRequest();
      const Lowered lowered = Lower(request).value();
      if (!HasBoundedTop(lowered)) continue;
      const auto expected = facts.Plainly(lowered);
      if (!expected) continue;
      facts.groups_scanned.clear();
      const auto actual = SolveTop(lowered, {}, 16 << (i % 6), facts.scan);
      ASSERT_TRUE(actual.transform(testing::CanonicalOf) == *expected)
          << seed << request.DebugString();
      ++by_scans[facts.groups_scanned.size()];
    }
  }
  EXPECT_GT(by_scans[2], 400);
  EXPECT_GT(by_scans[3], 10) << "some first guesses should be too bold, and some values negative";
  EXPECT_LE(by_scans.rbegin()->first, 4);
}

TEST(Solve, DropsGroupsOfEntitiesInEachSlice) {
  std::size_t dropped = 0;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Facts facts(seed);
    const pb::Expr entity = facts.random->leaves.back();
    if (entity.value() != std::to_underlying(kEntityColumn)) continue;
    facts.random->functions = kComparable;
    for (int i = 0; i < 40; ++i) {
      pb::Cuboid request = facts.TopRequest();
      request.mutable_sets(0)->add_keys(request.keys_size());
      *request.add_keys() = entity;
      const Lowered lowered = Lower(request).value();
      const auto expected = facts.Plainly(lowered);
      if (!expected) continue;
      ASSERT_TRUE(Solve(lowered, {}, facts.scan).transform(testing::CanonicalOf) == *expected)
          << seed << request.DebugString();
      dropped += !(*expected)[0].empty() && facts.groups_scanned.back() < 20;
    }
  }
  EXPECT_GT(dropped, 100);
}

TEST(Split, CountsOfEntitiesRejoinTheOtherAggregates) {
  std::size_t rejoined = 0;
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Facts facts(seed);
    facts.random->functions = {Aggregate::COUNT_ENTITIES,
                               Aggregate::COUNT_ENTITIES,
                               Aggregate::SUM,
                               Aggregate::MIN,
                               Aggregate::COUNT,
                               Aggregate::MODE};
    for (int i = 0; i < 50; ++i) {
      const Lowered lowered = Lower(facts.random->Request()).value();
      const std::optional<SplitCuboid> split = SplitOffEntities(lowered.cuboid);
      const auto expected = facts.Plainly(lowered);
      if (!split || !expected) continue;
      Partial whole = Rejoin(lowered.cuboid, facts.scan(split->entities).value(),
                             facts.scan(split->others).value());
      ASSERT_TRUE(Finish(lowered, std::move(whole)).transform(testing::CanonicalOf) == *expected)
          << seed;
      ++rejoined;
    }
  }
  EXPECT_GT(rejoined, 50);
}

TEST(Solve, ScansTwiceOnlyWhereTheLayoutExpectsManyGroups) {
  Facts facts(1);
  pb::Cuboid request;
  *request.add_keys() = facts.random->leaves[0];
  request.add_aggregates()->set_function(Aggregate::COUNT);
  request.add_sets()->add_keys(0);
  request.mutable_sets(0)->add_aggregates(0);
  request.mutable_top()->set_limit(1);
  request.mutable_top()->add_order()->set_is_aggregate(true);
  request.mutable_top()->mutable_order(0)->set_descending(true);
  for (const auto& [values, scans] : {std::pair{1000, 1}, {1'000'000, 2}}) {
    pb::Layout layout;
    layout.set_planned_rows(10'000'000);
    layout.mutable_values()->resize(100, values);
    facts.groups_scanned.clear();
    ASSERT_TRUE(Solve(Lower(request).value(), layout, facts.scan));
    EXPECT_EQ(facts.groups_scanned.size(), scans);
  }
}

}  // namespace
}  // namespace shellcube::query
