#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "fragment/every_target.h"
#include "query/expression/vector_kernels.h"
#include "query/merge/shares.h"
#include "query/naive_steps.h"
#include "query/random_cuboid.h"
#include "query/random_steps.h"
#include "query/relation/bundles.h"
#include "query/relation/estimates.h"
#include "query/relation/held_rows.h"
#include "query/scan/scratch.h"
#include "query/scanned.h"
#include "query/slow_disk.h"

namespace shellcube::testing {
namespace {

using pb::Expr;
using query::relation::Sources;

constexpr std::size_t kPlenty = std::size_t{1} << 30;

std::shared_ptr<const query::Slice> SliceOfBatches(std::span<const fragment::Facts> batches,
                                                   SliceId id) {
  pb::Layout layout;
  layout.add_fragment_by("d2");
  std::vector<std::shared_ptr<const fragment::Run>> runs;
  for (const fragment::Facts& batch : batches) {
    const fragment::Facts own = Take(batch, fragment::RowsBySlice(batch, {&id, 1}, 0)[0]);
    if (own.rows == 0) continue;
    const pb::TableSchema schema = RandomSteps::Schema();
    runs.push_back(
        fragment::Run::Open(Bytes::Own(fragment::BuildRun(
                                schema, layout, fragment::Concatenate(schema, {&own, 1}))))
            .value());
  }
  return query::Slice::Open(runs, id).value();
}

// Three tables, which are scanned as slices 2 and 3. The second is stored as one slice, and the
// third as four.
class Tables {
 public:
  Tables(RandomSteps& random, int entities) {
    for (std::uint32_t table = 0; table < RandomSteps::kTables; ++table) {
      const std::array batches{random.Facts(entities * random.Below(5)),
                               random.Facts(random.Below(entities))};
      const std::uint32_t first = std::array{2, 1, 4}[table];
      for (std::uint32_t id = first; id < 2 * first; ++id) {
        slices_[table].push_back(SliceOfBatches(batches, SliceId{id}));
        for (const query::Slice::Part& part : slices_[table].back()->parts()) {
          for (Row& row : RowsOf(part.run->Decode().value())) {
            facts_[*row.at(kEntityColumn)][table].push_back(std::move(row));
          }
        }
      }
    }
  }

  [[nodiscard]] Result<query::Partial> Scan(const pb::Cuboid& cuboid, std::size_t memory) const {
    query::Scanner scanner(SC_TRY(query::PlanScan(cuboid)), memory);
    for (const SliceId id : {SliceId{2}, SliceId{3}}) {
      Sources sources{.id = id};
      for (const auto& name : query::relation::SourcesOf(cuboid)) {
        sources.slices.push_back(slices_.at(name.table));
      }
      SC_TRY(ScanAfterWaits(scanner, sources));
    }
    return std::move(scanner).Finish();
  }

  // The entity and then the first `width` columns, for each of the last step's rows.
  [[nodiscard]] Result<Tuples> List(pb::Cuboid cuboid, const std::vector<bool>& types,
                                    std::size_t memory = kPlenty) const {
    cuboid.set_row_limit(1 << 30);
    *cuboid.add_keys() = Leaf(Expr::COLUMN, 0);
    for (std::size_t i = 0; i < types.size(); ++i)
      *cuboid.add_keys() = Leaf(Expr::COLUMN, i + 2, types[i]);
    const query::Partial partial = SC_TRY(Scan(cuboid, memory));
    Tuples rows(partial.tables[0].rows);
    for (const Column& column : partial.tables[0].keys) {
      for (std::size_t row = 0; row < rows.size(); ++row) rows[row].push_back(column[row]);
    }
    std::ranges::stable_sort(rows, {}, [](const Tuple& row) { return row[0]; });
    return rows;
  }

  [[nodiscard]] Result<Tuples> NaiveList(const pb::Cuboid& cuboid) const {
    auto facts = facts_;
    for (const pb::Step& step : cuboid.steps()) {
      for (const std::int64_t entity : step.values().entities()) facts[entity];
    }
    Tuples all;
    for (auto& [entity, own] : facts) {
      for (Tuple& row :
           SC_TRY(NaiveSteps(cuboid, entity, std::move(own)).Run(cuboid.steps_size() - 1))) {
        row.insert(row.begin(), entity);
        all.push_back(std::move(row));
      }
    }
    return all;
  }

