#include "query/plan/solve.h"

#include <gtest/gtest.h>

#include <random>

#include "query/aggregate/states.h"
#include "query/cuboid/split.h"
#include "query/merge/top.h"
#include "query/plan/solver.h"
#include "query/random_cuboid.h"
#include "query/scanned.h"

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
      slices_.push_back(testing::SliceOf(table_, facts, slice));
    }
    random.emplace(seed, table_.schema, rows_);
  }

  // It is ordered by the first of its aggregates, or more, and perhaps then by its keys.
  pb::Cuboid TopRequest() {
    pb::Cuboid request = random->Request();
    request.mutable_sets()->DeleteSubrange(1, request.sets_size() - 1);
    request.mutable_top()->set_limit(random->Below(6));
    const auto add_order = [&](bool is_aggregate, int index) {
      pb::TopN::Order& order = *request.mutable_top()->add_order();
      order.set_is_aggregate(is_aggregate);
      order.set_index(index);
      order.set_descending(random->Below(2) == 0);
      order.set_nulls_first(random->Below(3) == 0);
    };
    for (int index = 0; index < request.aggregates_size(); ++index) {
      if (index == 0 || random->Below(4) == 0) add_order(true, index);
      if (random->Below(5) == 0) AddHaving(request, index);
    }
    for (int index = 0; index < request.keys_size() && random->Below(6) != 0; ++index) {
      add_order(false, index);
    }
    if (!request.aggregates().empty() && request.aggregates(0).function() == Aggregate::SUM &&
        random->Below(2) == 0) {
      RankByAverage(request);
    }
    return request;
  }

  // Its set has one end at a value that some group has, or next to it.
  void AddHaving(pb::Cuboid& request, int index) {
    pb::Cuboid plain = request;
    plain.clear_top();
    plain.clear_having();
    const auto answer = SolveAll(Lower(plain).value(), {}, scan);
    if (!answer || answer->tables[0].rows == 0) return;
    const AnswerTable& table = answer->tables[0];
    const FinalValues values(plain, plain.sets(0), table, index);
    const bool is_least = random->Below(3) != 0;
    Int128 end = values.At(random->Below(table.rows));
    for (std::size_t tries = random->Below(200); tries > 0; --tries) {
      const Int128 other = values.At(random->Below(table.rows));
      end = is_least ? std::max(end, other) : std::min(end, other);
    }
    const auto near = static_cast<std::int64_t>(
        std::clamp<Int128>(end + random->Below(3) - 1, INT64_MIN, INT64_MAX));
    pb::Having& having = *request.add_having();
    having.set_aggregate(index);
    having.mutable_set()->add_bounds(is_least ? near : INT64_MIN);
    having.mutable_set()->add_bounds(is_least ? INT64_MAX : near);
    having.mutable_set()->set_has_null(random->Below(10) == 0);
  }

  // A look-up of a level, which gives some of its labels the same value, and others none.
  pb::Expr Ranks() {
    const pb::Expr& level = random->leaves[random->Below(6)];
    pb::Expr ranks = testing::RandomCuboids::Node(pb::Expr::LOOKUP, false, {level});
    std::set<std::int64_t> labels;
    for (const testing::Row& row : rows_) {
      const Value label = testing::NaiveEvaluate(level, {.columns = &row}).value();
      if (label) labels.insert(*label);
    }
    pb::ValueMap& map = *ranks.mutable_map();
    for (const std::int64_t label : labels) {
      if (random->Below(30) == 0) map.add_null_at(map.to_size());
      map.add_from(label);
      map.add_to(static_cast<std::int64_t>(random->Below(40)) - 9);
    }
    if (random->Below(2) == 0) map.set_null_to(-9);
    return ranks;
  }

  pb::Cuboid CommonestFive() {
    pb::Cuboid request;
    *request.add_keys() = random->measures[0];
    request.add_aggregates()->set_function(Aggregate::COUNT);
    request.add_sets()->add_keys(0);
    request.mutable_sets(0)->add_aggregates(0);
    request.mutable_top()->set_limit(5);
    request.mutable_top()->add_order()->set_is_aggregate(true);
    request.mutable_top()->mutable_order(0)->set_descending(true);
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

  // Shares refuse to be more than `most_rows` in all, as nodes that are short of memory do.
  Result<std::vector<Answer>> InShares(const pb::Cuboid& request, const ShareKeys& keys,
                                       std::size_t most_rows) {
    const Partial all = SC_TRY(scan(SC_TRY(PlanShare(request, keys)).lowered.cuboid));
    const std::size_t rows = SeeksRepeats(request)
                                 ? all.tables[kRestSet].aggregates[0].bags[0].loose.size()
                                 : all.tables[0].rows;
    if (rows > most_rows) return Fail(code::kOutOfMemory, "too many groups");
    return testing::FinishOnNodes(request, keys, slices_, 2, 1);
  }

  Result<testing::Canonical> Solved(const Lowered& lowered, const TableEstimates& table,
                                    pb::Strategy strategy, std::size_t most_rows = SIZE_MAX) {
    const auto shares = [&](const pb::Cuboid& request, const ShareKeys& keys) {
      return InShares(request, keys, most_rows);
    };
    steps.clear();
    return Solve(lowered, table, {.scan = scan, .shares = shares}, strategy, steps)
        .transform(testing::CanonicalOf);
  }
  std::vector<std::string> steps;

 private:
  testing::RandomTable table_;
  std::vector<testing::Row> rows_;
  testing::Slices slices_;
};

