// Compares grouping by partition with a row-by-row evaluation.
#include <gtest/gtest.h>

#include <deque>

#include "fragment/random_facts.h"
#include "query/merge/partitioned_merge.h"
#include "query/random_cuboid.h"
#include "query/scanned.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;
using pb::Expr;

std::vector<Partial> FinishAll(std::deque<Scanner>& scanners) {
  std::vector<Partial> parts;
  std::vector<Scanner*> company;
  for (Scanner& scanner : scanners) {
    if (scanner.prefers_company() && scanners.size() > 1) {
      company.push_back(&scanner);
    } else {
      parts.push_back(std::move(scanner).Finish());
    }
  }
  std::ranges::move(Scanner::FinishTogether(company), std::back_inserter(parts));
  return parts;
}

// Its third measure is different in every row.
struct Sample {
  Sample(std::uint64_t seed, std::initializer_list<std::size_t> slice_rows) : table(seed) {
    for (const std::size_t count : slice_rows) {
      fragment::Facts facts = table.Make(count, 1 + (count / 9), std::ssize(slices) << 20);
      Column& serials = facts.measures[2].column = {};
      for (std::size_t row = 0; row < count; ++row) serials.push_back(rows.size() + row);
      std::ranges::move(testing::RowsOf(facts), std::back_inserter(rows));
      slices.push_back(testing::SliceOf(table, facts));
    }
    random.emplace(seed, table.schema, rows);
    random->functions = {Aggregate::COUNT, Aggregate::COUNT_ENTITIES,
                         Aggregate::SUM,   Aggregate::SUM,
                         Aggregate::MIN,   Aggregate::MAX};
  }

  // A request of one set, with at least that many keys.
  pb::Cuboid Request(int keys) {
    pb::Cuboid request = random->Request();
    request.mutable_sets()->DeleteSubrange(1, request.sets_size() - 1);
    while (request.keys_size() < keys) {
      request.mutable_sets(0)->add_keys(request.keys_size());
      *request.add_keys() = random->leaves[random->Below(random->leaves.size())];
    }
    return request;
  }

  // Expects the right answer from a few scanners of the slices, and says whether that left more
  // than a few groups in order of partition.
  bool IsPartitioned(const pb::Cuboid& request, std::size_t most_hashed_groups,
                     std::size_t memory_bytes, std::size_t threads = 1) {
    const auto expected = testing::NaiveAnswer(request, rows);
    if (!expected) return false;
    const Lowered lowered = Lower(request).value();
    const auto plan = PlanScan(lowered.cuboid, most_hashed_groups).value();
    std::deque<Scanner> scanners;
    while (scanners.size() < threads) scanners.emplace_back(plan, memory_bytes);
    for (std::size_t i = 0; i < slices.size(); ++i) {
      const auto stats = scanners[i % scanners.size()].Scan(*slices[i], std::atomic(false));
      EXPECT_LE(stats.value().rows_scanned, slices[i]->rows());
    }
    const Partial partial = Merge(lowered.cuboid, FinishAll(scanners));
    EXPECT_TRUE(Finish(lowered, partial).transform(testing::CanonicalOf) == *expected)
        << request.ShortDebugString();
    const GroupTable& groups = partial.tables[0];
    std::vector<std::uint8_t> partitions(groups.rows);
    for (std::size_t key = 0; key < groups.keys.size(); ++key) {
      AddToPartitions(groups.keys[key], key, 0, partitions);
    }
    return groups.rows > 10 && std::ranges::is_sorted(partitions);
  }

  testing::RandomTable table;
  std::vector<testing::Row> rows;
  testing::Slices slices;
  std::optional<testing::RandomCuboids> random;
};

TEST(ManyGroups, EqualRowByRowEvaluation) {
  int partitioned = 0;
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    Sample sample(seed, {seed % 4 == 0 ? 18000UL : 900UL, 700, 1500});
    for (int i = 0; i < (seed % 4 == 0 ? 4 : 16); ++i) {
      SCOPED_TRACE(seed);
      // With the smaller limit, queues are totalled between slices.
      partitioned +=
          sample.IsPartitioned(sample.Request(2), 0, i % 2 == 0 ? 1 << 30 : 24 << 20, 1 + (i % 3));
    }
  }
  EXPECT_GT(partitioned, 80);
}

// A small first slice leaves each key few bits, which a later one outgrows.
TEST(ManyGroups, StartASliceAgainWhenTheyOutgrowTheirTableOrTheirCodes) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    Sample sample(seed, {3, 40, 2500, 1000});
    for (int i = 0; i < 10; ++i) {
      SCOPED_TRACE(seed);
      sample.IsPartitioned(sample.Request(3 + i), i % 3 == 0 ? 500 : 0, 1 << 30, 1 + (i % 2));
    }
  }
}

// Each key gets 15 bits. One scanner outgrows them in the second block of the last slice. Two
// don't, but their keys together need 16 each.
TEST(ManyGroups, ForgetPartOfASliceAndFinishApartWhenCodesRunOut) {
  Sample sample(5, {3, 3, 12000, 25000});
  pb::Cuboid request;
  request.add_aggregates()->set_function(Aggregate::COUNT);
  request.add_sets()->add_aggregates(0);
  for (std::uint32_t key = 0; key < 4; ++key) {
    request.mutable_sets(0)->add_keys(key);
    const Expr offset = testing::RandomCuboids::Node(Expr::CONSTANT, false, {}, key);
    *request.add_keys() =
        testing::RandomCuboids::Node(Expr::ADD, false, {sample.random->measures[2], offset});
  }
  for (const std::size_t threads : {1, 2}) sample.IsPartitioned(request, 0, 1 << 30, threads);
}

TEST(ManyGroups, FillSeveralPagesOfAQueue) {
  Sample sample(3, {9000, 9000});
  pb::Cuboid request = sample.Request(0);
  request.clear_filter();
  request.clear_keys();
  request.mutable_sets(0)->clear_keys();
  for (const std::uint32_t key : {0, 1}) {
    request.mutable_sets(0)->add_keys(key);
    const Expr divisor = testing::RandomCuboids::Node(Expr::CONSTANT, false, {}, 4 + key);
    *request.add_keys() =
        testing::RandomCuboids::Node(Expr::MODULO, false, {sample.random->measures[key], divisor});
  }
  for (const Aggregate::Function function : {Aggregate::COUNT_ENTITIES, Aggregate::SUM}) {
    request.mutable_sets(0)->add_aggregates(request.aggregates_size());
    request.add_aggregates()->set_function(function);
  }
  *request.mutable_aggregates()->rbegin()->add_args() = sample.random->measures[4];
  EXPECT_TRUE(sample.IsPartitioned(request, 0, 1 << 30));
  EXPECT_TRUE(sample.IsPartitioned(request, 0, 16 << 20, 2));
}

}  // namespace
}  // namespace shellcube::query