 private:
  std::map<std::uint32_t, Slices> slices_;
  std::map<std::int64_t, std::map<std::uint32_t, std::vector<Row>>> facts_;
};

// Counts rows and entities, and takes the greatest of the first column, by the last.
void CheckGroups(const Tables& tables, pb::Cuboid request, const std::vector<bool>& types,
                 const Tuples& rows) {
  pb::GroupingSet& set = *request.add_sets();
  *request.add_keys() = Leaf(Expr::COLUMN, std::ssize(types) + 1, types.back());
  set.add_keys(0);
  for (const auto function :
       {pb::Aggregate::COUNT, pb::Aggregate::COUNT_ENTITIES, pb::Aggregate::MAX}) {
    set.add_aggregates(request.aggregates_size());
    request.add_aggregates()->set_function(function);
  }
  *request.mutable_aggregates(2)->add_args() = Leaf(Expr::COLUMN, 2, types[0]);
  const auto answer = SolveAll(query::Lower(request).value(), {}, [&](const pb::Cuboid& cuboid) {
    return tables.Scan(cuboid, kPlenty);
  });
  ASSERT_TRUE(answer) << answer.error().Text();
  std::vector<Row> facts;
  for (const Tuple& row : rows) {
    Row& fact = facts.emplace_back();
    for (std::uint32_t i = 0; i < row.size(); ++i) fact[ColumnId{i == 0 ? 0 : i + 1}] = row[i];
  }
  request.set_grain(pb::Cuboid::FACTS);
  EXPECT_EQ(CanonicalOf(*answer), NaiveAnswer(request, facts).value());
}

void CheckRandomSteps(std::uint64_t seed, int entities) {
  RandomSteps random(seed, entities);
  const Tables tables(random, entities);
  const int rounds = 3000 / entities;
  int compared = 0;
  for (int round = 0; round < rounds; ++round) {
    pb::Cuboid cuboid;
    std::vector<bool> types = random.Fill(cuboid);
    Result<Tuples> expected = tables.NaiveList(cuboid);
    if (!expected) continue;
    ++compared;
    // Unread columns aren't computed, and little memory means several reads of a slice.
    if (random.Below(3) == 0) types.resize(random.Below(std::ssize(types) + 1));
    for (Tuple& row : *expected) row.resize(types.size() + 1);
    Result<Tuples> rows = tables.List(cuboid, types, random.Below(2) == 0 ? kPlenty : 16 << 10);
    if (!rows && rows.error().Is(code::kOutOfMemory)) rows = tables.List(cuboid, types);
    ASSERT_TRUE(rows) << rows.error().Text() << "\n" << cuboid.DebugString();
    ASSERT_EQ(*rows, *expected) << cuboid.DebugString();
    if (!types.empty()) CheckGroups(tables, cuboid, types, *expected);
  }
  EXPECT_GT(compared, rounds / 3);
}

class StepsProperty : public EveryTarget {};
SC_RUN_ON_EVERY_TARGET(StepsProperty);

TEST_P(StepsProperty, GiveTheRowsThatTheNaiveModelDoes) {
  // The last has several batches.
  std::uint64_t seed = GetParam();
  for (const int entities : {12, 12, 12, 300}) CheckRandomSteps(seed++, entities);
}

// Few entities have many rows each, so that sorting pays.
TEST(SortedRows, GiveWhatTestingEveryPairDoes) {
  int compared = 0;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    RandomSteps random(seed, 2);
    const Tables tables(random, 36);
    for (int round = 0; round < 20; ++round) {
      pb::Cuboid cuboid;
      const std::vector<bool> types = random.FillSearch(cuboid);
      const Result<Tuples> expected = tables.NaiveList(cuboid);
      if (!expected) continue;
      ++compared;
      const Result<Tuples> rows = tables.List(cuboid, types);
      ASSERT_TRUE(rows) << rows.error().Text() << "\n" << cuboid.DebugString();
      ASSERT_EQ(*rows, *expected) << cuboid.DebugString();
    }
  }
  EXPECT_GT(compared, 400);
}

TEST_P(StepsProperty, GiveRowsThatAreAggregatedAsFactsAre) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    RandomTable table(GetParam() + seed);
    if (!table.schema.has_entity()) continue;
    const fragment::Facts facts = table.Make(1 + table.Below(1500), 1 + table.Below(200));
    const std::vector<Row> rows = RowsOf(facts);
    const Slices slices{SliceOf(table, facts)};
    for (int round = 0; round < 12; ++round) {
      RandomCuboids random((100 * seed) + round, table.schema, rows);
      pb::Cuboid request = random.Request();
      const Result<Canonical> expected = NaiveAnswer(request, rows);
      if (!expected) continue;
      // Each column keeps its id.
      request.set_grain(pb::Cuboid::STEPS);
      pb::Step::Scan& scan = *request.add_steps()->mutable_scan();
      for (std::uint32_t id = 2; id <= table.schema.measures().rbegin()->id(); ++id) {
        *scan.add_columns() = Leaf(Expr::COLUMN, id);
      }
      const Result<Canonical> answer = ScanAnswer(request, slices);
      ASSERT_TRUE(answer) << answer.error().Text() << request.DebugString();
      ASSERT_EQ(*answer, *expected) << request.DebugString();
    }
  }
}