const std::vector kComparable = {Aggregate::COUNT, Aggregate::COUNT_ENTITIES,
                                 Aggregate::SUM,   Aggregate::SUM,
                                 Aggregate::MAX,   Aggregate::MIN};

// How the request begins its order, to show that a plan has answered every kind.
std::string KindOfTop(const pb::Cuboid& request) {
  if (request.top().order().empty()) return "unordered";
  const pb::TopN::Order& order = request.top().order(0);
  if (!order.is_aggregate()) return "key";
  const auto function = request.aggregates(static_cast<int>(order.index())).function();
  return (order.has_divisor() ? "AVG" : Aggregate::Function_Name(function)) +
         (order.descending() ? " DESC" : "");
}

TEST(Solve, PrunesTheGroupsThatCantBeInTheAnswer) {
  std::map<std::string, int> answered;
  std::map<std::size_t, int> by_scans;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Facts facts(seed);
    facts.random->functions = kComparable;
    facts.random->functions.push_back(seed % 2 == 0 ? Aggregate::MODE : Aggregate::COUNT_DISTINCT);
    for (int i = 0; i < 100; ++i) {
      pb::Cuboid request = facts.TopRequest();
      if (!request.having().empty() && i % 2 == 0) request.clear_top();
      const Lowered lowered = Lower(request).value();
      const auto expected = facts.Plainly(lowered);
      // The sample has all the slices, some, or most likely none.
      const TableEstimates table{.slices = std::size_t{1} << (i % 5)};
      if (!expected || ChooseStrategy(lowered, table, pb::STRATEGY_PRUNE) != pb::STRATEGY_PRUNE) {
        continue;
      }
      facts.groups_scanned.clear();
      const auto actual = facts.Solved(lowered, table, pb::STRATEGY_PRUNE);
      ASSERT_TRUE(actual) << seed << actual.error().Text() << request.DebugString();
      ASSERT_TRUE(*actual == *expected) << seed << request.DebugString();
      if ((*expected)[0].empty()) continue;
      ++by_scans[facts.groups_scanned.size()];
      ++answered[KindOfTop(request)];
    }
  }
  for (const char* kind : {"unordered", "COUNT DESC", "COUNT_ENTITIES DESC", "SUM", "SUM DESC",
                           "AVG", "AVG DESC", "MIN", "MIN DESC", "MAX", "MAX DESC"}) {
    EXPECT_GT(answered[kind], 5) << kind;
  }
  EXPECT_GT(by_scans[2], 10) << "a sample and a census should settle some";
  EXPECT_GT(by_scans[4], 10) << "some first guesses should be too bold, and some values negative";
}

