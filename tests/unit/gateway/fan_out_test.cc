#include "gateway/fan_out.h"

#include <gtest/gtest.h>

namespace shellcube::gateway {
namespace {

using namespace std::chrono_literals;

void Wait(FanOut& fan_out, std::chrono::microseconds waited) {
  for (int scan = 0; scan < 100; ++scan) fan_out.OnScan(waited);
}

TEST(FanOut, IsFlatOnlyWhileNodesQueueAndTheGatewayHasCoresToSpare) {
  FanOut fan_out(4);
  EXPECT_FALSE(fan_out.PrefersFlat(400, 100, 1));

  Wait(fan_out, 900ms);
  EXPECT_TRUE(fan_out.PrefersFlat(400, 100, 62));
  EXPECT_FALSE(fan_out.PrefersFlat(400, 100, 250));
  EXPECT_FALSE(fan_out.PrefersFlat(400, 50'000, 62));

  Wait(fan_out, 450ms);
  EXPECT_FALSE(fan_out.PrefersFlat(1000, 100, 62));

  Wait(fan_out, 20ms);
  EXPECT_FALSE(fan_out.PrefersFlat(400, 100, 2));
}

}  // namespace
}  // namespace shellcube::gateway
