#include "gateway/seniority.h"

#include <gtest/gtest.h>

namespace shellcube::gateway {
namespace {

using namespace std::chrono_literals;

constexpr Seniority::Clock::time_point kStart(1h);

TEST(Seniority, AStatementKeepsItsPlaceAndTheNextDoesNot) {
  Seniority session;
  EXPECT_EQ(session.TurnOf(7, kStart), kStart);
  EXPECT_EQ(session.TurnOf(7, kStart + 1s), kStart);
  EXPECT_EQ(session.TurnOf(8, kStart + 2s), kStart + 2s);
}

TEST(Seniority, ALoopGoesToTheBackAgain) {
  Seniority session;
  for (int request = 0; request < 100; ++request) {
    const auto now = kStart + (request * 1s);
    EXPECT_LT(now - session.TurnOf(7, now), Seniority::kRequestsPerTurn * 1s);
  }
}

TEST(HeadStart, EvenTheWidestRequestWaits) {
  EXPECT_LT(HeadStart(100, 1s), 10ms);
  EXPECT_EQ(HeadStart(1e30, 1s), 250ms);
}

}  // namespace
}  // namespace shellcube::gateway
