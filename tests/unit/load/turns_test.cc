#include "load/commit/turns.h"

#include <gtest/gtest.h>

#include <map>

#include "base/pace.h"

namespace shellcube::load {
namespace {

using namespace std::chrono_literals;

TEST(TurnsTest, PartOneNeverWaitsAndNoPartWaitsToFeedAnIdleCluster) {
  EXPECT_EQ(DelayToStart(1, 400), 0s);
  EXPECT_EQ(DelayToFeed(1, 400, kLeastBackgroundShare), 0s);
  for (std::uint32_t part = 1; part <= 400; ++part) EXPECT_EQ(DelayToFeed(part, 400, 1), 0s);
}

TEST(TurnsTest, FewPartsBeginInAnySecondAndNeighboursAreFarApart) {
  const auto delay = [](std::uint32_t part) {
    return DelayToFeed(part, 400, kLeastBackgroundShare);
  };
  std::map<std::int64_t, int> in_second;
  for (std::uint32_t part = 1; part + 2 <= 400; ++part) {
    EXPECT_LE(++in_second[delay(part) / 1s], 11);
    EXPECT_GT(abs(delay(part) - delay(part + 1)), 10s);
    EXPECT_GT(abs(delay(part) - delay(part + 2)), 10s);
  }
}

TEST(TurnsTest, WaitsAreBounded) {
  for (std::uint32_t part = 1; part <= 10'000; ++part) {
    ASSERT_LT(DelayToStart(part, 10'000), 20s);
    ASSERT_LT(DelayToFeed(part, 10'000, kLeastBackgroundShare), 4min);
  }
}

}  // namespace
}  // namespace shellcube::load
