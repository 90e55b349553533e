// A level and all those above it are read as one key, in hierarchies that are far from strict.
#include <gtest/gtest.h>

#include "base/cache_limit.h"
#include "query/cuboid/building.h"
#include "query/scanned.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;
using testing::RandomTable;

// What may set a slice's last run apart from the others.
enum class Oddity : std::uint8_t { kNone, kOtherCodebook, kNoTopLevels, kNoDimensions };

struct Table {
  Table(std::uint64_t seed, Oddity oddity) : random(seed) {
    const auto codebook = std::make_shared<fragment::Codebook>();
    const std::size_t odd_slice = random.Below(3);
    for (std::size_t slice = 0; slice < 3; ++slice) {
      Slice::Runs runs = {MakeRun(slice, Oddity::kNone, codebook)};
      if (slice == odd_slice) runs.push_back(MakeRun(slice, oddity, codebook));
      slices.push_back(Slice::Open(runs).value());
    }
  }

  std::shared_ptr<const fragment::Run> MakeRun(std::size_t slice, Oddity oddity,
                                               std::shared_ptr<fragment::Codebook> codebook) {
    pb::TableSchema schema = random.schema;
    if (oddity == Oddity::kOtherCodebook) codebook = std::make_shared<fragment::Codebook>();
    if (oddity == Oddity::kNoDimensions) schema.mutable_dimensions()->DeleteSubrange(1, 5);
    for (pb::DimensionSchema& dimension : *schema.mutable_dimensions()) {
      if (oddity == Oddity::kNoTopLevels && dimension.levels_size() > 1)
        dimension.mutable_levels()->DeleteSubrange(0, 1);
    }
    const auto made = random.Make(1 + random.Below(2000), 40, static_cast<int>(slice) << 20);
    const fragment::Facts stored = fragment::Concatenate(schema, {&made, 1});
    std::ranges::move(testing::RowsOf(fragment::Concatenate(random.schema, {&stored, 1})),
                      std::back_inserter(rows));
    return fragment::Run::Open(Bytes::Own(BuildRun(schema, {}, stored)), codebook).value();
  }

  // By the first levels of two dimensions, in any order, with some of a rollup's other sets.
  pb::Cuboid Request() {
    std::vector<std::uint32_t> levels;
    for (const std::size_t index : {random.Below(3), 3 + random.Below(3)}) {
      for (const auto& level : random.schema.dimensions(static_cast<int>(index)).levels()) {
        if (random.Below(6) == 0) continue;
        levels.insert(levels.begin() + static_cast<int>(random.Below(levels.size() + 1)),
                      level.id());
      }
    }
    pb::Cuboid request;
    request.add_aggregates()->set_function(Aggregate::COUNT);
    if (random.schema.has_entity())
      request.add_aggregates()->set_function(Aggregate::COUNT_ENTITIES);
    for (const std::uint32_t level : levels)
      (*request.add_keys() = Node(pb::Expr::COLUMN, false)).set_value(level);
    for (int keys = 0; keys <= request.keys_size(); ++keys) {
      if (keys < request.keys_size() && random.Below(4) != 0) continue;
      pb::GroupingSet& set = *request.add_sets();
      for (int key = 0; key < keys; ++key) set.add_keys(key);
      for (int index = 0; index < request.aggregates_size(); ++index) set.add_aggregates(index);
    }
    return request;
  }

  // Returns the bytes that it read.
  std::uint64_t Check(const pb::Cuboid& request, const HasParts* has_parts) const {
    const Lowered lowered = Lower(request).value();
    Scanner scanner(PlanScan(lowered.cuboid).value(), 1 << 30);
    ScanStats stats;
    for (const auto& slice : slices)
      stats += scanner.Scan(*slice, std::atomic(false), has_parts).value();
    EXPECT_TRUE(testing::CanonicalOf(Finish(lowered, std::move(scanner).Finish()).value()) ==
                testing::NaiveAnswer(request, rows).value())
        << request.DebugString();
    return stats.bytes_read;
  }

  RandomTable random;
  testing::Slices slices;
  std::vector<testing::Row> rows;
};

TEST(PathKeys, GiveTheGroupsOfTheirLevelsFromFewerBytes) {
  const HasParts has_all = [](auto) { return true; };  // A scan that must ask reads no path.
  std::uint64_t by_paths = 0;
  std::uint64_t by_levels = 0;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const testing::CacheLimit limit(seed % 2 == 0 ? 0 : SIZE_MAX);
    Table table(seed, Oddity::kNone);
    for (int i = 0; i < 3; ++i) {
      const pb::Cuboid request = table.Request();
      by_paths += table.Check(request, nullptr);
      by_levels += table.Check(request, &has_all);
    }
  }
  EXPECT_LT(by_paths, by_levels * 9 / 10);
}

TEST(PathKeys, GiveWayWhenASliceLacksThem) {
  for (const Oddity oddity :
       {Oddity::kOtherCodebook, Oddity::kNoTopLevels, Oddity::kNoDimensions}) {
    for (std::uint64_t seed = 0; seed < 15; ++seed) {
      Table table(seed, oddity);
      for (int i = 0; i < 2; ++i) table.Check(table.Request(), nullptr);
    }
  }
}

TEST(PathKeys, GiveWayWhenALevelOutgrowsItsCodes) {
  constexpr ColumnId kTop{2};
  constexpr ColumnId kLeaf{3};
  constexpr std::int64_t kLeaves = 40'000;
  pb::TableSchema schema;
  pb::Cuboid request;
  request.add_aggregates()->set_function(Aggregate::COUNT);
  request.add_sets()->add_aggregates(0);
  for (auto& dimension = *schema.add_dimensions(); const ColumnId level : {kTop, kLeaf}) {
    dimension.add_levels()->set_id(std::to_underlying(level));
    request.mutable_sets(0)->add_keys(request.keys_size());
    (*request.add_keys() = Node(pb::Expr::COLUMN, false)).set_value(std::to_underlying(level));
  }
  const auto codebook = std::make_shared<fragment::Codebook>();
  const Lowered lowered = Lower(request).value();
  Scanner scanner(PlanScan(lowered.cuboid).value(), 1 << 30);
  std::vector<testing::Row> rows;
  for (const std::int64_t first : {0, 30'000, 0}) {
    fragment::Facts facts{.rows = kLeaves};
    auto& dimension =
        facts.dimensions.emplace_back(std::vector{kTop, kLeaf}, std::vector<Column>(2));
    for (std::int64_t leaf = first; leaf < first + kLeaves; ++leaf) {
      dimension.paths[0].push_back(leaf / 1000);
      dimension.paths[1].push_back(leaf);
      dimension.members.push_back(leaf - first);
    }
    std::ranges::move(testing::RowsOf(facts), std::back_inserter(rows));
    const auto run = fragment::Run::Open(Bytes::Own(BuildRun(schema, {}, facts)), codebook).value();
    ASSERT_TRUE(scanner.Scan(*Slice::Open({run}).value(), std::atomic(false)));
  }
  EXPECT_TRUE(testing::CanonicalOf(Finish(lowered, std::move(scanner).Finish()).value()) ==
              testing::NaiveAnswer(request, rows).value());
}

}  // namespace
}  // namespace shellcube::query