// Lists columns 2 to 5, exchanged by the first and the last, for some of eight slices.
query::relation::StagePlan ListingOfSlices(std::uint32_t first, std::uint32_t end) {
  pb::Cuboid cuboid;
  cuboid.set_grain(pb::Cuboid::STEPS);
  cuboid.set_row_limit(1 << 30);
  pb::Step::Scan& scan = *cuboid.add_steps()->mutable_scan();
  for (const int id : {2, 3, 4, 5})
    *cuboid.add_keys() = *scan.add_columns() = Leaf(Expr::COLUMN, id);
  pb::Step& step = *cuboid.add_steps();
  step.add_inputs(0);
  pb::Step::Exchange& exchange = *step.mutable_exchange();
  for (const int position : {0, 3}) *exchange.add_keys() = Leaf(Expr::COLUMN, position);
  exchange.set_slice_bits(3);
  exchange.set_columns(8);
  exchange.set_first_slice(first);
  exchange.set_end_slice(end);
  return query::relation::StagePlan::Of(cuboid).value();
}

TEST_P(StepsProperty, ExchangeEachRowOnceByTheSameHashAndInOrder) {
  using query::relation::ReceivedRows;
  RandomSteps random(2, 9000);
  const Tables tables(random, 9000);
  pb::Cuboid scan = ListingOfSlices(0, 8).senders[0].cuboid;
  scan.mutable_steps()->DeleteSubrange(1, scan.steps_size() - 1);
  Tuples expected = tables.NaiveList(scan).value();
  ASSERT_GT(expected.size(), 1000);
  for (Tuple& row : expected) {
    std::uint64_t hash = 1;
    for (const Value key : {row[1], row[4]})
      hash = Mix(hash + (key.value_or(0) * 0x9e3779b97f4a7c15));
    row[0] = hash >> 32;
  }
  std::ranges::stable_sort(expected, {}, [](const Tuple& row) { return row[0]; });

  Tuples got;
  for (const auto& [first, end] : {std::pair(0, 1), std::pair(1, 8)}) {
    const auto plan = ListingOfSlices(first, end);
    const pb::Cuboid& sending = plan.senders[0].cuboid;
    const auto pieces = Cut(sending, tables.Scan(sending, kPlenty).value(), {}, 0, 8);
    for (const query::Partial& piece : pieces.value()) {
      auto bundles = query::DecodePartial(sending, Encode(piece)).value().bundles;
      if (bundles.empty()) continue;
      const auto received = ReceivedRows::Of(plan, bundles, kPlenty).value();
      const query::relation::Rows rows = received.RowsOf(1, 0, received.ids().size());
      for (std::size_t i = 0; i < rows.size(); ++i) {
        Tuple& row = got.emplace_back(1, received.ids()[rows.owners[i]]);
        for (const auto& column : std::span(rows.columns).first(4))
          row.push_back(column.IsNull(i) ? Value() : column.values[i]);
      }
      EXPECT_TRUE(ReceivedRows::Of(plan, bundles, 8).error().Is(code::kOutOfMemory));
      bundles.back().bytes.pop_back();
      EXPECT_TRUE(ReceivedRows::Of(plan, bundles, kPlenty).error().Is(code::kProtocol));
    }
  }
  EXPECT_EQ(got, expected);
}

