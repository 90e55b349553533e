// Compares the scanner with a row-by-row evaluation, on random tables and random cuboids.
#include "query/scanner.h"

#include <gtest/gtest.h>

#include "base/cache_limit.h"
#include "fragment/every_target.h"
#include "fragment/random_facts.h"
#include "fragment/row_index.h"
#include "fragment/run_builder.h"
#include "query/cuboid/building.h"
#include "query/merge/finish.h"
#include "query/naive.h"
#include "query/random_cuboid.h"
#include "query/removed_rows.h"
#include "query/slow_disk.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;
using pb::Expr;
using testing::RandomCuboids;
using testing::RandomTable;

struct Sample {
  std::vector<std::shared_ptr<const Slice>> slices;
  std::vector<testing::Row> rows;
};

Sample MakeSample(RandomTable& table, std::size_t most_rows, bool has_marks = false) {
  Sample sample;
  const std::size_t entities = 1 + table.Below(std::size_t{1} << table.Below(14));
  for (std::int64_t slice = 0; slice < 3; ++slice) {
    std::vector<std::shared_ptr<const fragment::Run>> runs;
    std::vector<RemovedRows> removed;
    for (std::size_t count = 1 + table.Below(3); count > 0; --count) {
      const std::size_t rows = 1 + table.Below(slice == 0 ? most_rows / count : 300);
      const auto made = table.Make(rows, entities, slice << 20);
      const auto facts = fragment::Concatenate(table.schema, {&made, 1});
      runs.push_back(
          fragment::Run::Open(Bytes::Own(BuildRun(table.schema, table.layout, facts))).value());
      if (!has_marks) std::ranges::move(testing::RowsOf(facts), std::back_inserter(sample.rows));
    }
    if (has_marks) {
      SC_CHECK(Slice::Align(runs));
      for (const auto& run : runs) removed.push_back(testing::RemoveSome(table, *run, sample.rows));
    }
    sample.slices.push_back(Slice::Open(runs, SliceId{1}, nullptr, removed).value());
  }
  return sample;
}

pb::Cuboid RandomRequest(std::uint64_t seed, const RandomTable& table, const Sample& sample) {
  RandomCuboids random(seed, table.schema, sample.rows);
  if (!table.schema.has_entity() || random.Below(3) != 0) return random.Request();

  pb::Cuboid cohort;
  std::vector<Expr> of_entity = {RandomCuboids::Node(Expr::COLUMN, false, {})};
  const auto functions =
      std::exchange(random.functions, {Aggregate::COUNT, Aggregate::COUNT_DISTINCT, Aggregate::MIN,
                                       Aggregate::MAX, Aggregate::SUM});
  const auto add = [&](const Aggregate& aggregate) {
    *cohort.add_entity_aggregates() = aggregate;
    const bool is_double = aggregate.function() >= Aggregate::SUM &&
                           aggregate.function() <= Aggregate::MAX && aggregate.args(0).is_double();
    return RandomCuboids::Node(Expr::ENTITY_AGGREGATE, is_double, {},
                               cohort.entity_aggregates_size() - 1);
  };
  const auto over_values = [&](Aggregate::Function function) {
    Aggregate aggregate;
    aggregate.set_function(function);
    *aggregate.add_args() = random.Number(false, 0);
    if (random.Below(2) == 0) *aggregate.mutable_filter() = random.Condition(0);
    return add(aggregate);
  };
  for (std::size_t more = 2 + random.Below(2); more > 0; --more) {
    of_entity.push_back(add(random.AnyAggregate()));
    random.leaves.insert(random.leaves.end(), 3, of_entity.back());
  }
  if (random.Below(3) == 0) {
    const Expr count = RandomCuboids::Node(
        Expr::COUNT_WITHIN, false,
        {over_values(Aggregate::LIST), random.Number(false, 0), random.Number(false, 0)},
        static_cast<std::int64_t>(random.Below(4)));
    random.leaves.insert(random.leaves.end(), 10, count);
  }
  cohort.set_grain(random.Below(5) < 2 ? pb::Cuboid::FACTS : pb::Cuboid::ENTITIES);
  random.functions = functions;
  if (cohort.grain() != pb::Cuboid::FACTS) {
    random.leaves = random.measures = of_entity;
  }
  cohort.MergeFrom(random.Request());
  return cohort;
}

