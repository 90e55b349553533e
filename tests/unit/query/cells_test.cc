// Answers from cells of entities against a row-by-row evaluation, as slices go through versions.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <list>
#include <thread>

#include "base/cache_limit.h"
#include "fragment/every_target.h"
#include "fragment/random_facts.h"
#include "query/cells/store.h"
#include "query/cuboid/building.h"
#include "query/random_cuboid.h"
#include "query/removed_rows.h"
#include "query/scanned.h"
#include "query/slow_disk.h"

namespace shellcube::query {
namespace {

using cells::Store;
using pb::Aggregate;
using pb::Expr;
using testing::RandomCuboids;
using testing::RandomTable;
using RunPtr = std::shared_ptr<const fragment::Run>;

// One slice, through batches and withdrawals.
class History {
 public:
  History(RandomTable& table, std::size_t entities, std::int64_t first_entity)
      : table_(table), entities_(entities), first_entity_(first_entity) {}

  // With `strays`, that many facts go to another entity, whose constant dimensions then aren't.
  // `lacks` is a level that the schema didn't have yet.
  void AddBatch(std::size_t rows, std::size_t strays = 0, std::optional<ColumnId> lacks = {}) {
    entities_ += table_.Below(2) * table_.Below(100);
    fragment::Facts facts = table_.Make(rows, entities_, first_entity_);
    for (; strays > 0; --strays) {
      facts.entities[table_.Below(rows)] = static_cast<std::int64_t>(Mix(first_entity_));
    }
    pb::TableSchema schema = table_.schema;
    for (pb::DimensionSchema& dimension : *schema.mutable_dimensions()) {
      auto& levels = *dimension.mutable_levels();
      const auto level =
          std::ranges::find_if(levels, [&](auto& one) { return ColumnId{one.id()} == lacks; });
      if (level != levels.end()) levels.erase(level);
    }
    auto& dimensions = *schema.mutable_dimensions();
    const auto bare = std::ranges::find(dimensions, 0, &pb::DimensionSchema::levels_size);
    const bool lacks_dimension = bare != dimensions.end();
    if (lacks_dimension) dimensions.erase(bare);
    facts = fragment::Concatenate(schema, {&facts, 1});
    const std::string run = BuildRun(schema, lacks_dimension ? pb::Layout() : table_.layout, facts,
                                     [this](auto ids) { return numbering_.Add(ids); });
    runs_.push_back(fragment::Run::Open(Bytes::Own(run)).value());
    rows_.push_back(testing::RowsOf(fragment::Concatenate(table_.schema, {&facts, 1})));
    removed_.emplace_back();
  }

  // Or only some of its rows, by marks.
  void DropBatch() {
    if (runs_.size() < 2) return;
    const auto batch = static_cast<std::ptrdiff_t>(table_.Below(runs_.size()));
    if (batch != 0 || runs_.size() % 2 == 0) {
      std::vector<testing::Row> left;
      const RemovedRows removed = testing::RemoveSome(table_, *runs_[batch], left);
      if (!left.empty()) {
        removed_[batch] = removed;
        rows_[batch] = std::move(left);
        return;
      }
    }
    removed_.erase(removed_.begin() + batch);
    runs_.erase(runs_.begin() + batch);
    rows_.erase(rows_.begin() + batch);
  }

  [[nodiscard]] std::shared_ptr<const Slice> Open() const {
    return Slice::Open(runs_, SliceId{1}, store_, removed_).value();
  }
  [[nodiscard]] auto rows() const { return rows_ | std::views::join; }

 private:
  RandomTable& table_;
  std::size_t entities_;
  std::int64_t first_entity_;
  std::shared_ptr<Store> store_ = std::make_shared<Store>();
  std::vector<RunPtr> runs_;
  std::vector<RemovedRows> removed_;
  fragment::Numbering numbering_;
  std::vector<std::vector<testing::Row>> rows_;
};

struct Version {
  testing::Slices slices;
  std::vector<testing::Row> rows;
};

Version VersionOf(std::span<const History> histories) {
  Version version;
  for (const History& history : histories) {
    version.slices.push_back(history.Open());
    std::ranges::copy(history.rows(), std::back_inserter(version.rows));
  }
  return version;
}

// Counts of entities by levels, with conditions on levels, and sometimes for a cohort.
class Asker {
 public:
  Asker(std::uint64_t seed, const pb::TableSchema& schema, const std::vector<testing::Row>& rows)
      : random_(seed, schema, rows), schema_(schema), rows_(rows) {}

