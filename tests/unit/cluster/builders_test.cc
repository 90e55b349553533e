#include "cluster/placement/builders.h"

#include <gmock/gmock.h>

#include <set>
#include <vector>

#include "cluster/placement/cube_districts.h"

namespace shellcube::cluster {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

constexpr std::uint32_t kNodes = 80;
constexpr int kSlicesEach = 10;

Nodes NodesWith(const std::map<std::uint32_t, double>& paces, std::uint32_t count = kNodes) {
  Nodes nodes;
  for (std::uint32_t id = 0; id < count; ++id) nodes.Add()->set_id(id);
  for (const auto& [id, pace] : paces) nodes[static_cast<int>(id)].set_build_pace(pace);
  return nodes;
}

// When the last first builder ends, where a node of pace 1 builds a slice in 1.
double EndOfBuild(const Nodes& nodes) {
  std::vector<pb::BuildTarget> slices(std::size_t{kNodes} * kSlicesEach);
  std::vector<pb::BuildTarget*> targets;
  for (pb::BuildTarget& slice : slices) {
    for (const std::size_t next : {0, 1, 2})
      slice.add_homes(((targets.size() / kSlicesEach) + next) % kNodes);
    targets.push_back(&slice);
  }
  ChooseBuilders(nodes, targets, 2);
  std::vector<double> ends(kNodes);
  for (const pb::BuildTarget& slice : slices) {
    EXPECT_EQ(std::set(slice.builders().begin(), slice.builders().end()).size(), 2);
    EXPECT_THAT(slice.homes(), ::testing::Contains(slice.builders(0)));
    const pb::Node& builder = nodes[static_cast<int>(slice.builders(0))];
    EXPECT_FALSE(builder.is_slow());
    ends[builder.id()] += PaceOf(builder);
  }
  return std::ranges::max(ends);
}

TEST(BuildersTest, NodesFinishTogetherWhateverTheirPaces) {
  EXPECT_LE(EndOfBuild(NodesWith({})), kSlicesEach + 1);
  EXPECT_LE(EndOfBuild(NodesWith({{7, 3}, {40, 2}, {41, 2}})), kSlicesEach + 2);
  Nodes nodes = NodesWith({});
  nodes[20].set_is_slow(true);
  EXPECT_LE(EndOfBuild(nodes), kSlicesEach + 2);
}

TEST(BuildersTest, PacesFollowTheTimesAndAnUnusedNodeIsTriedAgain) {
  const Nodes nodes = NodesWith({{3, 1}, {5, 4}}, 6);
  EXPECT_THAT(
      PacesAfter(nodes, {{0, 8}, {1, 10}, {2, 10}, {3, 1000}, {4, 30}}),
      ElementsAre(Pair(0, 0.8), Pair(1, 1), Pair(2, 1), Pair(3, 2), Pair(4, 3), Pair(5, 2)));
}

TEST(BuildersTest, NodesOfASlowPaceFeedEveryDistrictAndMergeForNone) {
  pb::BuildPlan plan;
  *plan.mutable_nodes() = NodesWith({{0, 2}, {1, 2}});
  while (plan.cubes_size() < 100) plan.add_cubes()->add_builders(2);
  const CubeDistricts districts(plan, kDistrictNodes);
  ASSERT_EQ(districts.size(), 2);
  EXPECT_NE(districts.Of(0), districts.Of(1));
  for (const std::size_t district : {0, 1}) {
    for (const pb::BuildTarget& cube : districts.targets(district)) EXPECT_GT(cube.builders(0), 1);
  }
}

}  // namespace
}  // namespace shellcube::cluster