Result<Partial> ScanAll(const pb::Cuboid& cuboid,
                        std::span<const std::shared_ptr<const Slice>> slices,
                        std::size_t memory_bytes, ScanStats* last = nullptr) {
  Scanner scanner(SC_TRY(PlanScan(cuboid)), memory_bytes);
  for (const auto& slice : slices) {
    const ScanStats stats = SC_TRY(testing::ScanAfterWaits(scanner, *slice));
    if (last != nullptr) *last = stats;
  }
  return std::move(scanner).Finish();
}

// As two nodes and a coordinator would.
Result<Answer> AnswerOf(const pb::Cuboid& request, const Sample& sample) {
  const Lowered lowered = SC_TRY(Lower(request));
  std::vector<Partial> parts;
  for (const auto& some : {std::span(sample.slices).first(2), std::span(sample.slices).last(1)}) {
    const std::string sent = Encode(SC_TRY(ScanAll(lowered.cuboid, some, 1 << 30)));
    parts.push_back(SC_TRY(DecodePartial(lowered.cuboid, sent)));
  }
  return Finish(lowered, Merge(lowered.cuboid, std::move(parts)));
}

// One run, of which every third fragment is wholly removed.
Sample WithoutSomeFragments(RandomTable& table, std::size_t rows) {
  for (const auto& dimension : table.schema.dimensions())
    table.layout.add_fragment_by(dimension.name());
  const auto made = table.Make(rows, 1000);
  const auto facts = fragment::Concatenate(table.schema, {&made, 1});
  const auto run =
      fragment::Run::Open(Bytes::Own(BuildRun(table.schema, table.layout, facts))).value();
  SC_CHECK(table.schema.has_entity() && run->fragments().size() > 2);
  std::vector<testing::Row> all = testing::RowsOf(run->Decode().value());
  const auto bits = std::make_shared<std::vector<fragment::Word>>(fragment::WordsFor(rows));
  Sample sample;
  for (const auto& [number, one] : std::views::enumerate(run->fragments())) {
    for (std::size_t row = one.first_row; row < one.first_row + one.rows; ++row) {
      if (number % 3 == 1) {
        fragment::SetBit(bits->data(), row);
      } else {
        sample.rows.push_back(std::move(all[row]));
      }
    }
  }
  const std::array<RemovedRows, 1> removed = {bits};
  sample.slices.push_back(Slice::Open({run}, SliceId{1}, nullptr, removed).value());
  sample.slices.resize(3, Slice::Open({}).value());
  return sample;
}

void ExpectRightWithoutSomeFragments(Aggregate::Function function, std::size_t rows) {
  RandomTable table(1);
  const Sample sample = WithoutSomeFragments(table, rows);
  pb::Cuboid request;
  *request.add_keys() = RandomCuboids::Node(Expr::COLUMN, false, {}, table.schema.measures(0).id());
  request.add_aggregates()->set_function(function);
  pb::GroupingSet& set = *request.add_sets();
  set.add_keys(0);
  set.add_aggregates(0);
  EXPECT_TRUE(testing::CanonicalOf(AnswerOf(request, sample).value()) ==
              testing::NaiveAnswer(request, sample.rows).value());
}