// As if the table had far more facts than its buckets can tell apart.
TEST(Solve, ExchangesHashesWhenTooManyBucketsCouldHoldTheAnswer) {
  Facts facts(1);
  const Lowered lowered = Lower(facts.CommonestFive()).value();
  const ScanAll crowded = [&](const pb::Cuboid& cuboid) -> Result<Partial> {
    Partial partial = SC_TRY(facts.scan(cuboid));
    if (cuboid.has_sample()) {
      partial.tables[0] = {};
      partial.tables[1].aggregates[0].column.values[0] = 1 << 28;
    } else if (IsCensus(cuboid) && !SeeksRepeats(cuboid)) {
      std::ranges::fill(partial.tables[kRestSet].aggregates[0].bags[0].tally.bytes, 255);
    }
    return partial;
  };
  const auto actual = Solve(lowered, {}, {.scan = crowded}, pb::STRATEGY_PRUNE, facts.steps);
  EXPECT_TRUE(actual.transform(testing::CanonicalOf) == facts.Plainly(lowered).value());
  EXPECT_TRUE(facts.steps.at(1).starts_with("census"));
  EXPECT_TRUE(facts.steps.at(facts.steps.size() - 2).ends_with("hashes again"));
}

// As if a billion facts filled every bucket, and each large group were one entity's.
TEST(Solve, TakesOneCensusAndThenTheCoarsestHashesThatTheLastGroupAllows) {
  Facts facts(1);
  const Lowered lowered = Lower(facts.CommonestFive()).value();
  for (const auto& [rows, expected] :
       {std::pair<int, std::vector<std::uint32_t>>{2, {54}}, {30, {29}}, {200, {26}}}) {
    std::vector<std::uint32_t> bits;
    const ScanAll crowded = [&](const pb::Cuboid& cuboid) -> Result<Partial> {
      Partial partial = SC_TRY(facts.scan(cuboid));
      if (cuboid.has_sample()) {
        std::vector<States>& halves = partial.tables[0].aggregates;
        std::ranges::fill(halves[0].column.values, rows);
        std::ranges::fill(halves[1].column.values, 0);
        halves[1].column.values[0] = halves[1].column.values[1] = 3;  // So the census has a floor.
        partial.tables[1].aggregates[0].column.values[0] = 1'500'000'000;
      } else if (SeeksRepeats(cuboid)) {
        bits.push_back(64 - cuboid.screen().dropped_bits());
      } else if (IsCensus(cuboid)) {
        std::ranges::fill(partial.tables[kCandidatesSet].aggregates[0].column.values, rows);
        std::ranges::fill(partial.tables[kRestSet].aggregates[0].bags[0].tally.bytes, 255);
        if (HasFloor(cuboid)) partial.tables[kRestSet].aggregates[kFloorAt].column.values[0] = 1;
      }
      return partial;
    };
    facts.steps.clear();
    const auto actual = Solve(lowered, {}, {.scan = crowded}, pb::STRATEGY_PRUNE, facts.steps);
    EXPECT_TRUE(actual.transform(testing::CanonicalOf) == facts.Plainly(lowered).value());
    EXPECT_EQ(bits, expected);
    EXPECT_EQ(facts.steps.at(2), "hashes") << rows;
  }
}

// The sample makes the last group seem far larger than it is.
TEST(Solve, CountsOnceMoreIfTheFloorHidesTheLastGroup) {
  std::size_t counted_again = 0;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Facts facts(seed);
    const Lowered lowered = Lower(facts.CommonestFive()).value();
    const ScanAll boastful = [&](const pb::Cuboid& cuboid) -> Result<Partial> {
      Partial partial = SC_TRY(facts.scan(cuboid));
      for (States& half : partial.tables[0].aggregates) {
        if (cuboid.has_sample()) std::ranges::fill(half.column.values, 3000);
      }
      return partial;
    };
    const auto actual = Solve(lowered, {}, {.scan = boastful}, pb::STRATEGY_PRUNE, facts.steps);
    ASSERT_TRUE(actual.transform(testing::CanonicalOf) == facts.Plainly(lowered).value()) << seed;
    const auto censuses = std::ranges::count_if(
        facts.steps, [](const std::string& step) { return step.starts_with("census"); });
    ASSERT_LE(censuses, 2) << seed;
    counted_again += censuses - 1;
  }
  EXPECT_GT(counted_again, 3);
}

