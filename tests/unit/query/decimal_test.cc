// The vector kernels must agree with the exact arithmetic, which test_long_numerics.py compares
// with PostgreSQL.
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <bit>
#include <cmath>
#include <random>

#include "base/column.h"
#include "query/decimal/exact.h"
#include "query/decimal/kernels.h"
#include "query/decimal/recall.h"

namespace shellcube::query::decimal {
namespace {

using Step = pb::DecimalStep;

// Each number has a scale and two pieces.
pb::Expr Program(Step::Op op, std::uint32_t value) {
  pb::Expr expr;
  Step last;
  last.set_op(op);
  last.set_value(value);
  for (int i = 0; i < OperandsOf(last); ++i) expr.add_steps()->set_value(2);
  for (int i = 0; i < 3 * OperandsOf(last); ++i) expr.add_args();
  if (op == Step::DOUBLE) expr.add_args()->set_is_double(true);
  *expr.add_steps() = last;
  return expr;
}

std::int64_t TenTo(std::uint64_t exponent) { return exponent == 0 ? 1 : 10 * TenTo(exponent - 1); }

// Often round, or nearly, since scales and ties depend on that.
std::array<std::int64_t, 3> Draw(std::mt19937_64& random) {
  const auto below = [&](std::uint64_t digits) {
    return static_cast<std::int64_t>(random() % TenTo(random() % (digits + 1)));
  };
  const std::int64_t sign = random() % 8 == 0 ? -1 : 1;
  const auto scale = static_cast<std::int64_t>(random() % 9);
  const auto nudge = static_cast<std::int64_t>(random() % 3) - 1;
  switch (random() % 5) {
    case 0:
      return {16 + scale, sign * below(6), sign * static_cast<std::int64_t>(random() % kLimbUnit)};
    case 1:
      return {12 + scale, 0, (sign * below(3) * TenTo(15)) + nudge};
    case 2:
      return {scale, 0, TenTo(scale) + (nudge * TenTo(random() % 9)) + (sign * below(1))};
    default:
      return {scale, 0, sign * below(10)};
  }
}

// Often a short decimal, a half in the sixteenth digit, or a neighbour of one of those.
std::int64_t DrawDouble(std::mt19937_64& random) {
  const std::array digits{random() % 1000, random() % TenTo(17), (10 * (random() % TenTo(15))) + 5,
                          std::uint64_t{1}};
  const double size = static_cast<double>(digits[random() % digits.size()]) /
                      std::pow(random() % 4 == 0 ? 2 : 10, static_cast<int>(random() % 30) - 4);
  const auto nudge = static_cast<std::int64_t>(random() % 2 * (random() % 9)) - 1;
  return EncodeDouble(random() % 4 == 0 ? -size : size) + nudge;
}

void ExpectParts(const Number& right, const Parts& parts, std::size_t row) {
  Number sum;
  for (int limb = kHigh; limb <= kLastDecimals; ++limb) {
    EXPECT_GE(parts[limb][row] * right.sign(), 0);
    EXPECT_LT(std::abs(parts[limb][row]), kLimbUnit);
    sum = sum + Number(parts[limb][row], (limb - kWhole) * kLimbDigits);
  }
  EXPECT_TRUE(sum == right);
  EXPECT_EQ(parts[kScale][row], right.scale());
  EXPECT_EQ(parts[kDouble][row], EncodeDouble(right.ToDouble()));
}

// Returns how many of 64 rows the kernels proved.
int CheckWord(Step::Op op, std::mt19937_64& random) {
  const pb::Expr expr = Program(op, random() % 2 * (random() % 7));
  const std::int64_t value = expr.steps().rbegin()->value();
  std::array<std::array<std::int64_t, 64>, 6> columns{};
  for (std::size_t row = 0; row < 64; ++row) {
    for (const std::size_t first : {0, 3}) {
      const bool is_fixed = op == Step::POWER && first != 0 && value != 0;
      const auto drawn = is_fixed ? std::array<std::int64_t, 3>{0, 0, value} : Draw(random);
      for (std::size_t i = 0; i < 3; ++i) columns[first + i][row] = drawn[i];
    }
    if (op == Step::DOUBLE) columns[0][row] = DrawDouble(random);
  }
  std::vector<Input> args(expr.args_size());
  for (std::size_t i = 0; i < args.size(); ++i) args[i].values = columns[i].data();
  std::array<std::array<std::int64_t, 64>, kPartCount> room{};
  Parts parts;
  for (std::size_t part = 0; part < kPartCount; ++part) parts[part] = room[part].data();
  const Word proven = ~EvaluateWord(expr, args, 0, ~Word{0}, parts);
  for (Word left = proven; left != 0 && !testing::Test::HasFailure(); left &= left - 1) {
    const std::size_t row = std::countr_zero(left);
    std::vector<std::int64_t> values(args.size());
    std::ranges::transform(args, values.begin(), [&](Input arg) { return arg[row]; });
    const Result<Numeric> right = EvaluateExactly(expr, values);
    if (right) ExpectParts(right->number, parts, row);
    EXPECT_TRUE(right && !testing::Test::HasFailure())
        << Step::Op_Name(op) << ' ' << value << testing::PrintToString(values);
  }
  return std::popcount(proven);
}

TEST(Decimals, KernelsGiveOnlyExactResults) {
  const char* given = std::getenv("SHELLCUBE_FUZZ_ROUNDS");
  const int rounds = given != nullptr ? std::stoi(given) : 60;
  std::mt19937_64 random(1);
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (int op = Step::ADD; op <= Step::Op_MAX && !HasFailure(); ++op) {
      int proven = 0;
      for (int round = 0; round < rounds; ++round)
        proven += CheckWord(static_cast<Step::Op>(op), random);
      EXPECT_GT(proven, rounds * 64 / 4) << Step::Op_Name(op);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Decimals, DoublesKeepFifteenDigits) {
  const auto expect = [](double value, std::int64_t digits, int scale) {
    const Numeric got = EvaluateExactly(Program(Step::DOUBLE, 0), {{EncodeDouble(value)}}).value();
    EXPECT_EQ(got.number.Digits(), digits) << value;
    EXPECT_EQ(got.number.scale(), scale) << value;
  };
  expect(-0.0, 0, 0);
  expect(0.1 + 0.2, 3, 1);
  expect(-1500, -1500, 0);
  expect(1.25e-20, 125, 22);
  expect(100'000'000'000'000.5, 100'000'000'000'000, 0);
  expect(100'000'000'000'001.5, 100'000'000'000'002, 0);
  expect(1'234'567'890'123'456'789.0, 1'234'567'890'123'460'000, 0);
}

TEST(Decimals, RecalledOnesEqualComputedOnes) {
  constexpr std::size_t kRows = 256;
  pb::Expr expr = Program(Step::DIVIDE, 0);
  expr.set_value(kIsNarrow);
  std::array<std::array<std::int64_t, kRows>, 6> columns{};
  columns[2].fill(7);
  std::vector<Input> args;
  for (const auto& column : columns) args.push_back({column.data(), Input::kConstant});
  args.back() = {columns.back().data()};
  using Room = std::array<std::array<std::int64_t, kRows>, kScale + 1>;
  const auto parts_of = [](Room& room) {
    Parts parts{};
    std::ranges::transform(room, parts.begin(), [](auto& part) { return part.data(); });
    return parts;
  };
  std::mt19937_64 random(1);
  Recall recall;
  Room got;
  Room right;
  std::array<Word, kRows / 64> wanted{};
  for (int round = 0; round < 300; ++round) {
    std::ranges::generate(wanted, std::ref(random));
    for (std::size_t row = 0; row < kRows; ++row) {
      // Only the first word is sampled, so the others' values may share a place.
      const std::uint64_t laps = row < 64 ? 0 : random() % 3;
      columns.back()[row] = static_cast<std::int64_t>((random() % 900) + (laps << 12)) - 450;
      if (columns.back()[row] == 0) wanted[row / 64] &= ~(Word{1} << (row % 64));
    }
    ASSERT_TRUE(recall.Evaluate(expr, args, wanted, parts_of(got)));
    ASSERT_TRUE(Evaluate(expr, args, wanted, parts_of(right)));
    ASSERT_EQ(got, right);
  }
  EXPECT_GT(recall.memory_bytes(), 0);
  wanted[0] = 1;
  columns.back()[0] = 0;
  EXPECT_EQ(recall.Evaluate(expr, args, wanted, parts_of(got)).error().sqlstate, "22012");
}

TEST(Decimals, ProgramsMustUseTheirStackAndArgumentsExactly) {
  const auto is_valid_after = [](auto change) {
    pb::Expr expr = Program(Step::DIVIDE, 0);
    change(expr);
    return IsValid(expr);
  };
  EXPECT_TRUE(is_valid_after([](pb::Expr&) {}));
  EXPECT_FALSE(is_valid_after([](pb::Expr& expr) { expr.mutable_args()->RemoveLast(); }));
  EXPECT_FALSE(is_valid_after([](pb::Expr& expr) { expr.mutable_steps()->RemoveLast(); }));
  EXPECT_FALSE(is_valid_after([](pb::Expr& expr) { expr.add_steps()->set_op(Step::ADD); }));
  EXPECT_FALSE(is_valid_after([](pb::Expr& expr) { expr.set_value(kPartCount); }));
}

}  // namespace
}  // namespace shellcube::query::decimal