TEST(Scanner, ReadsTheRightRowsAfterAFragmentThatIsWhollyRemoved) {
  ExpectRightWithoutSomeFragments(Aggregate::COUNT, 30'000);
}

// So many rows are taken in bands of tiles.
TEST(Scanner, CountsPeopleBesideAFragmentThatIsWhollyRemoved) {
  ExpectRightWithoutSomeFragments(Aggregate::COUNT_ENTITIES, 60'000);
}

using ScannerTest = testing::EveryTarget;
SC_RUN_ON_EVERY_TARGET(ScannerTest);

TEST_P(ScannerTest, EqualsRowByRowEvaluation) {
  const testing::CacheLimit room;
  const std::uint64_t first = (GetParam() + GTEST_FLAG_GET(random_seed)) * 100;
  int compared = 0;
  for (std::uint64_t seed = first; seed < first + 6; ++seed) {
    RandomTable table(seed);
    const Sample sample = MakeSample(table, seed % 3 == 0 ? 40000 : 1500, seed % 4 == 1);
    for (std::uint64_t query = 0; query < 24; ++query) {
      const pb::Cuboid request = RandomRequest(Mix(seed) + query, table, sample);
      // The scanner tests cheap conditions first, so it may avoid an error, but never adds one.
      const auto expected = testing::NaiveAnswer(request, sample.rows);
      if (!expected) continue;
      const auto answer = AnswerOf(request, sample);
      ASSERT_TRUE(answer && testing::CanonicalOf(*answer) == *expected)
          << "seed " << seed << ", query " << query << (answer ? "" : answer.error().Text()) << ": "
          << request.ShortDebugString();
      ++compared;
    }
  }
  EXPECT_GT(compared, 50);
}

// The rest of the file is zeros, which fail their checksums.
TEST(Scanner, ReadsOnlyWhatItHasAskedFor) {
  const testing::CacheLimit none(0);
  int compared = 0;
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    RandomTable table(seed);
    const auto made = table.Make(seed % 3 == 0 ? 30000 : 2000, 40, 0);
    const auto facts = fragment::Concatenate(table.schema, {&made, 1});
    testing::EvictedFile file(BuildRun(table.schema, table.layout, facts));
    const Sample sample{
        .slices = {Slice::Open({fragment::Run::Open(file.bytes()).value()}).value()},
        .rows = testing::RowsOf(facts)};
    const HasParts read_in = file.Reader();
    for (std::uint64_t query = 0; query < 30; ++query) {
      const pb::Cuboid cuboid =
          Lower(RandomRequest(Mix(seed) + query, table, sample)).value().cuboid;
      file.Evict();
      Scanner scanner(PlanScan(cuboid).value(), 1 << 30);
      const auto stats = scanner.Scan(*sample.slices[0], std::atomic(false), &read_in);
      ASSERT_TRUE(stats || !stats.error().Is(code::kCorrupt)) << seed << cuboid.ShortDebugString();
      compared += stats && stats->rows_selected != 0 ? 1 : 0;
    }
  }
  EXPECT_GT(compared, 100);
}

TEST_P(ScannerTest, DrillsDownAlikeWithTheCacheAndWithout) {
  const std::uint64_t first = (GetParam() + GTEST_FLAG_GET(random_seed)) * 100;
  int compared = 0;
  for (std::uint64_t seed = first; seed < first + 8; ++seed) {
    RandomTable table(seed);
    Sample sample = MakeSample(table, 40000);
    RandomCuboids random(seed, table.schema, sample.rows);
    for (int query = 0; query < 18; ++query) {
      const int dimension = query % table.schema.dimensions_size();
      const pb::Cuboid request = random.DrillDown(table.schema.dimensions(dimension));
      const auto expected = testing::NaiveAnswer(request, sample.rows);
      if (!expected) continue;
      for (const std::size_t limit : {std::size_t{0}, SIZE_MAX}) {
        const testing::CacheLimit room(limit);
        const Lowered lowered = Lower(request).value();
        const auto answer =
            Finish(lowered, ScanAll(lowered.cuboid, sample.slices, 1 << 30).value());
        ASSERT_TRUE(testing::CanonicalOf(answer.value()) == *expected)
            << "seed " << seed << ", limit " << limit << ": " << request.ShortDebugString();
      }
      ++compared;
    }
  }
  EXPECT_GT(compared, 50);
}

TEST_P(ScannerTest, OftenFilteredLevelsGetIndexesThatTheCacheMayDrop) {
  constexpr int kUses = 80;
  const std::uint64_t first = (GetParam() + GTEST_FLAG_GET(random_seed)) * 100;
  int with_indexes = 0;
  for (std::uint64_t seed = first; seed < first + 400 && with_indexes < 12; ++seed) {
    RandomTable table(seed);
    Sample sample = MakeSample(table, 80000, seed % 2 == 1);
    const auto is_large = [](const Slice::Part& part) { return part.run->rows() > 35000; };
    if (std::ranges::none_of(sample.slices[0]->parts(), is_large)) continue;
    std::ranges::reverse(sample.slices);  // The statistics are of the last, and largest.
    for (std::uint64_t query = 0; query < 40; ++query) {
      const pb::Cuboid request = RandomRequest(Mix(seed) + query, table, sample);
      const Lowered lowered = Lower(request).value();
      pb::Cuboid count;
      *count.mutable_filter() = request.filter();
      count.add_aggregates()->set_function(Aggregate::COUNT);
      count.add_sets()->add_aggregates(0);
      if (!request.has_filter() || !request.entity_aggregates().empty()) continue;
      const testing::CacheLimit room;
      const auto bytes_read = [&] {
        ScanStats stats;
        return ScanAll(count, sample.slices, 1 << 30, &stats) ? stats.bytes_read : 0;
      };
      const std::uint64_t at_first = bytes_read();
      int uses = 0;
      while (uses < kUses && bytes_read() == at_first) ++uses;
      if (uses == kUses) continue;
      const auto expected = testing::NaiveAnswer(request, sample.rows);
      if (!expected) continue;
      for (const char* const how : {"indexed", "evicted"}) {
        Partial partial = ScanAll(lowered.cuboid, sample.slices, 1 << 30).value();
        ASSERT_TRUE(testing::CanonicalOf(Finish(lowered, std::move(partial)).value()) == *expected)
            << "seed " << seed << ", " << how << ": " << request.ShortDebugString();
        cache::SetLimit(0);
      }
      EXPECT_EQ(bytes_read(), at_first) << "seed " << seed;
      ++with_indexes;
    }
  }
  EXPECT_GE(with_indexes, 12);
}

// Label 0 has half the rows, and NULL and each other label have a few.
TEST_P(ScannerTest, AnIndexServesSmallSetsAndTheirComplements) {
  constexpr std::int64_t kLabels = 600;
  constexpr std::int64_t kEach = 50;
  constexpr std::int64_t kHalf = kLabels * kEach;
  pb::TableSchema schema;
  schema.add_dimensions()->add_levels()->set_id(2);
  fragment::Facts facts{.rows = 2 * kHalf};
  auto& dimension = facts.dimensions.emplace_back(std::vector{ColumnId{2}}, std::vector<Column>(1));
  for (std::int64_t label = 0; label < kLabels; ++label) dimension.paths[0].push_back(label);
  dimension.paths[0].push_back(Value());
  for (std::int64_t row = 0; row < 2 * kHalf; ++row) {
    dimension.members.push_back(row % 2 == 0 ? 0 : 1 + (row / 2 % kLabels));
  }
  const auto run = fragment::Run::Open(Bytes::Own(BuildRun(schema, {}, facts)),
                                       std::make_shared<fragment::Codebook>())
                       .value();
  const auto slice = Slice::Open({run}).value();
  const auto count = [&](std::int64_t low, std::int64_t high, bool has_null) {
    Expr level = Node(Expr::COLUMN, false);
    level.set_value(2);
    pb::Cuboid cuboid;
    *cuboid.mutable_filter() = IsWithin(level, low, high);
    cuboid.mutable_filter()->mutable_set()->set_has_null(has_null);
    cuboid.add_aggregates()->set_function(Aggregate::COUNT);
    cuboid.add_sets()->add_aggregates(0);
    return Scanner(PlanScan(cuboid).value(), 1 << 30).Scan(*slice, std::atomic(false)).value();
  };
  const auto expect = [&](ScanStats stats, std::int64_t rows) {
    EXPECT_EQ(stats.rows_selected, rows);
    EXPECT_LT(stats.bytes_read, facts.rows / 4) << rows;
  };

  const testing::CacheLimit room;
  EXPECT_GT(count(1, 3, false).bytes_read, facts.rows / 4);
  for (int use = 0; use < 100; ++use) count(1, 3, false);
  expect(count(7, 9, false), 3 * kEach);
  expect(count(0, 2, true), kHalf + (3 * kEach));
  expect(count(3, kLabels, false), kHalf - (3 * kEach));
  expect(count(0, kLabels - 2, true), (2 * kHalf) - kEach);
}

// The first run has the node's codes, and the others have their own.
TEST_P(ScannerTest, JoinsRunsWhoseLevelHasTooManyLabelsForSharedCodes) {
  pb::TableSchema schema;
  schema.mutable_entity()->set_type(pb::TYPE_BIGINT);
  schema.add_dimensions()->add_levels()->set_id(2);
  const auto codebook = std::make_shared<fragment::Codebook>();
  Slice::Runs runs;
  std::vector<testing::Row> rows;
  for (const std::int64_t labels : {300, 70000, 66000}) {
    fragment::Facts facts{.rows = static_cast<std::size_t>(labels)};
    auto& level = facts.dimensions.emplace_back(std::vector{ColumnId{2}}, std::vector<Column>(1));
    for (std::int64_t row = 0; row < labels; ++row) {
      level.paths[0].push_back(row == 7 ? Value() : (labels % 7) + (2 * row));
      level.members.push_back(row);
      facts.entities.push_back((row + labels) % 900);
    }
    std::ranges::move(testing::RowsOf(facts), std::back_inserter(rows));
    runs.push_back(fragment::Run::Open(Bytes::Own(BuildRun(schema, {}, facts)), codebook).value());
  }
  pb::Cuboid request;
  request.add_keys()->set_op(Expr::COLUMN);
  request.mutable_keys(0)->set_value(2);
  Expr& filter = *request.mutable_filter();
  filter.set_op(Expr::IN_SET);
  *filter.add_args() = request.keys(0);
  filter.mutable_set()->set_has_null(true);
  for (std::int64_t low = 0; low < 150000; low += 5000) {
    filter.mutable_set()->add_bounds(low);
    filter.mutable_set()->add_bounds(low + 40);
  }
  request.add_aggregates()->set_function(Aggregate::COUNT_DISTINCT);
  request.mutable_aggregates(0)->add_args()->set_op(Expr::COLUMN);
  request.mutable_aggregates(0)->mutable_args(0)->set_value(std::to_underlying(kEntityColumn));
  request.add_sets()->add_keys(0);
  request.mutable_sets(0)->add_aggregates(0);
  const Lowered lowered = Lower(request).value();
  const std::vector slices{Slice::Open(runs).value()};
  const auto answer = Finish(lowered, ScanAll(lowered.cuboid, slices, 1 << 30).value());
  EXPECT_TRUE(testing::CanonicalOf(answer.value()) == testing::NaiveAnswer(request, rows).value());
  EXPECT_GT(answer->tables[0].rows, 500);
}

TEST(ScannerShortOfMemory, AnswersTheSameWithNoCache) {
  int compared = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    RandomTable table(seed);
    const Sample sample = MakeSample(table, 3000);
    const pb::Cuboid request = RandomRequest(seed, table, sample);
    const auto without = AnswerOf(request, sample).transform(testing::CanonicalOf);
    ASSERT_EQ(cache::HeldBytes(), 0);
    const testing::CacheLimit room;
    const auto with = AnswerOf(request, sample).transform(testing::CanonicalOf);
    ASSERT_EQ(without.has_value(), with.has_value()) << "seed " << seed;
    if (!with) continue;
    ASSERT_TRUE(*without == *with) << "seed " << seed;
    ++compared;
  }
  EXPECT_GT(compared, 30);
}

