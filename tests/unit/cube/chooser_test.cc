#include "cube/chooser.h"

#include <gmock/gmock.h>

#include <random>

#include "cube/cuboid_cost.h"
#include "cube/learned.h"
#include "cube/likely_forms.h"
#include "cube/route.h"
#include "cube/shape_log.h"

namespace shellcube::cube {
namespace {

using ::testing::IsEmpty;

constexpr std::uint32_t kDimensions = 40;
constexpr std::uint32_t kMeasure = 2 + kDimensions;
constexpr std::uint32_t kSum = CodeOf({.column = kMeasure, .kind = query::StateKind::kSum});
constexpr std::uint64_t kBytesOfAFact = 20;

// Dimension i has the one level 2 + i, with 12 members.
class ChooserTest : public ::testing::Test {
 protected:
  ChooserTest() {
    std::mt19937_64 random(1);
    fragment::Facts facts{.rows = 2000};
    for (std::uint32_t id = 2; id < kMeasure; ++id) {
      table_.mutable_schema()->add_dimensions()->add_levels()->set_id(id);
      auto& dimension =
          facts.dimensions.emplace_back(std::vector{ColumnId{id}}, std::vector<Column>(1));
      for (std::int64_t label = 0; label < 12; ++label) dimension.paths[0].push_back(label);
      while (dimension.members.size() < facts.rows) dimension.members.push_back(random() % 12);
    }
    table_.mutable_schema()->add_measures()->set_id(kMeasure);
    Column& values = facts.measures.emplace_back(ColumnId{kMeasure}).column;
    while (values.size() < facts.rows) values.push_back(random() % 1000);
    sample_ = fragment::Concatenate(table_.schema(), {&facts, 1});
    SetFacts(1'000'000);
  }

  void SetFacts(std::uint64_t facts) {
    table_.clear_shards();
    pb::Shard& slice = *table_.add_shards();
    slice.mutable_key()->set_kind(pb::SHARD_KIND_SLICE);
    slice.add_files()->set_rows(facts);
    slice.mutable_files(0)->set_bytes(kBytesOfAFact * facts);
  }

  // Requests for three or four of the 20 dimensions from `first` on, the earlier ones more often.
  static std::vector<pb::Form> Workload(std::uint64_t seed, std::uint32_t first, int count) {
    std::mt19937_64 random(seed);
    std::vector<pb::Form> forms(count);
    for (pb::Form& form : forms) {
      std::set<std::uint32_t> levels;
      for (const std::size_t wanted = 3 + (random() % 2); levels.size() < wanted;) {
        levels.insert(2 + first + (random() % (1 + (random() % 20))));
      }
      form.mutable_levels()->Assign(levels.begin(), levels.end());
      form.add_states(kSum);
    }
    return forms;
  }

  // Makes the choice part of the table, with its estimates as the real sizes.
  Choice Learn(const std::vector<pb::Form>& forms, bool must_pay = false) {
    ShapeLog log;
    for (const pb::Form& form : forms) log.Add(&form, 1.0);
    const Choice choice =
        ChooseCuboids(table_, log.ToMessage(), sample_, {.nodes = 5, .must_pay = must_pay});
    auto& learned = *table_.mutable_layout()->mutable_learned();
    learned.erase(std::ranges::remove_if(learned,
                                         [&](const pb::LearnedCuboid& cuboid) {
                                           return std::ranges::contains(choice.dropped,
                                                                        cuboid.id());
                                         })
                      .begin(),
                  learned.end());
    AddCuboids(choice.added, 1, *table_.mutable_layout());
    SetFacts(table_.shards(0).files(0).rows());
    pb::Shard& fragment = *table_.add_shards();
    fragment.mutable_key()->set_kind(pb::SHARD_KIND_CUBE);
    fragment.mutable_key()->set_id(kFirstLearnedFragment);
    pb::File& file = *fragment.add_files();
    for (const pb::LearnedCuboid& cuboid : learned) {
      file.set_rows(file.rows() + cuboid.cells());
      file.set_bytes(file.bytes() + cuboid.bytes());
    }
    return choice;
  }

