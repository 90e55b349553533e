#include "controller/layout_world.h"

namespace shellcube::controller {
namespace {

using namespace std::chrono_literals;

TEST(LayoutSimulation, SmallClustersKeepEveryRowAndSettle) {
  simulation::ForEachSeed(1000,
                          [](std::uint64_t seed) { LayoutWorld(seed, 3 + seed % 6).Run(90s); });
}

TEST(LayoutSimulation, ACatalogThatRevivesPausedWritersLosesNothing) {
  simulation::ForEachSeed(300, [](std::uint64_t seed) {
    LayoutWorld(seed, 3 + seed % 6, LayoutWorld::Catalog::kGoesBack).Run(90s);
  });
}

TEST(LayoutSimulation, WithoutItsNoticeARevivedWriterCommitsDeletedFiles) {
  EXPECT_TRUE(simulation::SomeSeedFailsWith("clean-up took a file", 5000, [](std::uint64_t seed) {
    LayoutWorld(seed, 3 + seed % 6, LayoutWorld::Catalog::kGoesBackUnnoticed).Run(90s);
  }));
}

TEST(LayoutSimulation, AThousandNodesKeepEveryRowAndSettle) {
  simulation::ForEachSeed(1, [](std::uint64_t seed) { LayoutWorld(seed, 1000).Run(60s); });
}

}  // namespace
}  // namespace shellcube::controller
