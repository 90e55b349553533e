#include "cube/learned.h"

#include <gtest/gtest.h>

#include "cube/assembly.h"
#include "cube/learned_table.h"
#include "query/cuboid/building.h"

namespace shellcube::cube {
namespace {

using pb::Aggregate;
using pb::Expr;
using testing::LearnedTable;
using testing::RandomCuboids;

Expr ColumnExpr(std::uint32_t id) { return RandomCuboids::Node(Expr::COLUMN, false, {}, id); }

std::vector<std::uint32_t> LevelsOf(const pb::TableSchema& schema,
                                    std::initializer_list<int> dimensions) {
  std::vector<std::uint32_t> levels;
  for (const int dimension : dimensions) {
    for (const auto& level : schema.dimensions(dimension).levels()) levels.push_back(level.id());
  }
  return levels;
}

RandomCuboids RequestsOver(const LearnedTable& learned, std::span<const std::uint32_t> levels,
                           std::uint64_t seed) {
  RandomCuboids random(seed, learned.table.schema(), learned.rows);
  random.functions = {Aggregate::COUNT, Aggregate::SUM, Aggregate::SUM, Aggregate::SUM,
                      Aggregate::COUNT, Aggregate::MIN, Aggregate::MAX};
  random.leaves.clear();
  std::ranges::transform(levels, std::back_inserter(random.leaves), ColumnExpr);
  return random;
}

Result<testing::Canonical> Finished(const query::Lowered& lowered, Result<query::Partial> partial) {
  return testing::CanonicalOf(SC_TRY(query::Finish(lowered, SC_TRY(std::move(partial)))));
}

// Returns how many of them the cuboids answered.
int CheckRandomRequests(const LearnedTable& learned, std::uint64_t seed, bool may_lack) {
  const Router router(learned.table);
  int answered = 0;
  for (const pb::LearnedCuboid& cuboid : learned.table.layout().learned()) {
    RandomCuboids random = RequestsOver(learned, cuboid.levels(), seed);
    for (int i = 0; i < 15; ++i) {
      const pb::Cuboid request = random.Request();
      const query::Lowered lowered = query::Lower(request).value();
      const std::optional<CubeRoute> route = router.Route(lowered.cuboid);
      if (!route) continue;
      const auto actual = Finished(lowered, learned.Ask(*route, lowered.cuboid));
      if (may_lack && !actual && actual.error().Is(kLacking)) continue;
      const auto expected = testing::NaiveAnswer(request, learned.rows);
      EXPECT_EQ(actual.has_value(), expected.has_value()) << seed << request.DebugString();
      if (!actual || !expected) continue;
      EXPECT_TRUE(*actual == *expected) << seed << request.DebugString();
      ++answered;
    }
  }
  return answered;
}

TEST(LearnedCuboids, AnswerAsTheFactsDoAcrossBatchesAndRemovals) {
  int before = 0;
  int after = 0;
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    LearnedTable learned(seed);
    if (seed % 4 == 0) learned.reserved_bytes = 1;
    learned.Learn(LevelsOf(learned.table.schema(), {0, 1}));
    learned.Load(500);
    learned.Load(200);
    learned.Learn(LevelsOf(learned.table.schema(), {4, 2}));
    learned.Load(300);
    if (seed % 2 == 0) learned.Compact();
    before += CheckRandomRequests(learned, seed, false);
    learned.Remove(0, 7);
    learned.Remove(1, 1);
    if (seed % 3 == 0) learned.Load(100);
    after += CheckRandomRequests(learned, seed + 100, true);
  }
  EXPECT_GT(before, 200);
  EXPECT_GT(after, 100);
}

TEST(LearnedCuboids, KeepNoTraceOfRemovedFacts) {
  LearnedTable learned(1);
  learned.Learn(LevelsOf(learned.table.schema(), {0, 1, 2}));
  learned.Load(300);
  learned.Load(300);
  learned.Remove(1, 1);
  LearnedTable never(1);
  never.Learn(LevelsOf(never.table.schema(), {0, 1, 2}));
  never.Load(300);

  const auto file = CubeFile::Open(learned.files.at(0)).value();
  const pb::StoredGroup& stored = file->directory().groups(0);
  EXPECT_EQ(stored.cuboids(0).cells(),
            CubeFile::Open(never.files.at(0)).value()->directory().groups(0).cuboids(0).cells());
  for (const pb::CubeState& state : stored.states()) {
    EXPECT_FALSE(IsExtreme(static_cast<query::StateKind>(state.kind())));
  }
}

TEST(LearnedCuboids, OneThatMissedABatchIsNeverReadAndThenLeftOut) {
  LearnedTable learned(2);
  learned.Learn(LevelsOf(learned.table.schema(), {0}));
  learned.Load(100);
  learned.Load(100);
  learned.files.pop_back();
  pb::Cuboid request;
  request.add_aggregates()->set_function(Aggregate::COUNT);
  request.add_sets()->add_aggregates(0);
  const CubeRoute route = Router(learned.table).Route(request).value();
  EXPECT_EQ(learned.Ask(route, request).error_or(Error()).sqlstate, kLacking);
  learned.Compact();
  EXPECT_FALSE(CubeFile::Open(learned.files.at(0)).value()->Has(route.group));
}

TEST(Assembler, CellsAndAFewFactsAnswerAsAllTheFactsDo) {
  int added = 0;
  int subtracted = 0;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    LearnedTable learned(seed);
    const pb::TableSchema& schema = learned.table.schema();
    const std::vector<std::uint32_t> tested = LevelsOf(schema, {0});
    const std::vector<std::uint32_t> others = LevelsOf(schema, {1});
    std::vector<std::uint32_t> coarse = others;
    coarse.insert(coarse.end(), tested.begin(), tested.end() - 1);
    learned.Learn(tested);
    learned.Learn(coarse);
    learned.Load(600);
    const testing::Slices slices = learned.AllSlices();
    const Router router(learned.table);
    Assembler assembler(router);
    const auto ask = std::bind_front(&LearnedTable::Ask, &learned);

    RandomCuboids random = RequestsOver(learned, others, seed);
    for (int i = 0; i < 40; ++i) {
      const auto any_label = [&] {
        return learned.rows[random.Below(learned.rows.size())]
            .at(ColumnId{tested.back()})
            .value_or(0);
      };
      const auto [low, high] = std::minmax({any_label(), any_label(), any_label(), any_label()});
      Expr test = query::IsWithin(ColumnExpr(tested.back()), low, high);
      test.mutable_set()->set_has_null(i % 3 == 0);
      pb::Cuboid request = random.Request();
      query::AddFilter(request, test);
      const query::Lowered lowered = query::Lower(request).value();
      const std::optional<Assembly> assembly = assembler.Plan(lowered.cuboid, ask);
      if (!assembly) continue;
      std::optional<query::Partial> whole = Combine(
          lowered.cuboid, *assembly, ReadCells(assembly->plan, assembly->of_cells, ask).value(),
          assembly->of_facts ? testing::ScanSlices(*assembly->of_facts, slices).value()
                             : query::Partial());
      if (!whole) continue;
      const auto actual = Finished(lowered, *std::move(whole));
      const auto expected = testing::NaiveAnswer(request, learned.rows);
      ASSERT_EQ(actual.has_value(), expected.has_value()) << seed << request.DebugString();
      ASSERT_TRUE(!actual || *actual == *expected) << seed << request.DebugString();
      ++(assembly->subtracts ? subtracted : added);
    }
  }
  EXPECT_GT(added, 30);
  EXPECT_GT(subtracted, 30);
}

}  // namespace
}  // namespace shellcube::cube