  pb::Cuboid Request() {
    pb::Cuboid request;
    request.set_use_cells(true);
    for (std::size_t tests = random_.Below(3); tests > 0; --tests) AddFilter(request, Test());
    for (std::size_t keys = random_.Below(4); keys > 0; --keys) {
      *request.add_keys() = random_.Below(5) == 0 ? random_.Lookup(Level()) : Level();
    }
    if (random_.Below(3) == 0) AddCohort(request);
    request.add_aggregates()->set_function(Aggregate::COUNT_ENTITIES);
    if (random_.Below(3) == 0) request.add_aggregates()->set_function(Aggregate::COUNT);
    if (random_.Below(4) == 0) *request.add_aggregates() = random_.AnyAggregate();
    for (std::size_t i = 0, sets = 1 + (random_.Below(4) / 2); i < sets; ++i) {
      pb::GroupingSet& set = *request.add_sets();
      for (int key = request.keys_size(); key-- > 0;) {
        if (i == 0 || random_.Below(2) == 0) set.add_keys(key);
      }
      for (int index = 0; index < request.aggregates_size(); ++index) set.add_aggregates(index);
    }
    return request;
  }

 private:
  Expr Level() {
    const auto& levels = schema_.dimensions(static_cast<int>(random_.Below(4))).levels();
    const auto depth = static_cast<int>(random_.Below(1 + random_.Below(levels.size())));
    return RandomCuboids::Node(Expr::COLUMN, false, {}, levels[depth].id());
  }

  Expr Test() {
    const Expr level = Level();
    const auto any_label = [&] {
      return rows_[random_.Below(rows_.size())]
          .at(static_cast<ColumnId>(level.value()))
          .value_or(0);
    };
    const auto [low, high] = std::minmax({any_label(), any_label()});
    const Expr test =
        random_.Below(2) == 0 ? IsWithin(level, low, high) : random_.WithSet(Expr::IN_SET, level);
    return random_.Below(4) == 0 ? Node(Expr::NOT, false, {&test}) : test;
  }

  void AddCohort(pb::Cuboid& request) {
    Aggregate aggregate;
    for (std::size_t tests = random_.Below(3); tests > 0; --tests) AddFilter(aggregate, Test());
    const Expr level = Level();
    for (std::size_t more = 1 + random_.Below(2); more > 0; --more) {
      const Expr value =
          RandomCuboids::Node(Expr::ENTITY_AGGREGATE, false, {}, request.entity_aggregates_size());
      Aggregate& own = *request.add_entity_aggregates() = aggregate;
      own.set_function(
          std::array{Aggregate::COUNT, Aggregate::MIN, Aggregate::MAX}[random_.Below(3)]);
      if (own.function() != Aggregate::COUNT) *own.add_args() = level;
      if (random_.Below(3) == 0) {
        *request.add_keys() = value;
      } else {
        AddFilter(request, IsAtLeast(value, static_cast<std::int64_t>(random_.Below(4))));
      }
    }
  }

