// Hosts are listed rack by rack, as operators write them.
#include "cluster/placement/chooser.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "cluster/placement/builders.h"
#include "cluster/placement/cube_builders.h"
#include "cluster/placement/cube_districts.h"

namespace shellcube::cluster {
namespace {

// Each cube's homes are in three racks.
pb::BuildPlan PlanOf(int racks, int each, int cubes) {
  pb::BuildPlan plan;
  for (int id = 0; id < racks * each; ++id) {
    pb::Node& node = *plan.add_nodes();
    node.set_id(id);
    node.set_rack(std::to_string(id / each));
  }
  for (int id = 0; id < cubes; ++id) {
    pb::BuildTarget& cube = *plan.add_cubes();
    cube.mutable_key()->set_id(id);
    for (const int copy : {0, 1, 2}) cube.add_homes(((id * 7) + (copy * each)) % (racks * each));
  }
  return plan;
}

std::size_t RacksOf(const pb::BuildPlan& plan, const auto& nodes) {
  std::set<std::string> racks;
  for (const std::uint32_t node : nodes) racks.insert(plan.nodes(static_cast<int>(node)).rack());
  return racks.size();
}

TEST(ChooserTest, EachNodeCallsEveryOtherOfAFewRacks) {
  const pb::BuildPlan plan = PlanOf(8, 40, 0);
  const std::vector<const pb::Node*> nodes(plan.nodes().pointer_begin(),
                                           plan.nodes().pointer_end());
  const std::vector<std::uint32_t> order = RacksInTurn(nodes);
  for (std::size_t index = 0; index < order.size(); ++index)
    EXPECT_EQ(RacksOf(plan, NodesToCall(order, index)), 7);
}

TEST(ChooserTest, EachNodeHasANeighbourOfItsOwnInAnotherRack) {
  const pb::BuildPlan plan = PlanOf(25, 40, 0);
  std::set<const pb::Node*> neighbours;
  for (const pb::Node& node : plan.nodes()) {
    const pb::Node* neighbour = NeighbourOf(plan.nodes(), node.id());
    EXPECT_NE(neighbour->rack(), node.rack());
    EXPECT_TRUE(neighbours.insert(neighbour).second);
  }
  EXPECT_EQ(NeighbourOf(PlanOf(1, 70, 0).nodes(), 5)->id(), 6);
}

TEST(ChooserTest, AReserveIsInAnotherRackThoughNoHomeIsLeftForIt) {
  pb::BuildPlan plan = PlanOf(4, 10, 40);
  for (pb::BuildTarget& cube : *plan.mutable_cubes()) cube.mutable_homes()->Truncate(1);
  ChooseCubeBuilders(plan, 3);
  for (const pb::BuildTarget& cube : plan.cubes()) EXPECT_EQ(RacksOf(plan, cube.builders()), 3);
}

TEST(ChooserTest, NoRackHasBothMergersOfAFragmentOrTwoOfItsCopies) {
  for (const auto& [racks, each] : {std::pair(8, 9), std::pair(3, 40), std::pair(25, 40)}) {
    pb::BuildPlan plan = PlanOf(racks, each, 50);
    ChooseCubeBuilders(plan, 2);
    const CubeDistricts districts(plan, kDistrictNodes);
    ASSERT_GT(districts.size(), 1);
    for (std::size_t district = 0; district < districts.size(); ++district) {
      for (const pb::BuildTarget& cube : districts.targets(district)) {
        EXPECT_EQ(RacksOf(plan, cube.builders()), 2);
        EXPECT_EQ(RacksOf(plan, cube.homes()), 3);
      }
    }
  }
}

TEST(ChooserTest, ALoneNodeInARackIsNotEveryMergersReserve) {
  pb::BuildPlan plan = PlanOf(1, 70, 35);
  plan.mutable_nodes(69)->set_rack("another");
  ChooseCubeBuilders(plan, 2);
  const CubeDistricts districts(plan, kDistrictNodes);
  std::map<std::uint32_t, int> uses;
  for (const std::size_t district : {0, 1}) {
    for (const pb::BuildTarget& cube : districts.targets(district))
      EXPECT_LE(++uses[cube.builders(1)], 2);
  }
}

RC_GTEST_PROP(ChooserTest, EveryFeederReachesItsBuildersWhateverIsCutFromARack, ()) {
  const int racks = *rc::gen::inRange(4, 12);
  const int each = *rc::gen::inRange(3, 20);
  pb::BuildPlan plan = PlanOf(racks, each, *rc::gen::inRange(1, 30));
  // Two of a cube's homes each can't reach one rack, and nor can two whole racks each other.
  const std::map<std::uint32_t, int> cut = {{plan.cubes(0).homes(0), 2}, {each, 3}};
  const bool has_split_racks = *rc::gen::arbitrary<bool>();
  const auto is_cut = [&](std::uint32_t node, std::uint32_t other) {
    const int rack = static_cast<int>(other) / each;
    return (cut.contains(node) && cut.at(node) == rack) ||
           (has_split_racks && std::cmp_less(node, each) && rack == 1);
  };
  const auto works = [&](Link link) {
    return !is_cut(link.first, link.second) && !is_cut(link.second, link.first);
  };
  const Nodes feeders =
      ChooseReachableCubeBuilders(plan, 2, kDistrictNodes, [&](std::vector<Link> links) {
        std::erase_if(links, works);
        return links;
      });
  const CubeDistricts districts(plan, kDistrictNodes);
  RC_ASSERT(std::ranges::count(feeders, false, &pb::Node::is_slow) >= each);
  for (const pb::Node& feeder : feeders) {
    for (const pb::BuildTarget& cube : districts.targets(districts.Of(feeder.id()))) {
      for (const std::uint32_t builder : cube.builders())
        RC_ASSERT(feeder.is_slow() || works({feeder.id(), builder}));
    }
  }
}

}  // namespace
}  // namespace shellcube::cluster
