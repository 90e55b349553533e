#include "cluster/placement/placement.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "cluster/commit/bootstrap.h"
#include "cluster/snapshot.h"

namespace shellcube::cluster {
namespace {

// Nodes are listed rack by rack, as an operator would list them.
pb::State ClusterOf(std::uint32_t count, std::uint32_t racks = 0) {
  std::vector<pb::Node> nodes(count);
  for (std::uint32_t id = 0; id < count; ++id) {
    nodes[id].set_id(id);
    if (racks > 0) nodes[id].set_rack("rack " + std::to_string(id * racks / count));
  }
  pb::State state = FirstState(nodes);
  AddTable(state, {});
  return state;
}

std::set<std::pair<std::uint32_t, std::uint32_t>> Replicas(const pb::State& state) {
  std::set<std::pair<std::uint32_t, std::uint32_t>> replicas;
  for (const pb::Shard& shard : ShardsOf(state)) {
    if (shard.key().kind() != pb::SHARD_KIND_SLICE) continue;
    for (const std::uint32_t node : shard.homes()) replicas.emplace(node, shard.key().id());
  }
  return replicas;
}

void ExpectEven(pb::State& state) {
  std::map<std::uint32_t, double> counts;
  for (const auto& [node, slice] : Replicas(state)) ++counts[node];
  ASSERT_EQ(counts.size(), state.ring_size());
  const double mean = static_cast<double>(Replicas(state).size()) / state.ring_size();
  EXPECT_LT(std::ranges::max(counts | std::views::values), 1.2 * mean);
  EXPECT_FALSE(AssignHomes(state)) << "homes must stay put";
}

class Placement : public testing::TestWithParam<std::uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Nodes, Placement, testing::Values(3, 4, 5, 6, 11, 16, 64, 400, 1000));

TEST_P(Placement, SlicesAreEvenAndEveryThirdNodeCoversThem) {
  pb::State state = ClusterOf(GetParam());
  ExpectEven(state);
  EXPECT_EQ(Replicas(state).size(), 3 * WantedSlices(state));
  std::set<std::uint32_t> covered;
  for (const auto& [node, slice] : Replicas(state)) {
    if (node % 3 == 0) covered.insert(slice);
  }
  EXPECT_EQ(covered.size(), WantedSlices(state));
}

TEST_P(Placement, ANewNodeMovesLittleMoreThanItsShare) {
  pb::State state = ClusterOf(GetParam());
  const auto before = Replicas(state);
  state.add_nodes()->set_id(GetParam());
  std::vector<std::uint32_t> members(GetParam() + 1);
  std::iota(members.begin(), members.end(), 0);
  ArrangeRing(state, members);
  EXPECT_TRUE(AssignHomes(state));
  ExpectEven(state);
  const auto moved = std::ranges::count_if(Replicas(state),
                                           [&](auto replica) { return !before.contains(replica); });
  EXPECT_LE(moved, 2 * before.size() / members.size());
}

TEST_P(Placement, WitnessesAreDistinctAndStay) {
  const pb::State state = ClusterOf(GetParam());
  const std::set witnesses(state.witnesses().begin(), state.witnesses().end());
  EXPECT_EQ(witnesses.size(), std::min<std::size_t>(GetParam(), 7));
  EXPECT_THAT(ChooseWitnesses(state), testing::ElementsAreArray(witnesses));
}

TEST(Witnesses, LeaveACrowdedRackAsOthersComeAndThenStay) {
  for (const std::uint32_t per_rack : {3, 5, 10}) {
    pb::State state = ClusterOf(per_rack, 1);
    std::vector<std::uint32_t> members(state.ring().begin(), state.ring().end());
    for (std::uint32_t id = per_rack; id < 5 * per_rack; ++id) {
      pb::Node& node = *state.add_nodes();
      node.set_id(id);
      node.set_rack("rack " + std::to_string(id / per_rack));
      members.push_back(id);
      ArrangeRing(state, members);
      const std::vector<std::uint32_t> chosen = ChooseWitnesses(state);
      state.mutable_witnesses()->Assign(chosen.begin(), chosen.end());
      ASSERT_EQ(ChooseWitnesses(state), chosen) << id;

      std::map<std::uint32_t, int> counts;
      for (const std::uint32_t witness : chosen) ++counts[witness / per_rack];
      if (id >= 2 * per_rack) {
        EXPECT_LE(std::ranges::max(counts | std::views::values), 2) << id;
      }
    }
  }
}

TEST(Slices, AnEmptyTableGetsEnoughForItsFirstBatch) {
  pb::State state = ClusterOf(5);
  pb::Table& table = *state.mutable_tables(0);
  SliceEmptyTable(state, table, 19'000'000);
  EXPECT_EQ(Replicas(state).size(), 3 * 32);
  SliceEmptyTable(state, table, 70'000'000);
  EXPECT_EQ(Replicas(state).size(), 3 * 128);
  EXPECT_EQ(WantedSlices(state, 120'000'000), 128);
  EXPECT_EQ(WantedSlices(state, 130'000'000), 256);
  ExpectEven(state);

  table.mutable_shards()->rbegin()->add_files();
  SliceEmptyTable(state, table, 1'000'000'000);
  EXPECT_EQ(Replicas(state).size(), 3 * 128);
}

TEST(Cubes, FragmentsAreSpreadRoundALargeRing) {
  pb::State state = ClusterOf(400);
  pb::Table& table = *state.mutable_tables(0);
  for (std::uint32_t id = 0; id < 8; ++id) table.mutable_layout()->add_groups()->set_fragment(id);
  PlaceCubeFragments(state, table);
  std::set<std::uint32_t> stretches;
  for (const pb::Shard& shard : table.shards()) {
    if (shard.key().kind() == pb::SHARD_KIND_CUBE) stretches.insert(shard.homes(0) / 50);
  }
  EXPECT_EQ(stretches.size(), 8);
  EXPECT_FALSE(AssignHomes(state));
}

// How many windows have homes on both sides of the narrowest place in the middle of the ring.
std::ptrdiff_t NarrowestCut(const pb::State& state) {
  std::map<std::uint32_t, int> places;
  for (const std::uint32_t node : state.ring()) places.emplace(node, places.size());
  const std::vector<Window> windows = WindowsOf(state);
  std::ptrdiff_t narrowest = std::ssize(windows);
  for (int cut = 20; cut < state.ring_size() - 20; ++cut) {
    narrowest = std::min(narrowest, std::ranges::count_if(windows, [&](const Window& window) {
                           const auto is_before = [&](auto node) { return places[node] < cut; };
                           return std::ranges::count_if(window, is_before) % 3 != 0 &&
                                  places[window[0]] < state.ring_size() - 2;
                         }));
  }
  return narrowest;
}

TEST(Windows, ALargeRingCanPassWorkOverAnyStretch) {
  for (const std::uint32_t racks : {0, 3, 4, 10}) {
    EXPECT_GE(NarrowestCut(ClusterOf(400, racks)), 8) << racks << " racks";
  }
  pb::State state = ClusterOf(400);
  for (std::uint32_t racks = 3; racks <= 12; ++racks) {
    for (pb::Node& node : *state.mutable_nodes()) node.set_rack(std::to_string(node.id() % racks));
    EXPECT_GE(NarrowestCut(state), 8) << racks << " racks, numbered in turn";
  }
}

// A few slow machines among such neighbours would set the whole cluster's pace.
TEST(Windows, NoStretchOfNeighboursKeepsMostOfItsWork) {
  constexpr std::size_t kStretch = 10;
  for (const auto& [nodes, racks] : {std::pair{400U, 0U}, {400, 4}, {400, 10}, {1000, 25}}) {
    const pb::State state = ClusterOf(nodes, racks);
    const std::vector<Window> windows = WindowsOf(state);
    std::ptrdiff_t most = 0;
    for (const auto stretch : state.ring() | std::views::slide(kStretch)) {
      const auto is_inside = [&](auto node) { return std::ranges::contains(stretch, node); };
      most = std::max(most, std::ranges::count_if(windows, [&](const Window& window) {
                        return std::ranges::all_of(window, is_inside);
                      }));
    }
    EXPECT_LE(most, kStretch / 2) << nodes << " nodes in " << racks << " racks";
  }
}

TEST(Windows, ANodeThatLeavesChangesFew) {
  pb::State state = ClusterOf(400);
  const std::vector<Window> before = WindowsOf(state);
  state.mutable_ring()->erase(state.ring().begin() + 200);
  EXPECT_LE(
      std::ranges::count_if(WindowsOf(state),
                            [&](auto window) { return !std::ranges::contains(before, window); }),
      6);
}

TEST(Racks, OneOfThreeThatReturnsGetsACopyOfEveryShard) {
  for (const std::uint32_t each : {3, 4, 12, 13, 40}) {
    pb::State state = ClusterOf(3 * each, 3);
    std::vector<std::uint32_t> members(state.ring().begin(), state.ring().end());
    const auto rest = std::ranges::partition(members, [&](auto id) { return id / each == 1; });
    for (const std::size_t step : {each, 1U}) {
      for (std::size_t size = rest.size(); size <= members.size(); size += step)
        ArrangeRing(state, std::span(members).last(size));
      for (const auto& [first, second, third] : WindowsOf(state))
        ASSERT_EQ((std::set{first / each, second / each, third / each}).size(), 3) << each;
    }
  }
}

TEST(Racks, ANodeThatGoesOrComesMovesFewShards) {
  for (const std::uint32_t count : {36, 37, 38, 120}) {
    const pb::State whole = ClusterOf(count, 3);
    const std::vector<std::uint32_t> all(whole.ring().begin(), whole.ring().end());
    for (const std::uint32_t node : all) {
      pb::State state = whole;
      std::vector<std::uint32_t> others = all;
      std::erase(others, node);
      for (const auto& members : {others, all}) {
        const auto before = Replicas(state);
        ArrangeRing(state, members);
        AssignHomes(state);
        const auto is_new = [&](auto replica) { return !before.contains(replica); };
        EXPECT_LE(std::ranges::count_if(Replicas(state), is_new), 6 * before.size() / count)
            << count << " " << node << " " << members.size();
      }
    }
  }
}

TEST(Racks, NoShardHasTwoHomesInOneRack) {
  for (const auto& [nodes, racks] : {std::pair{6U, 3U}, {12, 3}, {16, 4}, {17, 5}, {400, 10}}) {
    const pb::State state = ClusterOf(nodes, racks);
    for (const pb::Shard& shard : ShardsOf(state)) {
      std::set<std::string> used;
      for (const std::uint32_t node : shard.homes())
        used.insert(FindNode(state, NodeId{node})->rack());
      ASSERT_EQ(used.size(), 3) << nodes << " nodes in " << racks << " racks";
    }
  }
}

}  // namespace
}  // namespace shellcube::cluster