  RandomCuboids random_;
  const pb::TableSchema& schema_;
  const std::vector<testing::Row>& rows_;
};

// One scanner takes all the slices.
Result<testing::Canonical> AnswerOf(const pb::Cuboid& request, const testing::Slices& slices,
                                    ScanStats& stats) {
  const Lowered lowered = SC_TRY(Lower(request));
  Scanner scanner(SC_TRY(PlanScan(lowered.cuboid)), std::size_t{1} << 30);
  for (const auto& slice : slices) stats += SC_TRY(testing::ScanAfterWaits(scanner, *slice));
  Partial partial = SC_TRY(DecodePartial(lowered.cuboid, Encode(std::move(scanner).Finish())));
  return testing::CanonicalOf(SC_TRY(Finish(lowered, std::move(partial))));
}

// Enough for the cells of a slice of 20,000 facts to be made.
void Teach(pb::Cuboid request, const testing::Slices& slices, int times = 50) {
  request.mutable_aggregates()->DeleteSubrange(1, request.aggregates_size() - 1);
  for (pb::GroupingSet& set : *request.mutable_sets()) set.mutable_aggregates()->Truncate(1);
  const auto plan = PlanScan(Lower(request).value().cuboid).value();
  for (int i = 0; i < times; ++i) {
    Scanner scanner(plan, std::size_t{1} << 30);
    for (const auto& slice : slices) ASSERT_TRUE(scanner.Scan(*slice, std::atomic(false)));
  }
}

RandomTable TableWithEntity(std::uint64_t seed) {
  for (seed *= 10;; ++seed) {
    if (RandomTable table(seed); table.schema.has_entity()) return table;
  }
}

using CellsTest = testing::EveryTarget;
SC_RUN_ON_EVERY_TARGET(CellsTest);

TEST_P(CellsTest, AgreeWithTheFactsInEveryVersion) {
  const testing::CacheLimit room;
  std::size_t by_cells_alone = 0;
  std::size_t with_a_scan = 0;
  for (std::uint64_t count = 0; count < 12; ++count) {
    const std::uint64_t seed = count + (100ULL * GTEST_FLAG_GET(random_seed));
    RandomTable table = TableWithEntity(seed);
    std::vector<History> histories;
    for (std::int64_t slice = 0; slice < 2; ++slice) {
      const std::size_t rows = 1 + table.Below(slice == 0 && count % 4 == 0 ? 20000 : 1500);
      const auto& levels = table.schema.dimensions(static_cast<int>(table.Below(4))).levels();
      const ColumnId added{levels[static_cast<int>(table.Below(levels.size()))].id()};
      histories.emplace_back(table, 1 + table.Below(1 + (rows >> table.Below(6))), slice << 20)
          .AddBatch(rows, 0, table.Below(3) == 0 ? std::optional(added) : std::nullopt);
    }
    const Version first = VersionOf(histories);
    Asker asker(seed, table.schema, first.rows);
    std::vector<pb::Cuboid> requests(12);
    for (pb::Cuboid& request : requests) request = asker.Request();

    Version before = first;
    for (int step = 0; step < 4; ++step) {
      for (History& history : histories) {
        if (step == 3) history.DropBatch();
        if (step != 0) history.AddBatch(1 + table.Below(200), step == 2 ? table.Below(3) : 0);
      }
      Version now = VersionOf(histories);
      for (const auto& [index, request] : std::views::enumerate(requests)) {
        if (step % 2 == 0) Teach(request, now.slices);
        // A transaction may still be reading the version before.
        const Version& version = index % 4 == step ? before : now;
        ScanStats stats;
        const auto answer = AnswerOf(request, version.slices, stats);
        const auto expected = testing::NaiveAnswer(request, version.rows);
        ASSERT_EQ(answer.has_value(), expected.has_value()) << "seed " << seed;
        ASSERT_TRUE(!answer || *answer == *expected)
            << "seed " << seed << ", step " << step << ": " << request.DebugString();
        if (stats.cells_read != 0) ++(stats.rows_scanned == 0 ? by_cells_alone : with_a_scan);
      }
      before = std::move(now);
    }
  }
  EXPECT_GT(by_cells_alone, 50);
  EXPECT_GT(with_a_scan, 20);
}

// 100,000 visits of 2,000 entities, by site, sex, and day within year.
class Visits : public ::testing::Test {
 protected:
  static constexpr ColumnId kSite{2};
  static constexpr ColumnId kSex{3};
  static constexpr ColumnId kYear{4};
  static constexpr ColumnId kDay{5};
  static constexpr std::int64_t kEntities = 2000;

  Visits() {
    schema_.mutable_entity()->set_type(pb::TYPE_BIGINT);
    for (const auto& levels : {std::vector{kSite}, {kSex}, {kYear, kDay}}) {
      pb::DimensionSchema& dimension = *schema_.add_dimensions();
      for (const ColumnId id : levels) dimension.add_levels()->set_id(std::to_underlying(id));
    }
    schema_.add_measures()->set_id(6);
    AddBatch(100000, [](std::int64_t entity) { return entity % 2; });
  }

