#include "base/exact_sum.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <limits>
#include <random>

namespace shellcube {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr double kMax = std::numeric_limits<double>::max();

// Finite, with exponents that are sometimes close together and sometimes anywhere.
double RandomDouble(std::mt19937_64& random, int spread) {
  const auto mantissa = static_cast<double>(static_cast<std::int64_t>(random()) >> (random() % 64));
  return std::ldexp(mantissa, static_cast<int>(random() % spread) - (spread / 2) - 110);
}

double SumOf(std::initializer_list<double> values) {
  ExactSum sum;
  for (const double value : values) sum.Add(value);
  return sum.Round();
}

TEST(ExactSum, RoundsOnceAsTheProcessorDoes) {
  std::mt19937_64 random(1);
  for (int i = 0; i < 200'000; ++i) {
    const int spread = std::array{4, 120, 2100}[i % 3];
    const double a = RandomDouble(random, spread);
    const double b = RandomDouble(random, spread);
    const double c = RandomDouble(random, spread);
    ASSERT_EQ(SumOf({a, b}), a + b) << a << " " << b;
    ExactSum fused;
    fused.Add(c);
    fused.AddProduct(a, b);
    ASSERT_EQ(fused.Round(), std::fma(a, b, c)) << a << " " << b << " " << c;
  }
}

TEST(ExactSum, LosesNothingInAnyOrderOrThroughItsStoredForm) {
  EXPECT_TRUE(rc::check([](std::uint64_t seed) {
    std::mt19937_64 random(seed);
    const int spread = 1 + static_cast<int>(random() % 2100);
    const double survivor = RandomDouble(random, spread);
    std::vector<double> values = {survivor};
    for (int i = 0; i < 300; ++i) {
      values.push_back(RandomDouble(random, spread));
      values.push_back(-values.back());
    }
    std::ranges::shuffle(values, random);
    std::vector<ExactSum> parts(1 + (random() % 9));
    for (const double value : values) parts[random() % parts.size()].Add(value);
    ExactSum total;
    for (const ExactSum& part : parts) {
      ExactSum stored;
      stored.AddScaled(part.head().mantissa, part.head().exponent);
      if (part.has_tail()) RC_ASSERT(stored.AddTail(part.EncodeTail()).has_value());
      total.Add(stored);
    }
    RC_ASSERT(total.Round() == survivor);
  }));
}

TEST(ExactSum, FollowsIeeeAtTheEdges) {
  EXPECT_EQ(SumOf({}), 0);
  EXPECT_EQ(SumOf({kMax, kMax, -kMax}), kMax);
  EXPECT_EQ(SumOf({kMax, kMax}), kInfinity);
  EXPECT_EQ(SumOf({1, -kInfinity}), -kInfinity);
  EXPECT_TRUE(std::isnan(SumOf({kInfinity, -kInfinity})));
  EXPECT_TRUE(std::isnan(SumOf({1, std::nan("")})));
  EXPECT_EQ(SumOf({0x1p53, 1}), 0x1p53);
  EXPECT_EQ(SumOf({0x1p53, 1, 5e-324}), 0x1p53 + 2);
}

TEST(ExactSum, GivesEveryDigitOfIntegers) {
  constexpr std::int64_t kLowest = std::numeric_limits<std::int64_t>::min();
  ExactSum squares;
  ExactSum sum;
  EXPECT_EQ(sum.Decimal(), "0");
  for (const std::int64_t x : {kLowest, kLowest, kLowest, std::int64_t{-1'000'000'000}}) {
    squares.AddProduct(x, x);
    sum.AddScaled(x, 0);
  }
  EXPECT_EQ(sum.Decimal(), "-27670116111564327424");
  EXPECT_EQ(squares.Decimal(), "255211775190703847598530955573826158592");
  EXPECT_EQ(ExactSum::Comoment(4, squares, sum, sum).Decimal(),
            "255211775135363615379402300725826158592");
}

TEST(ExactSum, ComomentSurvivesCancellation) {
  ExactSum squares;
  ExactSum sum;
  for (const double x : {1e15 + 0.25, 1e15 + 0.5, 1e15 + 0.75}) {
    squares.AddProduct(x, x);
    sum.Add(x);
  }
  EXPECT_EQ(ExactSum::Comoment(3, squares, sum, sum).Round(), 0.375);
}

}  // namespace
}  // namespace shellcube