// As a disk's read error leaves it. The answer is wrong, and the node discards it.
TEST(ScannerOnAFailingDisk, StaysInBoundsWhenAVerifiedFileTurnsToZeros) {
  int changed = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    RandomTable table(seed);
    const auto made = table.Make(1 + table.Below(3000), 200);
    const auto facts = fragment::Concatenate(table.schema, {&made, 1});
    const auto file = std::make_shared<std::string>(BuildRun(table.schema, table.layout, facts));
    const auto run = fragment::Run::Open({.view = *file, .owner = file}).value();
    ASSERT_TRUE(run->Decode());
    const Sample sample{.slices = {Slice::Open({run}).value()}, .rows = testing::RowsOf(facts)};
    const pb::Cuboid cuboid = Lower(RandomRequest(seed, table, sample)).value().cuboid;
    const auto scan = [&] {
      return ScanAll(cuboid, sample.slices, 1 << 30)
          .transform([](const Partial& partial) { return Encode(partial); })
          .value_or("");
    };
    const std::string before = scan();
    std::ranges::fill(*file, '\0');
    changed += scan() != before ? 1 : 0;
  }
  EXPECT_GT(changed, 20);
}

class OneDimension : public ::testing::Test {
 protected:
  static constexpr std::int64_t kRows = 400000;