  void AddBatch(std::size_t rows, const std::function<std::int64_t(std::int64_t)>& sex_of) {
    fragment::Facts facts{.rows = rows};
    for (const auto& [levels, members] :
         {std::pair(std::vector{kSite}, 6), {{kSex}, 2}, {{kYear, kDay}, 1000}}) {
      auto& dimension = facts.dimensions.emplace_back(levels, std::vector<Column>(levels.size()));
      for (std::int64_t member = 0; member < members; ++member) {
        if (levels.size() == 2) dimension.paths[0].push_back(member / 200);
        dimension.paths.back().push_back(member);
      }
    }
    Column& cost = facts.measures.emplace_back(ColumnId{6}, false, Column()).column;
    for (std::size_t row = 0; row < rows; ++row) {
      const auto entity = static_cast<std::int64_t>(row % kEntities);
      facts.entities.push_back(entity);
      facts.dimensions[0].members.push_back(random_() % (1 + (entity % 6)));
      facts.dimensions[1].members.push_back(sex_of(entity));
      facts.dimensions[2].members.push_back(random_() % (1 + (entity / 2)));
      cost.push_back(static_cast<std::int64_t>(random_() % 100));
    }
    const auto run = BuildRun(schema_, {}, fragment::Concatenate(schema_, {&facts, 1}));
    runs_.push_back(fragment::Run::Open(files_.emplace_back(run).bytes()).value());
    slices_ = {Slice::Open(runs_, SliceId{1}, store_).value()};
  }

  static Expr Leaf(ColumnId id) {
    return RandomCuboids::Node(Expr::COLUMN, false, {}, std::to_underlying(id));
  }

  static pb::Cuboid EntitiesBy(std::initializer_list<ColumnId> keys) {
    pb::Cuboid request;
    request.set_use_cells(true);
    request.add_aggregates()->set_function(Aggregate::COUNT_ENTITIES);
    request.add_sets()->add_aggregates(0);
    for (const ColumnId key : keys) {
      request.mutable_sets(0)->add_keys(request.keys_size());
      *request.add_keys() = Leaf(key);
    }
    return request;
  }

  // Checks the answer against a scan's.
  ScanStats Ask(pb::Cuboid request) {
    ScanStats stats;
    const auto answer = AnswerOf(request, slices_, stats).value();
    request.set_use_cells(false);
    ScanStats without;
    EXPECT_EQ(answer, AnswerOf(request, slices_, without).value());
    EXPECT_EQ(without.cells_read, 0);
    return stats;
  }

  static std::size_t SetBytes() { return cache::HeldBytes(cache::Kind::kParticipantSets); }

