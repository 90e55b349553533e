#include "query/cuboid/lower.h"

#include <gtest/gtest.h>

#include "query/random_cuboid.h"
#include "query/scanned.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;
using pb::Expr;
using testing::RandomCuboids;

TEST(Lower, WithScanMergeAndFinishAnswersAsTheFactsDo) {
  std::size_t answered = 0;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    testing::RandomTable table(seed);
    std::vector<std::shared_ptr<const Slice>> slices;
    std::vector<testing::Row> rows;
    for (std::int64_t slice = 0; slice <= static_cast<std::int64_t>(seed % 3); ++slice) {
      const fragment::Facts facts =
          table.Make(1 + table.Below(seed % 4 == 0 ? 10 : 600), 30, 30 * slice);
      std::ranges::copy(testing::RowsOf(facts), std::back_inserter(rows));
      slices.push_back(testing::SliceOf(table, facts));
    }
    RandomCuboids random(seed, table.schema, rows);
    for (int i = 0; i < 100; ++i) {
      const pb::Cuboid request = random.Request();
      const auto expected = testing::NaiveAnswer(request, rows);
      if (!expected) continue;
      const auto actual = testing::ScanAnswer(request, slices);
      ASSERT_TRUE(actual) << actual.error().Text() << seed << request.DebugString();
      ASSERT_TRUE(*actual == *expected) << seed << request.DebugString();
      ++answered;
    }
  }
  EXPECT_GT(answered, 2500);
}

TEST(Lower, ComputesWhatAddsUpOnlyOnTheFinestSet) {
  const auto column = [](int id) { return RandomCuboids::Node(Expr::COLUMN, false, {}, id); };
  pb::Cuboid request;
  *request.add_keys() = column(2);
  for (const auto& [function, id] :
       {std::pair{Aggregate::SUM, 3}, {Aggregate::SUM, 3}, {Aggregate::COUNT_DISTINCT, 0}}) {
    request.add_aggregates()->set_function(function);
    *request.mutable_aggregates()->rbegin()->add_args() = column(id);
  }
  request.add_sets();
  for (const std::uint32_t index : {0, 1, 2}) request.mutable_sets(0)->add_aggregates(index);
  *request.add_sets() = request.sets(0);
  request.mutable_sets(0)->add_keys(0);

  const pb::Cuboid lowered = Lower(request).value().cuboid;
  ASSERT_EQ(lowered.aggregates_size(), 2);
  EXPECT_EQ(lowered.aggregates(1).function(), Aggregate::COUNT_ENTITIES);
  ASSERT_EQ(lowered.sets_size(), 2);
  EXPECT_TRUE(std::ranges::equal(lowered.sets(0).aggregates(), std::array{0U, 1U}));
  EXPECT_TRUE(std::ranges::equal(lowered.sets(1).aggregates(), std::array{1U}));
}

}  // namespace
}  // namespace shellcube::query
