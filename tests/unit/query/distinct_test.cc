// Distinct counts, in each of their forms.
#include "query/scan/accumulate/distinct.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "fragment/every_target.h"
#include "fragment/run_builder.h"
#include "query/scanner.h"

namespace shellcube::query {
namespace {

using DistinctTest = testing::EveryTarget;
SC_RUN_ON_EVERY_TARGET(DistinctTest);

TEST_P(DistinctTest, EqualsTheSizesOfSets) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    std::mt19937_64 random(seed + 100 * GTEST_FLAG_GET(random_seed));
    const auto below = [&](std::size_t limit) { return random() % limit; };
    const auto any_size = [&](std::size_t bits) {
      return 1 + below(std::size_t{2} << below(bits));
    };
    scan::DistinctCounts distinct;
    std::map<std::uint32_t, std::int64_t> expected;
    std::size_t groups = 0;
    const bool are_entities = seed % 8 != 0;
    scan::Band band;
    for (int bands = 0; bands < 5; ++bands) {
      band = {.first = below(3) == 0 ? 0 : band.first + band.size,
              .size = static_cast<std::uint32_t>(fragment::kTileEntities * any_size(9))};
      if (band.first == 0) distinct.EndBand();
      const std::size_t busy_items = 1 + below(below(2) == 0 ? band.size : 3);
      std::set<std::pair<std::uint32_t, std::uint32_t>> pairs;
      for (std::size_t blocks = below(5); blocks > 0; --blocks) {
        const scan::ScratchFrame frame;
        groups += seed % 7 == 0 ? 20000 : any_size(1 + (seed % 11));
        const std::size_t rows = any_size(13);
        auto* ids = scan::Take<std::uint32_t>(rows);
        auto* items = scan::Take<std::uint32_t>(rows);
        for (std::size_t row = 0; row < rows; ++row) {
          pairs.emplace(ids[row] = below(1 + below(groups)),
                        items[row] = band.first + band.size - 1 - below(busy_items));
        }
        const scan::Groups block{.ids = ids, .rows = rows, .count = groups};
        are_entities ? distinct.AddEntities(block, items, band)
                     : distinct.AddValues(block, items, band);
      }
      for (const auto& [group, item] : pairs) ++expected[group];
    }
    distinct.EndBand();
    for (std::uint32_t group = 0; group < groups; ++group) {
      ASSERT_EQ(distinct.Of(group), expected[group]) << "seed " << seed << ", group " << group;
    }
  }
}

// Entities past the first 65,536 have numbers of more than 16 bits.
TEST_P(DistinctTest, TellsApartTheEntitiesOfALargeSlice) {
  constexpr std::int64_t kEntities = 150000;
  constexpr std::int64_t kMembers = 1000;
  pb::TableSchema schema;
  schema.mutable_entity()->set_type(pb::TYPE_BIGINT);
  schema.add_dimensions()->add_levels()->set_id(2);
  fragment::Facts facts{.rows = 2 * kEntities};
  auto& dimension = facts.dimensions.emplace_back(std::vector{ColumnId{2}}, std::vector<Column>(1));
  for (std::int64_t member = 0; member < kMembers; ++member) dimension.paths[0].push_back(member);
  for (std::int64_t row = 0; row < 2 * kEntities; ++row) {
    facts.entities.push_back(row / 2);
    dimension.members.push_back(row % kMembers);
  }
  const auto run = fragment::Run::Open(Bytes::Own(BuildRun(schema, {}, facts)));
  const auto slice = Slice::Open({run.value()}).value();

  for (const std::int64_t members : {2, 20, 1000}) {
    pb::Cuboid cuboid;
    cuboid.mutable_filter()->set_op(pb::Expr::AND);
    const auto restrict = [&](ColumnId id, std::int64_t low, std::int64_t high) {
      pb::Expr& condition = *cuboid.mutable_filter()->add_args();
      condition.set_op(pb::Expr::IN_SET);
      condition.add_args()->set_op(pb::Expr::COLUMN);
      condition.mutable_args(0)->set_value(std::to_underlying(id));
      condition.mutable_set()->add_bounds(low);
      condition.mutable_set()->add_bounds(high);
    };
    restrict(ColumnId{2}, 0, members - 1);
    restrict(kEntityColumn, kEntities / 3, kEntities);
    cuboid.add_aggregates()->set_function(pb::Aggregate::COUNT_ENTITIES);
    cuboid.add_sets()->add_aggregates(0);
    Scanner scanner(PlanScan(cuboid).value(), 1 << 30);
    ASSERT_TRUE(scanner.Scan(*slice, std::atomic(false)));
    EXPECT_EQ(std::move(scanner).Finish().tables[0].aggregates[0].column[0],
              kEntities * 2 / 3 * members / kMembers);
  }
}

}  // namespace
}  // namespace shellcube::query
