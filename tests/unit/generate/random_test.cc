#include "generate/random.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <numeric>

namespace shellcube::generate {
namespace {

TEST(WeightedChoice, PicksInProportionToWeight) {
  EXPECT_TRUE(rc::check([] {
    auto weights =
        *rc::gen::container<std::vector<double>>(rc::gen::cast<double>(rc::gen::inRange(0, 100)));
    weights.push_back(1);
    const double total = std::accumulate(weights.begin(), weights.end(), 0.0);

    constexpr int kDraws = 50'000;
    const WeightedChoice choice(weights);
    Random random(1);
    std::vector<double> shares(weights.size());
    for (int draw = 0; draw < kDraws; ++draw) shares[choice.Pick(random.Next())] += 1.0 / kDraws;
    for (std::size_t index = 0; index < weights.size(); ++index) {
      RC_ASSERT(std::abs(shares[index] - (weights[index] / total)) < 0.015);
      RC_ASSERT(weights[index] > 0 || shares[index] == 0);
    }
  }));
}

}  // namespace
}  // namespace shellcube::generate