  // Member m has the rows whose number leaves m when divided by ten.
  OneDimension() {
    pb::TableSchema schema;
    schema.add_dimensions()->set_name("d");
    schema.mutable_dimensions(0)->add_levels()->set_id(2);
    pb::Layout layout;
    layout.add_fragment_by("d");
    fragment::Facts facts{.rows = kRows};
    auto& dimension =
        facts.dimensions.emplace_back(std::vector{ColumnId{2}}, std::vector<Column>(1));
    for (std::int64_t member = 0; member < 10; ++member) dimension.paths[0].push_back(member);
    for (std::int64_t row = 0; row < kRows; ++row) dimension.members.push_back(row % 10);
    file_ = BuildRun(schema, layout, facts);
    const auto run = fragment::Run::Open({.view = file_});
    sample_.slices.push_back(Slice::Open({run.value()}).value());
    cuboid_.add_keys()->set_op(Expr::COLUMN);
    cuboid_.mutable_keys(0)->set_value(2);
  }

  void KeepMembers(std::int64_t low, std::int64_t high) {
    Expr& filter = *cuboid_.mutable_filter() = Expr();
    filter.set_op(Expr::IN_SET);
    *filter.add_args() = cuboid_.keys(0);
    filter.mutable_set()->add_bounds(low);
    filter.mutable_set()->add_bounds(high);
  }

