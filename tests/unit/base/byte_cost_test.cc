#include "base/byte_cost.h"

#include <gtest/gtest.h>

#include <random>

namespace shellcube {
namespace {

using namespace std::chrono_literals;

// A machine whose queries keep the kernel busy for up to a fifth of a core.
class ByteCostTest : public testing::Test {
 protected:
  // Each second in which a load moves 30 MB is followed by one in which it moves nothing.
  void Load(std::chrono::seconds time, std::chrono::nanoseconds each_byte) {
    for (int sample = 0; sample < time / 100ms; ++sample) {
      const int bytes = sample / 10 % 2 * 3'000'000;
      counters_.time += 100ms;
      counters_.network_bytes += bytes;
      counters_.kernel += (each_byte * bytes) + (10ms * static_cast<int>(random_() % 3));
      cost_.Add(counters_);
    }
  }

  std::minstd_rand random_{1};
  MachineCounters counters_{.kernel = 1h};
  ByteCost cost_;
};

TEST_F(ByteCostTest, IsFoundBesideOtherWorkAndFollowsAChange) {
  Load(20s, 2ns);
  EXPECT_NEAR(cost_.ns(), ByteCost::kLeastNs + 2, 1);
  Load(300s, 7ns);
  EXPECT_NEAR(cost_.ns(), ByteCost::kLeastNs + 7, 1);
}

TEST_F(ByteCostTest, IsAssumedUntilThereIsTrafficAndHasALimit) {
  Load(1s, 2ns);
  EXPECT_DOUBLE_EQ(cost_.ns(), ByteCost::kAssumedNs);
  Load(20s, 30ns);
  EXPECT_NEAR(cost_.ns(), ByteCost::kLeastNs + 30, 2);
  Load(300s, 90ns);
  EXPECT_EQ(cost_.ns(), ByteCost::kMostNs);
}

TEST_F(ByteCostTest, OutlastsAnInterfaceThatGoes) {
  Load(20s, 4ns);
  counters_.network_bytes = 0;
  Load(2s, 4ns);
  EXPECT_NEAR(cost_.ns(), ByteCost::kLeastNs + 4, 1);
}

TEST(MachineCountersTest, CountATunnelsBytesOnce) {
  const MachineCounters counters = MachineCounters::Parse(
      "cpu  1 2 100 4 5 20 3 8 0 0\ncpu0 1 2 50 4 5 10 1 8 0 0\n",
      "Inter-|   Receive       |  Transmit\n"
      " face |bytes    packets errs drop fifo frame compressed multicast|bytes    packets\n"
      "  eth0:70000000 9 0 0 0 0 0 0 500 9 0 0 0 0 0 0\n"
      "  tun0:    6000 9 0 0 0 0 0 0 400 9 0 0 0 0 0 0\n");
  EXPECT_EQ(counters.kernel, 1310ms);
  EXPECT_EQ(counters.network_bytes, 70'000'500);
}

}  // namespace
}  // namespace shellcube
