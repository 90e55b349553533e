#include "query/expression/expression.h"

#include <gtest/gtest.h>

#include <format>

#include "fragment/every_target.h"
#include "query/random_cuboid.h"

namespace shellcube::query {
namespace {

using pb::Expr;
using testing::RandomCuboids;

class Operators : public testing::EveryTarget {};
SC_RUN_ON_EVERY_TARGET(Operators);

TEST_P(Operators, GiveWhatEachRowGivesAloneAndFailOnlyIfOneDoes) {
  std::size_t failures = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    testing::RandomTable table(seed);
    const std::vector<testing::Row> rows =
        testing::RowsOf(table.Make(1 + table.Below(seed % 2 == 0 ? 20 : 200), 10));
    std::map<ColumnId, Column> columns;
    for (const testing::Row& row : rows) {
      for (const auto& [id, value] : row) columns[id].push_back(value);
    }
    const LeafReader read = [&](const Expr& leaf) -> const Column& {
      return columns.at(static_cast<ColumnId>(leaf.value()));
    };
    RandomCuboids random(seed, table.schema, rows);
    for (int i = 0; i < 300; ++i) {
      pb::Cuboid cuboid;
      const Expr& expr = *cuboid.add_keys() =
          i % 3 == 0 ? random.Condition(3) : random.Number(i % 3 == 1, 3);
      ASSERT_TRUE(Validate(cuboid)) << expr.DebugString();
      Column expected;
      std::set<std::string> errors;
      for (const testing::Row& row : rows) {
        const Result<Value> value = testing::NaiveEvaluate(expr, {&row});
        value ? expected.push_back(*value) : void(errors.insert(value.error().sqlstate));
      }
      const Result<Column> actual = Evaluate(expr, rows.size(), read);
      if (errors.empty()) {
        ASSERT_TRUE(actual == expected) << seed << expr.DebugString();
      } else {
        ASSERT_TRUE(!actual && errors.contains(actual.error().sqlstate))
            << seed << expr.DebugString();
        ASSERT_TRUE(CanFail(expr));
        ++failures;
      }
    }
  }
  EXPECT_GT(failures, 300);
}

TEST(Validate, RefusesWhatCouldCrashAnEvaluation) {
  const Expr one = RandomCuboids::Node(Expr::CONSTANT, false, {}, 1);
  Expr unordered = RandomCuboids::Node(Expr::IN_SET, false, {one});
  unordered.mutable_set()->add_bounds(1);
  Expr short_map = RandomCuboids::Node(Expr::LOOKUP, false, {one});
  short_map.mutable_map()->add_from(1);
  for (const Expr& key :
       {Expr(), RandomCuboids::Node(Expr::ADD, false, {one}),
        RandomCuboids::Node(Expr::ADD, true, {one, one}),
        RandomCuboids::Node(Expr::CASE, false, {one, one}),
        RandomCuboids::Node(Expr::ENTITY_AGGREGATE, false, {}), unordered, short_map}) {
    pb::Cuboid cuboid;
    *cuboid.add_keys() = key;
    EXPECT_EQ(Validate(cuboid).error_or(Error()).sqlstate, code::kProtocol) << key.DebugString();
  }

  pb::Cuboid unknown_key;
  unknown_key.add_sets()->add_keys(0);
  EXPECT_EQ(Validate(unknown_key).error_or(Error()).sqlstate, code::kProtocol);

  pb::Cuboid deep;
  *deep.mutable_filter() = one;
  for (int i = 0; i < kMaxExprDepth; ++i) {
    *deep.mutable_filter() = RandomCuboids::Node(Expr::NOT, false, {deep.filter()});
  }
  EXPECT_EQ(Validate(deep).error_or(Error()).sqlstate, code::kLimit);
}

}  // namespace
}  // namespace shellcube::query