  std::string file_;
  Sample sample_;
  pb::Cuboid cuboid_;
};

TEST_F(OneDimension, BlocksAreReadOnlyIfARowNeedsThem) {
  const pb::RunDirectory& directory = sample_.slices[0]->parts()[0].run->directory();
  const pb::RunStream& stream = directory.dimensions(0).levels(0).stream();
  file_[stream.offset() + stream.ends(0) - 1] ^= 1;
  cuboid_.add_sets()->add_keys(0);
  KeepMembers(20, 30);
  EXPECT_EQ(ScanAll(cuboid_, sample_.slices, 1 << 20).value().tables[0].rows, 0);
  KeepMembers(0, 1);
  EXPECT_TRUE(ScanAll(cuboid_, sample_.slices, 1 << 20).error().Is(code::kCorrupt));
}

TEST_F(OneDimension, AFilterOnWholeFragmentsSkipsTheOthersAndReadsNoPlane) {
  KeepMembers(3, 4);
  cuboid_.add_aggregates()->set_function(Aggregate::COUNT);
  cuboid_.add_sets()->add_aggregates(0);
  ScanStats stats;
  EXPECT_EQ(ScanAll(cuboid_, sample_.slices, 1 << 20, &stats)->tables[0].aggregates[0].column[0],
            kRows / 5);
  EXPECT_EQ(stats.fragments_read, 2U);
  EXPECT_EQ(stats.fragments_skipped, 8U);
  EXPECT_EQ(stats.bytes_read, 0U);
}

TEST_F(OneDimension, ListingStopsAtTheLimitAndAColumnNewerThanTheRunIsNull) {
  cuboid_.set_row_limit(7);
  *cuboid_.add_keys() = cuboid_.keys(0);
  cuboid_.mutable_keys(1)->set_value(99);
  ScanStats stats;
  const GroupTable rows = ScanAll(cuboid_, sample_.slices, 1 << 20, &stats)->tables[0];
  EXPECT_EQ(rows.rows, 7U);
  EXPECT_EQ(rows.keys[1].nulls, WorkVector<std::uint8_t>(7, 1));
  EXPECT_LT(stats.rows_scanned, kRows / 2U);
}

TEST_F(OneDimension, StopsForMemoryAndForCancellation) {
  cuboid_.set_row_limit(kRows);
  EXPECT_TRUE(ScanAll(cuboid_, sample_.slices, 1000).error().Is(code::kOutOfMemory));
  const std::atomic<bool> cancelled = true;
  Scanner scanner(PlanScan(cuboid_).value(), 1 << 30);
  EXPECT_TRUE(scanner.Scan(*sample_.slices[0], cancelled).error().Is(code::kCancelled));
}

}  // namespace
}  // namespace shellcube::query
