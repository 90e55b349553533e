#include "query/cuboid/parts.h"

#include <gtest/gtest.h>

#include "query/cuboid/building.h"
#include "query/cuboid/forecast.h"
#include "query/merge/finish.h"
#include "query/merge/grouping.h"
#include "query/random_cuboid.h"
#include "query/scanned.h"

namespace shellcube::query {
namespace {

int CellsOf(const pb::Cuboid& request) {
  int cells = 0;
  for (const pb::GroupingSet& set : request.sets()) cells += std::max(set.aggregates_size(), 1);
  return cells;
}

// Orders by the first aggregate and tests it, if every set has it.
void AddTop(pb::Cuboid& request) {
  pb::Cuboid topped = request;
  topped.mutable_top()->set_limit(3);
  topped.mutable_top()->add_order()->set_is_aggregate(true);
  *topped.add_having()->mutable_set() = IsAtLeast({}, 2).set();
  if (Validate(topped)) request = topped;
}

TEST(Parts, PartsWhoseGroupsDifferAreAnError) {
  pb::Cuboid request;
  *request.add_keys() = Node(pb::Expr::COLUMN, false);
  pb::GroupingSet& set = *request.add_sets();
  set.add_keys(0);
  for (const std::uint32_t aggregate : {0, 1}) {
    request.add_aggregates()->set_function(pb::Aggregate::COUNT);
    set.add_aggregates(aggregate);
  }
  std::int64_t label = 0;
  const auto answer = SolveInParts(request, 1 << 20, [&](const pb::Cuboid& part) -> Result<Answer> {
    if (CellsOf(part) > 1) return Fail(code::kOutOfMemory, "too large");
    Column one;
    one.push_back(++label);
    return Answer{.tables = {{.rows = 1, .keys = {one}, .aggregates = {{.column = one}}}}};
  });
  EXPECT_TRUE(answer.error().Is(code::kProtocol));
}

TEST(Parts, GiveWhatTheWholeWouldHoweverFewFit) {
  int compared = 0;
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    testing::RandomTable table(seed);
    const fragment::Facts facts = table.Make(400, 50, 0);
    const testing::Slices slices = {testing::SliceOf(table, facts),
                                    testing::SliceOf(table, table.Make(400, 50, 50))};
    const std::vector<testing::Row> rows = testing::RowsOf(facts);
    testing::RandomCuboids random(seed, table.schema, rows);
    for (int i = 0; i < 60; ++i) {
      pb::Cuboid request = random.Request();
      if (i % 2 == 0) AddTop(request);
      const auto expected = testing::ScanAnswer(request, slices);
      if (!expected || !CanBeCut(request)) continue;
      const SolvePart solve = [&](const pb::Cuboid& part) -> Result<Answer> {
        if (CellsOf(part) > 1 + (i % 4)) return Fail(code::kOutOfMemory, "too large");
        const Lowered lowered = SC_TRY(Lower(part));
        return Finish(lowered, SC_TRY(testing::ScanSlices(lowered.cuboid, slices)));
      };
      const auto actual = SolveInParts(request, UINT64_MAX, solve);
      ASSERT_TRUE(actual.transform(testing::CanonicalOf) == *expected)
          << seed << actual.error_or(Error{}).cause << request.DebugString();
      ++compared;
    }
  }
  EXPECT_GT(compared, 300);
}

TEST(Forecast, NeverCountsMoreGroupsThanACubeHasAndIsExactForAFullOne) {
  constexpr int kKeys = 9;
  pb::Cuboid request;
  for (int chosen = (1 << kKeys) - 1; chosen >= 0; --chosen) {
    pb::GroupingSet& set = *request.add_sets();
    for (int key = 0; key < kKeys; ++key) {
      if ((chosen >> key) % 2 == 1) set.add_keys(key);
    }
  }
  // Each key is NULL, 7, 8 or 9. One combination in `step` occurs.
  for (const int step : {1, 11}) {
    AnswerTable finest{.keys = std::vector<Column>(kKeys)};
    for (int cell = 0; cell < 1 << (2 * kKeys); cell += step, ++finest.rows) {
      for (int key = 0; key < kKeys; ++key) {
        const int digit = (cell >> (2 * key)) % 4;
        finest.keys[key].push_back(digit == 0 ? Value() : Value(6 + digit));
      }
    }
    Forecast forecast(request);
    ASSERT_TRUE(forecast.Add(request.sets(0), finest));
    if (step == 1) {
      EXPECT_EQ(forecast.least_rows(), 1'953'125);  // Each key has four values, or is left out.
      continue;
    }
    std::uint64_t rows = 0;
    for (const pb::GroupingSet& set : request.sets()) {
      std::vector<const Column*> keys;
      for (const std::uint32_t key : set.keys()) keys.push_back(&finest.keys[key]);
      rows += GroupRows(keys, finest.rows).groups();
    }
    EXPECT_GT(forecast.least_rows(), finest.rows);
    EXPECT_LE(forecast.least_rows(), rows);
  }
}

TEST(Parts, TheKeysOfAFewRowsCanRefuseACostlyCube) {
  pb::Cuboid request;
  request.add_aggregates()->set_function(pb::Aggregate::COUNT_ENTITIES);
  for (int set = 0; set < 200; ++set) {
    request.add_sets()->add_keys(0);
    request.mutable_sets(set)->add_aggregates(0);
  }
  for (const std::size_t groups : {50'000, 50'001}) {
    const Status checked = CheckFewRows(request, [&](const pb::Cuboid& part) {
      Answer answer{.tables = {{.rows = part.row_limit(), .keys = {{}}}}};
      for (std::size_t row = 0; row < part.row_limit(); ++row) {
        answer.tables[0].keys[0].push_back(static_cast<std::int64_t>(row % groups));
      }
      return answer;
    });
    EXPECT_EQ(checked.has_value(), 200 * groups <= kMaxAnswerRows);
  }
}

TEST(Parts, StopAtTheFirstSetsThatShowTheAnswerToBeTooLarge) {
  pb::Cuboid request;
  for (int set = 0; set < 4096; ++set) request.add_sets()->mutable_keys()->resize(set % 13, 0);
  int sets_solved = 0;
  const SolvePart solve = [&](const pb::Cuboid& part) {
    Answer answer;
    for (const pb::GroupingSet& set : part.sets()) {
      answer.tables.push_back({.rows = std::size_t{1} << (10 + set.keys_size()), .keys = {{}}});
      ++sets_solved;
    }
    return answer;
  };
  EXPECT_TRUE(SolveInParts(request, UINT64_MAX, solve).error().Is(code::kLimit));
  EXPECT_EQ(sets_solved, 3);
  EXPECT_TRUE(SolveInParts(request, 1 << 20, solve).error().Is(code::kOutOfMemory));
  EXPECT_EQ(sets_solved, 4);
}

}  // namespace
}  // namespace shellcube::query