TEST(Census, AFloorBoundsEveryBucketAndEmptiesMost) {
  Facts facts(1);
  const std::array keys{ScreenKey{.expr = &facts.random->measures[0], .values = 1000},
                        ScreenKey{.expr = &facts.random->leaves[0], .values = 1000}};
  const auto rest_with = [&](std::uint32_t bucket_bits, std::uint64_t rows_for_a_floor) {
    pb::Cuboid census;
    *census.mutable_screen() = MakeScreen(keys, {}, bucket_bits);
    census.mutable_screen()->set_rows_for_a_floor(rows_for_a_floor);
    for (int set = 0; set <= kRestSet; ++set) census.add_sets();
    for (int at = 0; at <= (HasFloor(census) ? kFloorAt : 0); ++at) {
      census.add_aggregates()->set_function(at == 0 ? Aggregate::BUCKET_ROWS : Aggregate::COUNT);
      census.mutable_sets(kRestSet)->add_aggregates(at);
    }
    std::vector<States> rest = facts.scan(census).value().tables[kRestSet].aggregates;
    rest[0].bags[0].Sort();
    return rest;
  };
  for (const auto& [bucket_bits, floor] : {std::pair{13, 2}, {8, 20}, {3, 375}}) {
    const ValueBag whole = rest_with(bucket_bits, 0)[0].bags[0];
    const std::vector<States> floored = rest_with(bucket_bits, 3000 / floor);
    EXPECT_EQ(whole.total(), 3000);
    EXPECT_EQ(floored[kAllRowsAt].column.values[0], 3000);
    EXPECT_EQ(floored[kFloorAt].column.values[0], floor);
    ValueBag above;
    for (const auto [bucket, rows] : std::views::zip(whole.values, whole.counts)) {
      if (rows <= floor) continue;
      above.values.push_back(bucket);
      above.counts.push_back(rows - floor);
    }
    EXPECT_EQ(floored[0].bags[0].values, above.values);
    EXPECT_EQ(floored[0].bags[0].counts, above.counts);
    EXPECT_LT(above.values.size(), whole.values.size());
  }
}

