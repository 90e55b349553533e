#include "load/commit/early_cuboids.h"

#include <gtest/gtest.h>

#include <vector>

namespace shellcube::load {
namespace {

constexpr std::uint64_t kNight = 150'000'000;

std::vector<double> SharesOf400(std::size_t busy) {
  std::vector<double> shares(busy, 0.05);
  shares.resize(400, 1);
  return shares;
}

TEST(EarlyCuboids, ALargeBatchWaitsOnlyWhereManyNodesAreBusy) {
  EXPECT_TRUE(WaitsForCuboids(kNight, 400, SharesOf400(400)));
  EXPECT_TRUE(WaitsForCuboids(kNight, 400, SharesOf400(150)));
  EXPECT_FALSE(WaitsForCuboids(kNight, 400, SharesOf400(20)));
  EXPECT_FALSE(WaitsForCuboids(kNight, 400, SharesOf400(0)));
  EXPECT_FALSE(WaitsForCuboids(kNight, 0, {}));
}

TEST(EarlyCuboids, ABatchIsLargeBesideTheThreads) {
  EXPECT_TRUE(WaitsForCuboids(kNight, 6400, SharesOf400(400)));
  EXPECT_FALSE(WaitsForCuboids(kNight / 100, 400, SharesOf400(400)));
}

}  // namespace
}  // namespace shellcube::load
