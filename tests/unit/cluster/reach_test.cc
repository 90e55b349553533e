#include "cluster/placement/reach.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <numeric>

namespace shellcube::cluster {
namespace {

RC_GTEST_PROP(ReachTest, TwoNodesThatOnlyReachEachOtherAreTheOnesLeftOut, ()) {
  std::vector<std::uint32_t> nodes(*rc::gen::inRange(5, 60));
  std::ranges::iota(nodes, 0);
  const auto few = *rc::gen::container<std::set<std::uint32_t>>(2, rc::gen::elementOf(nodes));
  const bool outwards = *rc::gen::arbitrary<bool>();
  const bool inwards = !outwards || *rc::gen::arbitrary<bool>();
  std::vector<Link> broken;
  for (const std::uint32_t from : nodes) {
    for (const std::uint32_t to : NodesToCall(nodes, from)) {
      if (few.contains(from) != few.contains(to) && (few.contains(from) ? outwards : inwards))
        broken.emplace_back(from, to);
    }
  }
  RC_ASSERT(CutOffNodes(broken, nodes.size() - 3) == few);
}

TEST(ReachTest, NoMoreAreLeftOutThanAllowed) {
  EXPECT_THAT(CutOffNodes({{0, 1}, {2, 3}, {4, 3}}, 1), ::testing::ElementsAre(3));
}

}  // namespace
}  // namespace shellcube::cluster