  testing::CacheLimit room_;
  pb::TableSchema schema_;
  std::mt19937_64 random_{1};
  std::list<testing::EvictedFile> files_;
  std::shared_ptr<Store> store_ = std::make_shared<Store>();
  std::vector<RunPtr> runs_;
  testing::Slices slices_;
};

TEST_F(Visits, CellsAreMadeOnlyForWhatIsAskedAgain) {
  const pb::Cuboid request = EntitiesBy({kSite});
  EXPECT_EQ(Ask(request).cells_read, 0);
  EXPECT_EQ(SetBytes(), 0);
  Teach(request, slices_);
  const ScanStats stats = Ask(request);
  EXPECT_EQ(stats.cells_read, 6);
  EXPECT_EQ(stats.rows_scanned, 0);
}

TEST_F(Visits, CellsAreMadeOnlyFromWhatHasBeenAskedFor) {
  const auto plan = PlanScan(Lower(EntitiesBy({kSite})).value().cuboid).value();
  const HasParts read_in = files_.back().Reader();
  for (int i = 0; i < 50; ++i) {
    cache::Evict(SIZE_MAX);
    files_.back().Evict();
    const auto stats = Scanner(plan, 1 << 30).Scan(*slices_[0], std::atomic(false), &read_in);
    ASSERT_TRUE(stats) << stats.error().Text();
    if (stats->cells_read != 0) return;
  }
  FAIL() << "no cells were made";
}

TEST_F(Visits, ARangeOfDaysIsFoundWithinCells) {
  for (const auto& [low, high] : {std::pair(150, 730), {0, 399}, {410, 410}, {2000, 3000}}) {
    pb::Cuboid request = EntitiesBy({kSite});
    AddFilter(request, IsWithin(Leaf(kDay), low, high));
    request.add_aggregates()->set_function(Aggregate::COUNT);
    request.mutable_sets(0)->add_aggregates(1);
    Teach(request, slices_);
    EXPECT_EQ(Ask(request).rows_scanned, 0);
  }
}

TEST_F(Visits, OtherAggregatesAreStillScanned) {
  pb::Cuboid request = EntitiesBy({kSite, kSex});
  Aggregate& sum = *request.add_aggregates();
  sum.set_function(Aggregate::SUM);
  *sum.add_args() = Leaf(ColumnId{6});
  request.mutable_sets(0)->add_aggregates(1);
  Teach(request, slices_);
  const ScanStats stats = Ask(request);
  EXPECT_EQ(stats.cells_read, 6);
  EXPECT_EQ(stats.rows_scanned, 100000);
}

TEST_F(Visits, AConstantDimensionIsIntersectedUntilABatchChangesIt) {
  const pb::Cuboid request = EntitiesBy({kSite, kSex});
  Teach(request, slices_);
  EXPECT_EQ(Ask(request).cells_read, 6);
  AddBatch(3000, [](std::int64_t entity) { return entity % 2; });
  EXPECT_EQ(Ask(request).cells_read, 6);

  AddBatch(3000, [](std::int64_t entity) { return entity == 7 ? 0 : entity % 2; });
  EXPECT_EQ(Ask(request).cells_read, 0);
  Teach(request, slices_);
  EXPECT_EQ(Ask(request).cells_read, 11);
}

TEST_F(Visits, ABatchIsAddedWithoutReadingHistory) {
  const cells::Shape shape{.axes = {{kSite}, {kYear}}};
  cells::Cells earlier = std::move(const_cast<cells::Cells&>(  // NOLINT(*-const-cast)
      *cells::MakeCells(shape, *slices_[0], nullptr).value()));
  earlier.cells[0].facts += 1000000;  // Only the earlier cells know of these.
  AddBatch(500, [](std::int64_t) { return 0; });
  ASSERT_EQ(earlier.FitTo(*slices_[0]), cells::Cells::Fit::kEarlier);
  const auto later = cells::MakeCells(shape, *slices_[0], &earlier).value();
  EXPECT_EQ(std::ranges::fold_left(later->cells | std::views::transform(&cells::Cells::Cell::facts),
                                   0U, std::plus()),
            1100500);
}

TEST_F(Visits, CellsOfRunsThatAreGoneAreFreedAndMadeAgainWhenNeeded) {
  const pb::Cuboid request = EntitiesBy({kSite});
  Teach(request, slices_);
  runs_.clear();
  AddBatch(50000, [](std::int64_t) { return 0; });
  Store::Review();
  EXPECT_EQ(SetBytes(), 0);
  EXPECT_EQ(Ask(request).cells_read, 6);
}

TEST_F(Visits, CellsMakeWayOnlyForMuchBetterOnes) {
  const pb::Cuboid by_site = EntitiesBy({kSite});
  const pb::Cuboid by_year = EntitiesBy({kYear});
  Teach(by_site, slices_);
  const std::size_t limit = SetBytes() * 3 / 2;
  cache::SetLimit(limit);
  Teach(by_year, slices_);
  EXPECT_EQ(Ask(by_year).cells_read, 0);
  EXPECT_EQ(Ask(by_site).cells_read, 6);
  Teach(by_year, slices_, 200);
  EXPECT_EQ(Ask(by_year).cells_read, 5);
  EXPECT_EQ(Ask(by_site).cells_read, 0);
  EXPECT_LE(SetBytes(), limit);

  cache::Age(42);
  EXPECT_EQ(SetBytes(), 0);
  cache::SetLimit(0);
  Teach(by_year, slices_);
  EXPECT_EQ(Ask(by_year).cells_read, 0);
}

TEST_F(Visits, ThreadsShareCellsWhileTheyAreMadeAndDropped) {
  const testing::Slices before = slices_;
  AddBatch(3000, [](std::int64_t entity) { return entity % 2; });
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 4; ++thread) {
    threads.emplace_back([&, thread] {
      const testing::Slices& slices = thread == 0 ? before : slices_;
      pb::Cuboid request = EntitiesBy({thread % 2 == 0 ? kSite : kYear, kSex});
      request.set_use_cells(false);
      ScanStats stats;
      const auto expected = AnswerOf(request, slices, stats).value();
      request.set_use_cells(true);
      for (std::size_t i = 1; i <= 300; ++i) {
        EXPECT_EQ(AnswerOf(request, slices, stats).value(), expected);
        if (i % 100 == 0) cache::SetLimit(i % 200 == 0 ? SIZE_MAX : 6000);
        if (i % 50 == 0) Store::Review();
      }
    });
  }
}

}  // namespace
}  // namespace shellcube::query