TEST(StepsOnADisk, ReadOnlyWhatTheyHaveAskedFor) {
  RandomSteps random(1, 12);
  const pb::TableSchema schema = RandomSteps::Schema();
  EvictedFile file(BuildRun(schema, {}, fragment::Concatenate(schema, {{random.Facts(60)}})));
  const auto slice = query::Slice::Open({fragment::Run::Open(file.bytes()).value()}).value();
  const query::HasParts read_in = file.Reader();
  int having_read = 0;
  for (int round = 0; round < 200; ++round) {
    pb::Cuboid cuboid;
    for (std::int64_t id = 2; const bool is_double : random.Fill(cuboid)) {
      *cuboid.add_keys() = Leaf(Expr::COLUMN, id++, is_double);
    }
    *cuboid.add_keys() = Leaf(Expr::COLUMN, 0);
    cuboid.set_row_limit(1 << 30);
    Sources sources;
    sources.slices.assign(query::relation::SourcesOf(cuboid).size(), {slice});
    file.Evict();
    query::Scanner scanner(query::PlanScan(cuboid).value(), kPlenty);
    const auto stats = scanner.Scan(sources, std::atomic(false), &read_in);
    ASSERT_TRUE(stats || !stats.error().Is(code::kCorrupt)) << cuboid.DebugString();
    having_read += stats && stats->bytes_read != 0 ? 1 : 0;
  }
  EXPECT_GT(having_read, 50);
}

// Runs steps that are written as text. The first is given, and has one column: entity 1 has the
// rows 0 and 4, and entity 2 has 5.
class Steps : public ::testing::Test {
 protected:
  static pb::Cuboid Parse(const std::string& steps) {
    pb::Cuboid cuboid;
    SC_CHECK(google::protobuf::TextFormat::ParseFromString(
        "grain: STEPS steps { values { rows: 3 has_entities: true entities: [1, 2, 1] "
        "columns { values: [0, 5, 4] } } }" +
            steps,
        &cuboid));
    return cuboid;
  }
  // The last step's column at `position`.
  Result<Tuple> Run(const std::string& steps, int position, std::size_t memory = kPlenty) const {
    Tuple values;
    for (const Tuple& row :
         SC_TRY(tables_.List(Parse(steps), std::vector(position + 1, false), memory))) {
      values.push_back(row.back());
    }
    return values;
  }
  std::string Failure(const std::string& steps, int position, std::size_t memory = kPlenty) const {
    const Result<Tuple> values = Run(steps, position, memory);
    return values ? "none" : values.error().sqlstate;
  }
  static std::string SeriesTo(std::int64_t stop) {
    return absl::StrCat(
        "steps { inputs: 0 series { start { op: CONSTANT value: 1 } step: 1 "
        "stop { op: CONSTANT value: ",
        stop, " } } }");
  }

  RandomSteps random_{1, 3};
  Tables tables_{random_, 3};
};