  [[nodiscard]] double ShareRouted(const std::vector<pb::Form>& forms) const {
    const Router router(table_);
    return static_cast<double>(std::ranges::count_if(
               forms, [&](const pb::Form& form) { return router.Route(form).has_value(); })) /
           static_cast<double>(forms.size());
  }

  pb::Table table_;
  fragment::Facts sample_;
};

TEST_F(ChooserTest, TakesNoCuboidWhoseMergeWouldOutlastManyNodesScans) {
  constexpr double kFacts = 1.5e9;
  const Sample sample(sample_, static_cast<std::uint64_t>(kFacts));
  const CellModel model(sample);
  const auto is_feasible = [&](std::size_t dimensions, std::size_t nodes) {
    Combination levels;
    while (levels.size() < dimensions) levels.push_back({.dimension = levels.size(), .depth = 1});
    return CuboidCost(model, levels, kFacts, nodes).IsFeasible();
  };
  EXPECT_TRUE(is_feasible(6, 5));  // Three million cells.
  EXPECT_FALSE(is_feasible(6, 400));
  EXPECT_TRUE(is_feasible(5, 400));
}

TEST_F(ChooserTest, KeepsWithinABudgetThatGrowsWithTheTable) {
  double before = 0;
  for (const std::uint64_t facts : {1'000'000, 30'000'000}) {
    table_.clear_layout();
    SetFacts(facts);
    Learn(Workload(1, 0, 5000));
    EXPECT_LT(table_.shards(1).files(0).bytes(), kBytesOfAFact * facts / 4);
    const double share = ShareRouted(Workload(2, 0, 1000));
    EXPECT_GT(share, before + 0.2) << facts;
    before = share;
  }
}

TEST_F(ChooserTest, ChangesLittleForMoreOfTheSameWorkloadAndFollowsAnother) {
  const std::size_t built = Learn(Workload(1, 0, 25'000)).added.size();
  const Choice same = Learn(Workload(2, 0, 25'000));
  EXPECT_LT(same.added.size(), built / 5);
  EXPECT_LT(same.saved_after, same.saved_before + 0.02);

  const double share = ShareRouted(Workload(3, 0, 1000));
  EXPECT_GT(Learn(Workload(4, 20, 25'000)).dropped.size(), built * 3 / 4);
  EXPECT_NEAR(ShareRouted(Workload(5, 20, 1000)), share, 0.1);
}

TEST_F(ChooserTest, AnEmptyLogDropsNothingAndOneRequestDoesNotPay) {
  EXPECT_THAT(Learn(Workload(1, 0, 1), true).added, IsEmpty());
  ASSERT_FALSE(Learn(Workload(1, 0, 500)).added.empty());
  const Choice choice = Learn({});
  EXPECT_THAT(choice.added, IsEmpty());
  EXPECT_THAT(choice.dropped, IsEmpty());
}

TEST_F(ChooserTest, InTheBackgroundALongerLogEarnsMoreUntilItHasAllThatACommandWould) {
  const auto first_choice = [&](int requests, bool must_pay) {
    table_.clear_layout();
    return Learn(Workload(1, 0, requests), must_pay).added.size();
  };
  const std::size_t few = first_choice(300, true);
  EXPECT_GT(few, 0);
  // While there is room, a short log drops nothing, even if it uses none of them.
  EXPECT_THAT(Learn(Workload(1, 20, 10), true).dropped, IsEmpty());
  EXPECT_LT(few, first_choice(300, false) / 2);
  EXPECT_EQ(first_choice(6000, true), first_choice(6000, false));
  // The budget is full, so what a short log adds may take another's place.
  const Choice of_short_log = Learn(Workload(1, 0, 10), true);
  EXPECT_LE(of_short_log.dropped.size(), of_short_log.added.size());
  EXPECT_LE(of_short_log.added.size(), 1);
}

TEST_F(ChooserTest, ATableOfManyBatchesCanAffordMoreUpkeep) {
  const auto budget_after = [&](std::uint64_t rows, int batches) {
    for (int i = 0; i < batches; ++i) table_.add_batch_log()->set_rows(rows);
    return BudgetOf(table_, 1).build_ns;
  };
  const double first = budget_after(1'000'000, 1);
  EXPECT_NEAR(budget_after(100'000, 7), first, first / 20);
  EXPECT_NEAR(budget_after(1000, 7), 2 * first, 1);
  EXPECT_NEAR(budget_after(1, 7), 2 * first, 1);
}

TEST_F(ChooserTest, PassesOverWhatIsTooLargeForANodeOrWasGivenUp) {
  const auto has_first_two = [](const NewCuboid& one) {
    return std::ranges::count_if(one.cuboid.levels(), [](auto level) { return level < 4; }) == 2;
  };
  ASSERT_TRUE(std::ranges::any_of(Learn(Workload(1, 0, 500)).added, has_first_two));
  table_.clear_layout();
  NoteOversized(std::array{3U, 2U}, *table_.mutable_layout());
  const Choice choice = Learn(Workload(1, 0, 500));
  EXPECT_FALSE(choice.added.empty());
  EXPECT_TRUE(std::ranges::none_of(choice.added, has_first_two));

  table_.clear_layout();
  SetFacts(100'000'000);
  pb::Form wide;
  for (std::uint32_t level = 2; level < 8; ++level) wide.add_levels(level);
  ShapeLog log;
  for (int i = 0; i < 10; ++i) log.Add(&wide, 1.0);
  EXPECT_EQ(ChooseCuboids(table_, log.ToMessage(), sample_, {}).added.size(), 1);
  EXPECT_THAT(
      ChooseCuboids(table_, log.ToMessage(), sample_, {.memory = BuildMemory(64 << 20)}).added,
      IsEmpty());
}

TEST_F(ChooserTest, ForeseesCombinationsOfATilesFiltersButNoneAcrossTiles) {
  ShapeLog log;
  for (const std::uint32_t key : {2, 20}) {
    for (std::uint32_t filtered = key + 1; filtered <= key + 5; ++filtered) {
      pb::Form form;
      form.add_grouped(key);
      form.add_levels(key);
      form.add_levels(filtered);
      log.Add(&form, 3.0);
    }
  }
  int combinations = 0;
  for (const pb::Shapes all = WithLikelyForms(table_.schema(), log.ToMessage());
       const pb::Shape& shape : all.shapes()) {
    const auto& levels = shape.form().levels();
    if (levels.size() <= 2) continue;
    ++combinations;
    EXPECT_EQ(levels[0], shape.form().grouped(0));
    EXPECT_LE(*levels.rbegin(), levels[0] + 5);
    EXPECT_NEAR(shape.scan_ns() / shape.scans(), 3, 1e-9);
  }
  EXPECT_GT(combinations, 6);
}

TEST_F(ChooserTest, ANightsCountOfPeopleStopsGrowingWithTheTable) {
  const auto ns_of_a_thread = [&](double facts, std::size_t threads) {
    SetFacts(static_cast<std::uint64_t>(facts));
    return BudgetOf(table_, threads).people_ns * facts / static_cast<double>(threads);
  };
  EXPECT_NEAR(ns_of_a_thread(56e9, 6400) / ns_of_a_thread(1.5e9, 400), 1, 0.01);
}

TEST(ShapeLog, MergesWithOthersAndHalvesWithAge) {
  pb::Form form;
  form.add_levels(3);
  ShapeLog one;
  one.Add(&form, 2.0);
  one.Add(&form, std::nullopt);
  one.AddHit(kFirstLearnedId);
  ShapeLog both;
  both.Add(one.ToMessage());
  both.Add(one.ToMessage());
  EXPECT_EQ(both.hits(kFirstLearnedId), 2);

  pb::Layout layout;
  layout.set_last_cuboid_id(kFirstLearnedId);
  const std::chrono::sys_days start{std::chrono::days(20'000)};
  for (const int day : {0, 1, 40, 41}) both.Age(start + std::chrono::days(day), layout);
  const pb::Shape shape = both.ToMessage().shapes(1);
  EXPECT_EQ(shape.requests(), 2);
  EXPECT_EQ(shape.scans(), 1);
  EXPECT_EQ(shape.scan_ns(), 2);
  EXPECT_EQ(both.hits(kFirstLearnedId), 0) << "the layout has dropped it";
}

}  // namespace
}  // namespace shellcube::cube