TEST(Census, PacksATallyInFewBytesAndRefusesOneThatIsCutShort) {
  std::mt19937_64 random(1);
  for (const auto& [mean, most_bits] :
       {std::pair{0.0, 0.01}, {0.01, 0.2}, {0.5, 1.7}, {40.0, 7.2}}) {
    Tally tally;
    tally.Cover(-64, 100'000);
    std::poisson_distribution<int> rows(mean + 1e-9);
    for (std::uint8_t& cell : tally.bytes) cell = rows(random);
    tally.bytes.back() = 255;
    Packer out;
    PackTally(tally, out);
    const std::string packed = std::move(out).Finish();
    EXPECT_LT(8.0 * packed.size(), most_bits * tally.cells()) << mean;
    Unpacker in(packed);
    const Tally unpacked = UnpackTally(in);
    EXPECT_TRUE(in.finished() && unpacked.first == -64 && unpacked.bytes == tally.bytes) << mean;
    for (int i = 0; i < 200; ++i) {
      std::string damaged = packed.substr(0, random() % packed.size());
      Unpacker cut(damaged);
      UnpackTally(cut);
      EXPECT_FALSE(cut.ok());
      damaged = packed;
      damaged[random() % std::min<std::size_t>(packed.size(), 1 << (i % 16))] = random();
      Unpacker changed(damaged);
      EXPECT_EQ(UnpackTally(changed).bytes.size() % Tally::kStepBytes, 0);
    }
  }
}

TEST(Solve, SamplesALargeTableAgainIfItsLastGroupHasFewRowsInTheSample) {
  Facts facts(1);
  const Lowered lowered = Lower(facts.CommonestFive()).value();
  pb::Layout layout;
  layout.set_planned_rows(1'500'000'000);
  for (const auto& [rows, expected] :
       {std::pair<int, std::vector<int>>{100, {12}}, {32, {12, 10}}, {20, {12, 9}}, {2, {12, 7}}}) {
    std::vector<int> halvings;
    const ScanAll scan = [&](pb::Cuboid cuboid) -> Result<Partial> {
      if (!cuboid.has_sample()) return facts.scan(cuboid);
      halvings.push_back(static_cast<int>(cuboid.sample().halvings()));
      cuboid.mutable_sample()->set_halvings(0);
      Partial partial = SC_TRY(facts.scan(cuboid));
      const int more = 12 - halvings.back();
      for (States& half : partial.tables[0].aggregates) {
        std::ranges::fill(half.column.values, (rows / 2) << more);
      }
      partial.tables[1].aggregates[0].column.values[0] = 366'000 << more;
      return partial;
    };
    const auto actual = Solve(lowered, {.layout = layout, .slices = 4096}, {.scan = scan},
                              pb::STRATEGY_PRUNE, facts.steps);
    EXPECT_TRUE(actual.transform(testing::CanonicalOf) == facts.Plainly(lowered).value());
    EXPECT_EQ(halvings, expected);
  }
}

// Each slice has one large group, which a sample of any other slice can't see.
TEST(Solve, SamplesRowsWhereThatFindsTheGroupsOfSingleEntities) {
  Facts facts(1);
  const pb::Cuboid request = facts.CommonestFive();
  const Lowered lowered = Lower(request).value();
  for (const auto& [one_row_in, is_found] : {std::pair{4, true}, {100, false}}) {
    testing::RandomTable table(1);
    testing::Slices slices;
    for (std::int64_t slice = 16; slice < 32; ++slice) {
      const std::int64_t rows = 200 * slice;
      fragment::Facts own = table.Make(rows, 100, 100 * slice);
      Column& key = std::ranges::find(own.measures, static_cast<ColumnId>(request.keys(0).value()),
                                      &fragment::MeasureFacts::id)
                        ->column = {};
      for (std::int64_t row = 0; row < rows; ++row) {
        key.push_back(row % one_row_in == 0 ? slice : (slice << 16) + row);
        if (row % one_row_in == 0) own.entities[row] = own.entities[0];
      }
      slices.push_back(testing::SliceOf(table, own, slice));
    }
    std::int64_t sampled_rows = 0;
    const ScanAll scan = [&](const pb::Cuboid& cuboid) -> Result<Partial> {
      Partial partial = SC_TRY(testing::ScanSlices(cuboid, slices));
      if (cuboid.has_sample()) sampled_rows += partial.tables[1].aggregates[0].column.values[0];
      return partial;
    };
    std::vector<std::string> steps;
    const auto actual =
        Solve(lowered, {.slices = slices.size()}, {.scan = scan}, pb::STRATEGY_PRUNE, steps);
    EXPECT_TRUE(actual.transform(testing::CanonicalOf) ==
                testing::ScanAnswer(request, slices).value());
    EXPECT_EQ(std::ranges::contains(steps, "sample of rows"), is_found);
    EXPECT_EQ(steps.back().starts_with("census"), is_found);
    EXPECT_LT(sampled_rows, 10'000) << "of 75,200";
  }
}

TEST(Solve, GroupsOnlyTheHashesThatRepeatAndTheFirstTies) {
  std::map<std::string, int> taken;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Facts facts(seed);
    facts.random->functions = {Aggregate::COUNT, Aggregate::COUNT, Aggregate::COUNT_ENTITIES,
                               Aggregate::COUNT_DISTINCT, Aggregate::SUM};
    for (int i = 0; i < 60; ++i) {
      pb::Cuboid request = facts.TopRequest();
      if (request.aggregates().empty()) continue;
      for (std::size_t more = facts.random->Below(4); more > 0; --more) {
        request.mutable_sets(0)->add_keys(request.keys_size());
        request.mutable_top()->add_order()->set_index(request.keys_size());
        *request.add_keys() = more % 2 == 0 ? facts.Ranks() : facts.random->measures[more];
      }
      request.mutable_top()->mutable_order(0)->set_descending(true);
      request.mutable_top()->set_limit(facts.random->Below(i % 2 == 0 ? 6 : 400));
      const Lowered lowered = Lower(request).value();
      const auto expected = facts.Plainly(lowered);
      if (!expected || ChooseStrategy(lowered, {}, pb::STRATEGY_HASHES) != pb::STRATEGY_HASHES) {
        continue;
      }
      // The sample may name no candidate, and the nodes take few hashes at once and list few.
      const std::size_t most_rows = i % 3 == 0 ? 500 : SIZE_MAX;
      const auto scan = [&](const pb::Cuboid& cuboid) -> Result<Partial> {
        Partial partial = SC_TRY(facts.scan(cuboid));
        if (cuboid.has_sample() && i % 4 != 0) partial.tables[0] = {};
        return partial;
      };
      const auto scan_if_small = [&](const pb::Cuboid& cuboid) -> Result<Partial> {
        if (SeeksRepeats(cuboid) && i % 5 != 0) return Fail(code::kOutOfMemory, "too many");
        return scan(cuboid);
      };
      const auto shares = [&](pb::Cuboid asked, const ShareKeys& keys) {
        if (!SeeksRepeats(asked)) return facts.InShares(asked, keys, SIZE_MAX);
        if (i % 7 < 4) asked.mutable_screen()->mutable_repeats()->set_most_listed(i % 7);
        return facts.InShares(asked, keys, most_rows);
      };
      facts.steps.clear();
      const auto actual =
          Solve(lowered, {}, {.scan = scan, .scan_if_small = scan_if_small, .shares = shares},
                pb::STRATEGY_HASHES, facts.steps);
      ASSERT_TRUE(actual) << seed << actual.error().Text() << request.DebugString();
      ASSERT_TRUE(testing::CanonicalOf(*actual) == *expected) << seed << request.DebugString();
      for (const std::string& step : facts.steps) ++taken[step];
      taken["passes"] += std::ranges::count(facts.steps, "exchange of hashes") > 3;
    }
  }
  for (const char* step : {"hashes", "exchange of hashes", "passes",
                           "first values with a count of 1", "first values with a count of 2"}) {
    EXPECT_GT(taken[step], 5) << step;
  }
}

// The nodes may list few hashes, and then it must give the right answer or none.
TEST(Solve, GroupsTheCoarseHashesThatCouldReachTheLastGroup) {
  std::map<std::string, int> outcomes;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Facts facts(seed);
    facts.random->functions = {Aggregate::COUNT, Aggregate::COUNT_ENTITIES};
    for (int i = 0; i < 40; ++i) {
      pb::Cuboid request = facts.TopRequest();
      if (request.aggregates().empty()) continue;
      request.mutable_top()->mutable_order(0)->set_descending(true);
      const Lowered lowered = Lower(request).value();
      const auto expected = facts.Plainly(lowered);
      if (!expected || ChooseStrategy(lowered, {}, pb::STRATEGY_HASHES) != pb::STRATEGY_HASHES) {
        continue;
      }
      const Nodes nodes{.scan = facts.scan,
                        .scan_if_small = [&](const pb::Cuboid& cuboid) -> Result<Partial> {
                          if (SeeksRepeats(cuboid)) return Fail(code::kOutOfMemory, "too many");
                          return facts.scan(cuboid);
                        },
                        .shares =
                            [&](pb::Cuboid asked, const ShareKeys& keys) {
                              if (i % 2 == 0)
                                asked.mutable_screen()->mutable_repeats()->set_most_listed(i);
                              return facts.InShares(asked, keys, SIZE_MAX);
                            }};
      facts.steps.clear();
      // With one value for each key, many groups share a hash.
      const auto keys = ScreenKeysOf(lowered, CommonKeys(lowered), {});
      const auto actual =
          SolveByHashes(lowered, {.table = {}, .nodes = nodes, .steps = facts.steps}, keys, {},
                        3000, i % 3 == 0 ? Hashes{.rows_by_chance = 16} : kCoarseHashes);
      ASSERT_TRUE(actual) << seed << actual.error().Text() << request.DebugString();
      ASSERT_TRUE(!*actual || testing::CanonicalOf(**actual) == *expected)
          << seed << request.DebugString();
      const auto scans = std::ranges::count_if(
          facts.steps, [](const std::string& step) { return step.ends_with("again"); });
      ++outcomes[*actual ? std::to_string(scans) : "none"];
    }
  }
  for (const char* outcome : {"none", "1", "2"}) EXPECT_GT(outcomes[outcome], 3) << outcome;
}

TEST(Census, ExchangesAHashInFewBits) {
  constexpr std::size_t kRows = 1 << 17;
  for (const auto& [bits, most_sent] : {std::pair{24, 11}, {63, 51}}) {
    pb::Cuboid census;
    census.mutable_screen()->set_dropped_bits(64 - bits);
    census.mutable_screen()->mutable_repeats()->set_end(1 << kStretchBits);
    census.add_aggregates()->set_function(Aggregate::BUCKET_ROWS);
    census.add_sets()->add_aggregates(0);
    Partial partial{.tables = {{.rows = 1, .aggregates = {EmptyStates(StateKind::kValues, 1)}}}};
    std::mt19937_64 random(1);
    WorkVector<std::int64_t>& hashes = partial.tables[0].aggregates[0].bags[0].loose;
    hashes.resize(bits == 24 ? 0 : kRows / 2, 7);  // A large group that was no candidate.
    while (hashes.size() < kRows) hashes.push_back(random() >> (64 - bits));
    std::size_t bytes = 0;
    ValueBag joined;
    const std::vector<Partial> pieces = Cut(census, partial, {}, 0, 33).value();
    for (const Partial& piece : pieces) {
      bytes += Encode(piece).size();
      joined.Add(piece.tables[0].aggregates[0].bags[0]);
    }
    std::ranges::sort(hashes);
    std::ranges::sort(joined.loose);
    EXPECT_TRUE(joined.loose == hashes);
    EXPECT_LT(8 * bytes, most_sent * kRows);
  }
}

TEST(Solve, TakesMorePassesUntilTheGroupsFit) {
  std::map<bool, int> by_retries;
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    Facts facts(seed);
    facts.random->functions = kComparable;
    facts.random->functions.push_back(Aggregate::MODE);
    for (int i = 0; i < 30; ++i) {
      const pb::Cuboid request = i % 2 == 0 ? facts.TopRequest() : facts.random->Request();
      const Lowered lowered = Lower(request).value();
      const auto expected = facts.Plainly(lowered);
      if (!expected || CommonKeys(lowered).empty()) continue;
      const std::size_t most_rows = request.sets_size() == 1 ? 100 : SIZE_MAX;
      const auto strategy = i % 3 == 0 ? pb::STRATEGY_PASSES : pb::STRATEGY_EXCHANGE;
      const auto actual = facts.Solved(lowered, {}, strategy, most_rows);
      ASSERT_TRUE(actual) << seed << actual.error().Text() << request.DebugString();
      ASSERT_TRUE(*actual == *expected) << seed << request.DebugString();
      if (facts.steps.size() > 1) ++by_retries[facts.steps.size() > 5];
    }
  }
  EXPECT_GT(by_retries[false], 5);
  EXPECT_GT(by_retries[true], 5);
}

