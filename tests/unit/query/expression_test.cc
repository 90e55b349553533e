#include "query/expression/expression.h"

#include <gtest/gtest.h>

#include <format>

#include "fragment/every_target.h"
#include "query/expression/quotient.h"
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

TEST_P(Operators, DivideDecimalsAsOneRowDoes) {
  std::mt19937_64 random(1);
  // Round numbers and those just under them make the carries.
  const auto draw = [&](int most_digits) {
    const auto power = static_cast<std::int64_t>(std::pow(10, random() % most_digits));
    const auto magnitude = static_cast<std::int64_t>(
        random() % 2 == 0 ? random() % (10 * power) : power * (1 + random() % 4) - random() % 2);
    return random() % 4 == 0 ? -magnitude : magnitude;
  };
  for (int round = 0; round < 400; ++round) {
    const auto value =
        static_cast<std::int64_t>(round % 4 | random() % 7 << 8 | random() % 5 << 16);
    std::array<Column, 2> sides;
    std::vector<std::int64_t> expected;
    while (expected.size() < 500) {
      const std::int64_t a = draw(14);
      const std::int64_t b = draw(10);
      const Value part = b == 0 ? Value() : QuotientPart(QuotientForm(value), a, b);
      if (!part) continue;
      sides[0].push_back(a);
      sides[1].push_back(b);
      expected.push_back(*part);
    }
    const auto leaf = [](int id) { return RandomCuboids::Node(Expr::COLUMN, false, {}, id); };
    const Result<Column> found = Evaluate(
        RandomCuboids::Node(Expr::QUOTIENT, false, {leaf(0), leaf(1)}, value), expected.size(),
        [&](const Expr& side) -> const Column& { return sides[side.value()]; });
    ASSERT_TRUE(found);
    ASSERT_TRUE(std::ranges::equal(found->values, expected)) << round;
  }
}

// The expected quotients are PostgreSQL's.
TEST(Quotient, HasTheDigitsAndScaleOfNumericDivision) {
  const auto parts = [](std::int64_t x, int x_scale, std::int64_t y, int y_scale) {
    std::vector<Value> all;
    for (int part = 0; part < 4; ++part) {
      all.push_back(QuotientPart(QuotientForm(part | x_scale << 8 | y_scale << 16), x, y));
    }
    return all;
  };
  using Parts = std::vector<Value>;
  EXPECT_EQ(parts(2, 0, 3, 0), (Parts{0, 666666666666666666, 670000000000000000, 20}));
  EXPECT_EQ(parts(-14050, 2, 7, 0), (Parts{-20, -71428571428571400, 0, 16}));
  EXPECT_EQ(parts(0, 2, 5, 0), (Parts{0, 0, 0, 20}));
  EXPECT_EQ(parts(199999999999999999, 0, 20000000000000000, 0), (Parts{10, 0, 0, 16}));
  EXPECT_EQ(parts(INT64_MAX, 0, 1, 1)[0], std::nullopt);
}

TEST(Quotient, AsADoubleIsTheNearestToItsDigits) {
  std::mt19937_64 random(2);
  const auto draw = [&] {
    return static_cast<std::int64_t>(1 + (random() >> (2 + random() % 62)));
  };
  for (int round = 0; round < 200'000; ++round) {
    const auto scales = static_cast<std::int64_t>(random() % 9 << 8 | random() % 9 << 16);
    const auto part = [&, a = draw(), b = draw()](int number) {
      return QuotientPart(QuotientForm(number | scales), a, b).value_or(-1);
    };
    if (part(0) < 0) continue;
    const double nearest = std::stod(std::format("{}.{:018}{:018}", part(0), part(1), part(2)));
    ASSERT_EQ(part(QuotientForm::kDouble), EncodeDouble(nearest)) << round;
  }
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