TEST_F(Steps, ASubqueryFailsOnlyForTheEntitiesThatAskForIt) {
  const auto with_limit = [](int least) {
    return absl::StrCat(R"(
        steps { inputs: 0 filter { condition { op: IN_SET args { op: COLUMN } set { bounds: [)",
                        least, R"(, 9] } } } }
        steps { inputs: 0 project { columns { op: DIVIDE args { op: CONSTANT value: 20 } args { op: COLUMN } } } }
        steps { inputs: [1, 2] join {} })");
  };
  EXPECT_EQ(Run(with_limit(5), 1).value(), Tuple{4});
  EXPECT_EQ(Failure(with_limit(4), 1), code::kDivisionByZero);
  EXPECT_EQ(Failure(with_limit(4), 0), "none");
}

TEST_F(Steps, RaisePostgresErrors) {
  EXPECT_EQ(Failure("steps { inputs: [0, 0] join { kind: SINGLE } }", 0), "21000");
  EXPECT_EQ(
      Failure("steps { inputs: 0 window { calls { function: NTILE args { op: COLUMN } } } }", 1),
      "22014");
  EXPECT_EQ(Failure("steps { inputs: 0 window { calls { function: NTH args { op: COLUMN } args { "
                    "op: COLUMN } } } }",
                    1),
            "22016");
  EXPECT_EQ(
      Failure("steps { inputs: 0 group { calls { function: PACK bits: 2 args { op: COLUMN } } } }",
              0),
      code::kOverflow);
  EXPECT_EQ(Failure("steps { inputs: 0 group { calls { function: SUM args { op: CONSTANT value: "
                    "0x7000000000000000 } } } }",
                    0),
            code::kOverflow);
}

TEST_F(Steps, TakeFewerEntitiesWhenRowsMultiply) {
  const std::string counted =
      SeriesTo(100'000) + "steps { inputs: 1 group { calls { function: COUNT } } }";
  // Entity 1's rows fit, though both entities' don't.
  EXPECT_EQ(Run(counted, 0, 7 << 20).value(), (Tuple{200'000, 100'000}));
  EXPECT_EQ(Failure(counted, 0, 5 << 20), code::kOutOfMemory);
  EXPECT_EQ(Failure(SeriesTo(std::numeric_limits<std::int64_t>::max()), 1), code::kOutOfMemory);
}

TEST_F(Steps, TakeFewerEntitiesWhenASubquerysRowsMultiply) {
  const std::string counted = SeriesTo(100'000) + R"(
      steps { inputs: 1 filter { condition { op: LESS args { op: COLUMN value: 1 } args { op: OUTER } } } }
      steps { inputs: 2 group { keeps_empty: true calls { function: COUNT } } }
      steps { inputs: [0, 3] join {} })";
  EXPECT_EQ(Run(counted, 1, 9 << 20).value(), (Tuple{0, 6, 4}));
}

TEST_F(Steps, ExcludeRowsFromLongFramesInLittleMemory) {
  const std::string windowed = SeriesTo(400) + R"(
      steps { inputs: 1 window { partition { op: COLUMN }
          calls { function: SUM args { op: COLUMN value: 1 } frame { exclusion: CURRENT_ROW } }
          calls { function: NTH args { op: COLUMN value: 1 } args { op: COLUMN value: 1 }
                  frame { exclusion: CURRENT_ROW } } } })";
  const Tuple sums = Run(windowed, 2, 1 << 20).value();
  const Tuple following = Run(windowed, 3, 1 << 20).value();
  ASSERT_EQ(sums.size(), 1200);
  for (int row = 0; row < 1200; ++row) {
    const int own = (row % 400) + 1;
    EXPECT_EQ(sums[row], (200 * 401) - own);
    EXPECT_EQ(following[row], own == 400 ? Value() : own + 1);
  }
}

TEST_F(Steps, HoldOnlyThePairsThatMatch) {
  const std::string joined = SeriesTo(1000) + R"(
      steps { inputs: [1, 1] join { condition { op: EQUAL args { op: COLUMN value: 1 } args { op: COLUMN value: 3 } } } }
      steps { inputs: 2 group { calls { function: COUNT } } })";
  EXPECT_EQ(Run(joined, 0, 1 << 20).value(), (Tuple{4000, 1000}));
}

TEST(HeldColumn, WidensAsLargerValuesCome) {
  query::relation::HeldColumn held(1);
  Column all;
  for (const std::int64_t value : {-7L, (1L << 31) - 1, 1 - (1L << 31), -(1L << 31), 1L << 40}) {
    for (const Value row : {Value(value), Value()}) all.push_back(row);
    const query::scan::ScratchFrame frame;
    held.Append(query::ToVector(all, all.size() - 2, 2), 2);
    const query::relation::Field field = held.Take(query::relation::Iota(all.size()));
    EXPECT_THAT(all.values, ::testing::ElementsAreArray(field.values.data(), field.size()));
    EXPECT_THAT(all.nulls, ::testing::ElementsAreArray(field.nulls.data(), field.size()));
  }
}

TEST_F(Steps, StopWhenCancelled) {
  pb::Cuboid cuboid = Parse("");
  cuboid.add_sets();
  query::Scanner scanner(query::PlanScan(cuboid).value(), kPlenty);
  EXPECT_TRUE(
      scanner.Scan(Sources{.slices = {{}}}, std::atomic(true)).error().Is(code::kCancelled));
}

TEST_F(Steps, DrawTheSameRandomNumbersEachTime) {
  const auto draw = [&](int seed, std::size_t memory) {
    return Run(absl::StrCat(SeriesTo(1000),
                            "steps { inputs: 1 window { calls { function: RANDOM seed: ", seed,
                            " } } }"),
               2, memory)
        .value();
  };
  const Tuple drawn = draw(1, kPlenty);
  EXPECT_EQ(drawn, draw(1, 120'000));
  EXPECT_NE(drawn, draw(2, kPlenty));
  EXPECT_EQ(std::set(drawn.begin(), drawn.end()).size(), 3000);
  EXPECT_NEAR(std::ranges::count_if(drawn, [](Value value) { return DecodeDouble(*value) < 0.25; }),
              750, 100);
}

TEST_F(Steps, FrameDatesByMonths) {
  // Day 89 is 31 March 1970, and a month before that is 28 February.
  const Tuple counts = Run(SeriesTo(89) + R"(
      steps { inputs: 1 window { partition { op: COLUMN } order { value { op: COLUMN value: 1 } }
          calls { function: COUNT frame { start: 0 start_months: -1 end: -1 } } } })",
                           2)
                           .value();
  EXPECT_THAT(std::span(counts).last(5), ::testing::ElementsAre(28, 28, 29, 30, 31));
}

TEST_F(Steps, AreEstimatedFromTheColumnsThatTheyRead) {
  pb::Layout visits;
  visits.set_planned_rows(9000);
  for (const int values : {0, 0, 5000, 7}) visits.add_values(values);
  const pb::Layout rows = query::relation::EstimateRows(
      Parse(
          R"(steps { scan { table: 4 columns { op: COLUMN value: 3 } columns { op: COLUMN value: 2 } } }
          steps { inputs: 1 group { keys { op: COLUMN } calls { function: MIN args { op: COLUMN value: 1 } }
                                    calls { function: COUNT args { op: COLUMN value: 1 } } } }
          steps { inputs: [0, 2] join {} })"),
      [&](std::uint32_t table) -> auto& {
        return table == 4 ? visits : pb::Layout::default_instance();
      });
  EXPECT_THAT(rows.values(), ::testing::ElementsAre(0, 0, 3, 7, 5000, 100));
  EXPECT_EQ(rows.planned_rows(), 9000);
}

TEST_F(Steps, AreRefusedIfMalformed) {
  for (const std::string steps : {
           "steps {}",
           "steps { inputs: 1 filter { condition { op: CONSTANT } } }",
           "steps { inputs: 0 filter {} }",
           "steps { inputs: 0 project { columns { op: COLUMN value: 1 } } }",
           "steps { inputs: 0 project { columns { op: OUTER } } }",
           "steps { inputs: 0 project { columns { op: ENTITY_AGGREGATE } } }",
           "steps { scan { columns { op: OUTER } } } steps { inputs: [0, 1] join {} }",
           "steps { inputs: 0 project { columns { op: OUTER value: 1 } } } steps { inputs: [0, 1] "
           "join {} }",
           "steps { inputs: 0 project { columns { op: OUTER } } } steps { inputs: [0, 1] join { "
           "kind: FULL } }",
           "steps { inputs: [0, 0] join { keys { left { op: COLUMN } right { op: COLUMN value: 1 } "
           "} } }",
           "steps { values { rows: 2 columns { values: 1 } } }",
           "steps { values { rows: 1 columns { values: 1 null_at: 1 } } }",
           "steps { values { rows: 1 has_entities: true columns { values: 1 } } }",
           "steps { inputs: 0 series { start { op: COLUMN } stop { op: COLUMN } } }",
           "steps { inputs: 0 group { calls { function: ROW_NUMBER } } }",
           "steps { inputs: 0 group { calls { function: PACK args { op: COLUMN } } } }",
           "steps { inputs: 0 group { calls { function: PERCENTILE_DISC fraction: 2 args { op: "
           "COLUMN } } } }",
           "steps { inputs: 0 window { calls { function: COUNT frame { start: -1 } } } }",
           "steps { inputs: [0, 0] join {} } steps { inputs: [0, 1] set_operation {} }",
           "steps { inputs: 0 project {} }",
           "steps { scan { table: 1 columns { op: COLUMN } } } entity_aggregates { function: COUNT "
           "}",
       }) {
    EXPECT_EQ(Failure(steps, 0), code::kProtocol) << steps;
  }
}

}  // namespace
}  // namespace shellcube::testing