TEST(Solve, SettlesTiesByTheRanksOfLabels) {
  Facts facts(1);
  pb::Cuboid request;
  *request.add_keys() = facts.Ranks();
  request.mutable_keys(0)->mutable_map()->set_null_to(0);
  for (std::int64_t& label : *request.mutable_keys(0)->mutable_map()->mutable_to()) label &= 1;
  request.add_sets()->add_keys(0);
  request.mutable_top()->set_limit(1);
  request.mutable_top()->add_order()->set_ranks(std::string("\1\0\0\0\0\0\0\0", 8));
  pb::Cuboid last = request;
  last.mutable_top()->mutable_order(0)->clear_ranks();
  last.mutable_top()->mutable_order(0)->set_descending(true);
  const auto expected = facts.Plainly(Lower(last).value()).value();
  for (const auto strategy : {pb::STRATEGY_AUTO, pb::STRATEGY_FIRST_VALUES, pb::STRATEGY_PASSES}) {
    EXPECT_TRUE(facts.Solved(Lower(request).value(), {}, strategy) == expected) << strategy;
  }
}

TEST(Solve, FindsTiedGroupsAmongTheFirstValuesOfAKey) {
  pb::Layout layout;
  layout.mutable_values()->resize(100, 100);
  std::map<std::string, int> answered;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Facts facts(seed);
    layout.set_planned_rows(seed % 3 == 0 ? 100'000'000 : 1'000'000);  // The larger is sampled.
    facts.random->functions = kComparable;
    for (int i = 0; i < 100; ++i) {
      pb::Cuboid request = facts.TopRequest();
      request.mutable_sets(0)->add_keys(request.keys_size());
      *request.add_keys() = facts.random->measures[facts.random->Below(6)];
      if (i % 3 == 0) *request.mutable_keys(0) = facts.Ranks();
      const Lowered lowered = Lower(request).value();
      const auto expected = facts.Plainly(lowered);
      if (!expected || DropsGroups(lowered.cuboid)) continue;
      const TableEstimates table{.layout = layout};
      if (!SuitsFirstValues(lowered, table, true)) continue;
      const auto actual = SolveByFirstValues(
          lowered, {.table = table, .nodes = {.scan = facts.scan}, .steps = facts.steps});
      ASSERT_TRUE(actual) << seed << actual.error().Text() << request.DebugString();
      if (!*actual) continue;
      ASSERT_TRUE(testing::CanonicalOf(**actual) == *expected) << seed << request.DebugString();
      answered[KindOfTop(request)] += (*expected)[0].empty() ? 0 : 1;
    }
  }
  for (const char* kind : {"key", "COUNT", "COUNT_ENTITIES", "SUM", "SUM DESC", "AVG DESC", "MIN",
                           "MIN DESC", "MAX", "MAX DESC"}) {
    EXPECT_GT(answered[kind], 1) << kind;
  }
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
      ASSERT_TRUE(facts.Solved(lowered, {}, pb::STRATEGY_AUTO) == *expected)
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

TEST(Solve, PrunesOnlyWhereTheLayoutExpectsManyGroups) {
  Facts facts(1);
  pb::Cuboid request;
  *request.add_keys() = facts.random->leaves[0];
  request.add_aggregates()->set_function(Aggregate::COUNT);
  request.add_sets()->add_keys(0);
  request.mutable_sets(0)->add_aggregates(0);
  request.mutable_top()->set_limit(1);
  request.mutable_top()->add_order()->set_is_aggregate(true);
  request.mutable_top()->mutable_order(0)->set_descending(true);
  for (const auto& [values, strategy] :
       {std::pair{1000, pb::STRATEGY_ALL_GROUPS}, {1'000'000, pb::STRATEGY_PRUNE}}) {
    pb::Layout layout;
    layout.set_planned_rows(10'000'000);
    layout.mutable_values()->resize(100, values);
    EXPECT_EQ(ChooseStrategy(Lower(request).value(), {.layout = layout}), strategy);
  }
}

}  // namespace
}  // namespace shellcube::query
