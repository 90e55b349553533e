#include <gmock/gmock.h>

#include <map>
#include <ranges>
#include <set>

#include "base/file_digest.h"
#include "cluster/commit/bootstrap.h"
#include "cluster/placement/holders.h"
#include "cluster/placement/placement.h"
#include "controller/copy_plan.h"
#include "controller/merge_plan.h"
#include "controller/reshape.h"

namespace shellcube::controller {
namespace {

using namespace std::chrono_literals;

// Each slice has one run, at its homes.
class Watched {
 public:
  // The first nodes are in the first rack.
  explicit Watched(std::uint32_t count, std::uint32_t racks = 0) {
    std::vector<pb::Node> nodes(count);
    for (std::uint32_t id = 0; id < count; ++id) {
      nodes[id].set_id(id);
      if (racks > 0) nodes[id].set_rack(std::to_string(id * racks / count));
    }
    state = cluster::FirstState(nodes);
    for (pb::Shard& shard : *cluster::AddTable(state, {}).mutable_shards()) {
      if (shard.key().kind() != pb::SHARD_KIND_SLICE) continue;
      pb::File& run = *shard.add_files() = FileNamed({.low = shard.key().id()}, 100);
      *run.mutable_holders() = shard.homes();
    }
  }

  // Lets time pass while the first `silent` nodes are down, and says whether the layout changed.
  bool Pass(std::chrono::seconds time, std::uint32_t silent) {
    pb::NodeStatus status;
    status.add_disks();
    for (; time > 0s; --time) {
      for (const pb::Node& node : state.nodes()) {
        liveness.OnHeartbeat(node.id(), node.id() < silent ? std::nullopt : std::optional(status));
      }
      liveness.OnTime(state, 1s);
    }
    return Reshape(state, liveness);
  }

  // Makes and records a round's copies, which the next audit then finds.
  std::vector<Copy> Move(std::uint64_t bytes_per_node) {
    const std::vector<Copy> plan = PlanCopies(state, liveness, bytes_per_node);
    CompleteMoves(state, liveness);
    RecordCopies(state, plan);
    Holdings holdings;
    AddHoldings({}, state, holdings);
    for (const auto& [node, files] : holdings) {
      pb::Inventory inventory;
      for (const auto& [file, bytes] : files) {
        *inventory.add_files()->mutable_file() = FileNamed(file, bytes);
      }
      liveness.OnInventory(node, {}, inventory);
    }
    return plan;
  }

  [[nodiscard]] int FewestCopies() const {
    int fewest = state.nodes_size();
    for (const pb::Shard& shard : cluster::ShardsOf(state)) {
      for (const pb::File& file : shard.files())
        fewest = std::min(fewest, LiveCopies(file, liveness));
    }
    return fewest;
  }

  // With `per_machine` of 0, they have no labels.
  void Grow(std::uint32_t count, std::uint32_t per_machine) {
    for (std::uint32_t i = 0; i < count; ++i) {
      pb::Node& node = *state.add_nodes();
      node.set_id(state.nodes_size() - 1);
      if (per_machine > 0) node.set_machine(std::to_string(i / per_machine));
    }
    ASSERT_TRUE(Pass(1s, 0));
  }

  pb::State state;
  Liveness liveness;
};

TEST(Repair, AMassRestartMovesNothing) {
  Watched cluster(400);
  for (const std::uint32_t silent : {400, 300, 100, 50}) {
    EXPECT_FALSE(cluster.Pass(60s, silent));
    EXPECT_TRUE(PlanCopies(cluster.state, cluster.liveness, 1 << 30).empty());
  }
  EXPECT_FALSE(cluster.Pass(5s, 2));
}

TEST(Repair, ALostRackIsGivenUpInTheEnd) {
  Watched cluster(400);
  EXPECT_TRUE(cluster.Pass(kMassGrace / 1s * 1s, 50));
  EXPECT_EQ(cluster.state.ring_size(), 350);
}

TEST(Repair, AControllersOwnPauseLosesNoNode) {
  Watched cluster(5);
  cluster.Pass(1s, 1);
  cluster.liveness.OnTime(cluster.state, 1h);
  EXPECT_FALSE(Reshape(cluster.state, cluster.liveness));
}

TEST(Repair, FilesThatWereSeenAreAskedAboutAgain) {
  Watched cluster(5);
  cluster.Pass(1s, 0);
  const Digest file{.low = 7};
  pb::Inventory inventory;
  *inventory.add_files()->mutable_file() = FileNamed(file, 1);
  cluster.liveness.OnInventory(0, {&file, 1}, inventory);
  EXPECT_THAT(cluster.liveness.Unverified(0, {{file, 1}}), testing::IsEmpty());
  cluster.Pass(60s, 0);
  EXPECT_THAT(cluster.liveness.Unverified(0, {{file, 1}}), testing::ElementsAre(file));
}

TEST(Repair, ShardsWithFewestCopiesGoFirst) {
  Watched cluster(16);
  ASSERT_TRUE(cluster.Pass(20s, 2));
  const std::vector<Copy> plan = PlanCopies(cluster.state, cluster.liveness, 1 << 30);
  ASSERT_FALSE(plan.empty());
  EXPECT_EQ(plan.front().file.holders_size(), 1);
  EXPECT_TRUE(
      std::ranges::is_sorted(plan, {}, [](const Copy& copy) { return copy.file.holders_size(); }));

  // A copy that hasn't been seen on its node costs no old copy its place.
  EXPECT_TRUE(RecordCopies(cluster.state, plan));
  EXPECT_FALSE(CompleteMoves(cluster.state, cluster.liveness));
}

TEST(Repair, ACopyToANodeThatWasDrainedMeanwhileIsNotRecorded) {
  Watched cluster(16);
  ASSERT_TRUE(cluster.Pass(20s, 1));
  std::vector<Copy> plan = PlanCopies(cluster.state, cluster.liveness, 1 << 30);
  plan.resize(1);
  cluster.state.mutable_nodes(static_cast<int>(plan[0].to))->set_draining(true);
  ASSERT_TRUE(cluster.Pass(1s, 1));
  cluster.state.clear_witnesses();
  cluster.state.clear_outgoing_witnesses();
  EXPECT_FALSE(RecordCopies(cluster.state, plan));
}

TEST(Repair, ALastHolderSendsEachShardOnceAndInOneLane) {
  Watched cluster(400);
  ASSERT_TRUE(cluster.Pass(20s, 2));
  std::vector<Copy> rescues = cluster.Move(1 << 30);
  std::erase_if(rescues, std::not_fn(&Copy::is_rescue));
  std::set<std::uint32_t> shards;
  for (const Copy& copy : rescues) EXPECT_TRUE(shards.insert(copy.shard.id()).second);
  EXPECT_GE(shards.size(), 20);
  EXPECT_EQ(IntoLanes(rescues, cluster.state, cluster.liveness).size(), 2);

  // The nodes that were just given them supply the third copies.
  std::map<std::uint32_t, int> supplied;
  for (const Copy& copy : cluster.Move(1 << 30)) {
    EXPECT_FALSE(copy.is_rescue);
    ++supplied[copy.file.holders(0)];
  }
  EXPECT_LE(supplied[2] + supplied[399], 4);
  for (const pb::Shard& shard : cluster::ShardsOf(cluster.state)) {
    for (const pb::File& file : shard.files()) ASSERT_GE(LiveCopies(file, cluster.liveness), 3);
  }
}

TEST(Repair, OnlyCopiesThatShareANodeWithARescueWaitForIt) {
  for (const std::uint32_t nodes : {6, 400}) {
    Watched cluster(nodes);
    ASSERT_TRUE(cluster.Pass(20s, 2));
    std::vector<Copy> plan = PlanCopies(cluster.state, cluster.liveness, 1 << 30);
    const std::size_t all = plan.size();
    const std::vector<Copy> held_back = HoldBackForRescues(plan);
    EXPECT_EQ(plan.size() + held_back.size(), all);
    EXPECT_TRUE(std::ranges::none_of(held_back, &Copy::is_rescue));
    std::map<std::uint32_t, std::set<bool>> kinds;
    for (const Copy& copy : plan) {
      for (const auto node : {copy.to, copy.file.holders(0)}) kinds[node].insert(copy.is_rescue);
    }
    for (const auto& [node, its] : kinds) EXPECT_EQ(its.size(), 1) << node;
    EXPECT_EQ(std::ranges::all_of(plan, &Copy::is_rescue), nodes == 6);
  }
}

TEST(Repair, ALargeClusterMovesNothingBackToNodesThatReturn) {
  for (const std::uint32_t lost : {1, 2}) {
    Watched cluster(400);
    const pb::State before = cluster.state;
    ASSERT_TRUE(cluster.Pass(20s, lost));
    EXPECT_EQ(cluster.state.ring_size(), 400 - lost);
    std::size_t copies = 0;
    std::set<std::uint32_t> receivers;
    for (int round = 0; round < 4; ++round) {
      for (const Copy& copy : cluster.Move(1 << 30)) {
        receivers.insert(copy.to);
        ++copies;
      }
    }
    std::size_t lost_copies = 0;
    for (const pb::Shard& shard : cluster::ShardsOf(cluster.state)) {
      for (const pb::File& file : shard.files()) {
        ASSERT_EQ(LiveCopies(file, cluster.liveness), 3);
        lost_copies += file.holders_size() - 3;
      }
    }
    EXPECT_EQ(copies, lost_copies);
    EXPECT_GE(receivers.size(), 3);
    for (const std::uint32_t near : {398U, 399U, lost, lost + 1})
      EXPECT_FALSE(receivers.contains(near));
    cluster.Pass(5min, lost);
    EXPECT_THAT(cluster.Move(1 << 30), testing::IsEmpty());

    ASSERT_TRUE(cluster.Pass(1s, 0));
    for (int round = 0; round < 2; ++round) EXPECT_THAT(cluster.Move(1 << 30), testing::IsEmpty());
    for (const auto [was, is] :
         std::views::zip(before.tables(0).shards(), cluster.state.tables(0).shards())) {
      ASSERT_EQ(was.SerializeAsString(), is.SerializeAsString());
    }
  }
}

TEST(Repair, ThirdCopiesAreMadeWhileLastCopiesAreStillSent) {
  Watched cluster(400);
  ASSERT_TRUE(cluster.Pass(20s, 2));
  std::vector<Copy> sent = PlanCopies(cluster.state, cluster.liveness, 1 << 30);
  sent.resize(8);
  RecordCopies(cluster.state, sent);
  std::vector<Copy> plan = PlanCopies(cluster.state, cluster.liveness, 1 << 30);
  HoldBackForRescues(plan);
  EXPECT_TRUE(plan.front().is_rescue);
  const auto is_passed_on = [&](const Copy& first) {
    return std::ranges::any_of(
        plan, [&](const Copy& copy) { return copy.shard.id() == first.shard.id(); });
  };
  EXPECT_GE(std::ranges::count_if(sent, is_passed_on), 4);
}

TEST(Repair, StandInsAddFewParcelsHoweverManyNodesAreLost) {
  for (const std::uint32_t lost : {1, 2, 10, 40}) {
    Watched cluster(400, /*racks=*/10);
    for (pb::Node& node : *cluster.state.mutable_nodes()) node.clear_rack();
    ASSERT_TRUE(cluster.Pass(20s, lost));
    cluster.Move(1 << 30);
    EXPECT_EQ(cluster.FewestCopies(), 3);
    std::set<std::vector<std::uint32_t>> parcels;
    for (const pb::Shard& shard : cluster::ShardsOf(cluster.state)) {
      parcels.insert(cluster::CompleteHolders(shard));
    }
    EXPECT_LE(parcels.size(), 400 + 128) << lost;
  }
}

TEST(Repair, AStandInThatWasChosenAnotherWayKeepsItsShards) {
  Watched cluster(400);
  EXPECT_FALSE(cluster.Pass(1s, 0));
  EXPECT_THAT(cluster.Move(1 << 30), testing::IsEmpty());
  ASSERT_TRUE(cluster.Pass(20s, 1));
  std::vector<Copy> plan = PlanCopies(cluster.state, cluster.liveness, 1 << 30);
  for (Copy& copy : plan) copy.to = 50;
  RecordCopies(cluster.state, plan);
  EXPECT_THAT(cluster.Move(1 << 30), testing::IsEmpty());
}

TEST(Repair, AnAwaitedNodeIsGivenUpInTimeOrOnOrder) {
  for (const bool is_drained : {false, true}) {
    Watched cluster(64);
    ASSERT_TRUE(cluster.Pass(20s, 1));
    cluster.Move(1 << 30);
    // Splits wait for their shards to be home, so this mustn't wait for them.
    cluster.state.mutable_tables(0)->mutable_shards(9)->mutable_key()->set_id(1 << 20);
    cluster.state.mutable_nodes(0)->set_draining(is_drained);
    ASSERT_TRUE(cluster.Pass(is_drained ? 1s : 10min, 1));
    for (int round = 0; round < 3; ++round) cluster.Move(1 << 30);
    for (const pb::Shard& shard : cluster::ShardsOf(cluster.state)) {
      ASSERT_TRUE(IsSettled(shard, cluster.liveness));
      ASSERT_FALSE(cluster::AwaitsHome(cluster.state, shard));
    }
  }
}

TEST(Repair, NoWaitEndsDuringARepair) {
  Watched cluster(64);
  ASSERT_TRUE(cluster.Pass(20s, 2));
  const auto is_awaiting = [&] {
    return std::ranges::any_of(cluster::ShardsOf(cluster.state), [&](const pb::Shard& shard) {
      return cluster::AwaitsHome(cluster.state, shard);
    });
  };
  cluster.Move(1 << 30);
  cluster.Pass(11min, 2);
  EXPECT_TRUE(is_awaiting());
  cluster.Move(1 << 30);
  EXPECT_EQ(cluster.FewestCopies(), 3);
  cluster.Pass(1s, 2);
  EXPECT_FALSE(is_awaiting());
}

TEST(Repair, AShortSilenceCopiesNothing) {
  for (const std::uint32_t silent : {1, 40}) {
    Watched cluster(400, /*racks=*/10);
    const std::string before = cluster.state.tables(0).SerializeAsString();
    cluster.Pass(silent == 1 ? 14s : 29s, silent);
    EXPECT_EQ(cluster.state.ring_size(), silent == 1 ? 400 : 360);
    EXPECT_EQ(cluster.Move(1 << 30).size(), 0) << silent;
    cluster.Pass(1s, 0);
    EXPECT_EQ(cluster.Move(1 << 30).size(), 0) << silent;
    EXPECT_TRUE(cluster.state.tables(0).SerializeAsString() == before);
  }
}

TEST(Repair, ALostRackIsCopiedOnceFromManyToManyAndNothingMovesWhenItReturns) {
  for (const auto& [nodes, racks] :
       {std::pair{400U, 10U}, {400, 5}, {50, 10}, {1000, 25}, {24, 6}}) {
    SCOPED_TRACE(testing::Message() << nodes << " nodes in " << racks << " racks");
    Watched cluster(nodes, racks);
    const std::string before = cluster.state.tables(0).SerializeAsString();
    const std::uint32_t lost = nodes / racks;
    cluster.Pass(30s, lost);
    std::map<std::uint32_t, int> moved;
    std::set<std::uint32_t> shards;
    while (cluster.FewestCopies() < 3) {
      const std::vector<Copy> copies = cluster.Move(1 << 30);
      ASSERT_FALSE(copies.empty());
      for (const Copy& copy : copies) {
        EXPECT_TRUE(shards.insert(copy.shard.id()).second);
        ++moved[copy.to], ++moved[copy.file.holders(0)];
      }
    }
    const double even = 2.0 * static_cast<double>(shards.size()) / (nodes - lost);
    const double parcel = 1.0 * cluster::WantedSlices(cluster.state) / nodes;
    EXPECT_LE(std::ranges::max(moved | std::views::values), even + (1.25 * parcel));
    for (const pb::Shard& shard : cluster::ShardsOf(cluster.state)) {
      std::set<std::uint32_t> live_racks;
      for (const std::uint32_t node : cluster::CompleteHolders(shard)) {
        if (node >= lost) live_racks.insert(node / lost);
      }
      ASSERT_EQ(live_racks.size(), shard.files().empty() ? 0 : 3);
    }
    for (const std::uint32_t silent : {lost, lost, 0U, 0U}) {
      cluster.Pass(1s, silent);
      EXPECT_EQ(cluster.Move(1 << 30).size(), 0);
    }
    EXPECT_TRUE(cluster.state.tables(0).SerializeAsString() == before);
  }
}

TEST(Repair, NoHomeChangesWhileAnyNodesAreAwaited) {
  for (const auto& [nodes, racks] : {std::pair{50U, 10U}, {60, 3}, {64, 4}, {100, 7}, {400, 10}}) {
    for (const std::uint32_t lost : {1U, 2U, nodes / 10}) {
      Watched cluster(nodes, racks);
      const std::string before = cluster.state.tables(0).SerializeAsString();
      for (const std::uint32_t silent : {lost, lost, 0U}) {
        cluster.Pass(20s, silent);
        EXPECT_TRUE(cluster.state.tables(0).SerializeAsString() == before)
            << silent << " of " << nodes << " in " << racks << " racks";
      }
    }
  }
}

TEST(Repair, ALargeRacksWitnessesAreReplacedWhileItIsStillInTheRing) {
  Watched cluster(20, /*racks=*/5);
  ASSERT_THAT(cluster.state.witnesses(), testing::Contains(testing::Lt(4)));
  cluster.Pass(20s, 4);
  EXPECT_EQ(cluster.state.ring_size(), 20);
  EXPECT_THAT(cluster.state.witnesses(),
              testing::AllOf(testing::SizeIs(7), testing::Each(testing::Ge(4))));
  cluster.Pass(1s, 4);
  EXPECT_FALSE(cluster.Pass(1s, 4));
  EXPECT_FALSE(cluster.Pass(1s, 0));
}

TEST(Repair, OneOfThreeRacksIsNotCopiedToTheOthers) {
  Watched cluster(90, /*racks=*/3);
  cluster.Pass(5min, 30);
  EXPECT_EQ(cluster.Move(1 << 30).size(), 0);
}

TEST(Repair, ANodeThatWasLostBeforeItsRackIsStillRepaired) {
  Watched cluster(400, /*racks=*/10);
  cluster.Pass(20s, 1);
  const std::size_t copies = PlanCopies(cluster.state, cluster.liveness, 1 << 30).size();
  EXPECT_GT(copies, 0);
  cluster.Pass(20s, 40);
  EXPECT_EQ(cluster.Move(1 << 30).size(), copies);
}

TEST(Repair, NodesThatDoNotReturnWithTheirRackAreRepaired) {
  Watched cluster(400, /*racks=*/10);
  cluster.Pass(20s, 40);
  cluster.Pass(20s, 5);
  cluster.Move(1 << 30);
  EXPECT_EQ(cluster.FewestCopies(), 3);
}

TEST(Repair, LastCopiesDoNotWaitForRacks) {
  Watched cluster(400, /*racks=*/10);
  cluster.Pass(10s, 80);
  EXPECT_EQ(cluster.Move(1 << 30).size(), 0);
  EXPECT_EQ(cluster.FewestCopies(), 1);
  cluster.Pass(10s, 80);
  const std::vector<Copy> rescues = cluster.Move(1 << 30);
  EXPECT_TRUE(std::ranges::all_of(rescues, &Copy::is_rescue));
  EXPECT_EQ(cluster.FewestCopies(), 2);
  // The same shards get their third copies. All others wait for their racks.
  const auto id_of = [](const Copy& copy) { return copy.shard.id(); };
  EXPECT_TRUE(std::ranges::is_permutation(cluster.Move(1 << 30), rescues, {}, id_of, id_of));
  EXPECT_EQ(cluster.Move(1 << 30).size(), 0);
  cluster.Pass(1s, 0);
  EXPECT_EQ(cluster.Move(1 << 30).size(), 0);
  EXPECT_TRUE(std::ranges::all_of(cluster::ShardsOf(cluster.state), IsHome));
}

TEST(Repair, ANodeJoinsWhileAnotherIsAwaited) {
  Watched cluster(64);
  ASSERT_TRUE(cluster.Pass(20s, 1));
  cluster.state.add_nodes()->set_id(64);
  ASSERT_TRUE(cluster.Pass(1s, 1));
  EXPECT_FALSE(cluster.Pass(1s, 1));
  for (int round = 0; round < 4; ++round) cluster.Move(1 << 30);
  int held = 0;
  for (const pb::Shard& shard : cluster::ShardsOf(cluster.state)) {
    for (const pb::File& file : shard.files()) ASSERT_GE(LiveCopies(file, cluster.liveness), 3);
    held += std::ranges::count(cluster::ServingHolders(cluster.state, shard), 64U);
  }
  EXPECT_GE(held, 21);
}

TEST(Repair, ANodeThatFailsToTakeALastCopyIsPassedOver) {
  Watched cluster(16);
  ASSERT_TRUE(cluster.Pass(20s, 2));
  const Copy first = PlanCopies(cluster.state, cluster.liveness, 1 << 30).front();
  cluster.liveness.OnFailedCopy(first.to, /*refused=*/false);
  const Copy second = PlanCopies(cluster.state, cluster.liveness, 1 << 30).front();
  EXPECT_EQ(second.shard.id(), first.shard.id());
  EXPECT_NE(second.to, first.to);
}

TEST(Repair, OutranksMovesAndOtherUpkeepUnlessItsCopiesFail) {
  Watched cluster(40);
  cluster.Grow(4, 0);
  EXPECT_FALSE(IsRepairing(cluster.state, cluster.liveness));
  cluster.Pass(20s, 1);
  EXPECT_TRUE(IsRepairing(cluster.state, cluster.liveness));
  std::vector<Copy> plan = PlanCopies(cluster.state, cluster.liveness, 1 << 30);
  EXPECT_FALSE(HoldBackForRescues(plan).empty());
  EXPECT_TRUE(std::ranges::all_of(plan, &Copy::is_repair));
  for (const pb::Node& node : cluster.state.nodes())
    cluster.liveness.OnFailedCopy(node.id(), false);
  EXPECT_FALSE(IsRepairing(cluster.state, cluster.liveness));
}

TEST(Growth, ThirdHomesThatAnEarlierRuleChoseMoveWithNoCopyFewer) {
  Watched cluster(400, 10);
  pb::State unlabelled = cluster.state;
  for (pb::Node& node : *unlabelled.mutable_nodes()) node.clear_rack();
  ASSERT_TRUE(cluster::AssignHomes(unlabelled));
  *cluster.state.mutable_tables() = unlabelled.tables();
  for (pb::Shard& shard : cluster::MutableShardsOf(cluster.state)) {
    for (pb::File& run : *shard.mutable_files()) *run.mutable_holders() = shard.homes();
  }
  ASSERT_TRUE(cluster.Pass(1s, 0));
  std::size_t copies = 0;
  for (int round = 0; round < 20; ++round) {
    copies += cluster.Move(300).size();
    ASSERT_EQ(cluster.FewestCopies(), 3);
  }
  EXPECT_THAT(copies, testing::AllOf(testing::Gt(0),
                                     testing::Le(1.05 * cluster::WantedSlices(cluster.state))));
  EXPECT_TRUE(std::ranges::all_of(cluster::ShardsOf(cluster.state), IsHome));
}

TEST(Growth, NewNodesCauseLittleMoreThanTheirShareToBeCopied) {
  struct Case {
    std::uint32_t before, added, per_machine;
    double most;  // Times their share.
  };
  for (const auto& [before, added, per_machine, most] : {Case{400, 7, 0, 1.25},
                                                         {344, 58, 0, 1.05},
                                                         {16, 4, 0, 1.1},
                                                         {16, 1, 0, 1.4},
                                                         {400, 8, 8, 1.7},
                                                         {344, 56, 8, 1.05}}) {
    Watched cluster(before);
    const double replicas = 3.0 * cluster::WantedSlices(cluster.state);
    cluster.Grow(added, per_machine);
    const double ratio =
        static_cast<double>(cluster.Move(1 << 30).size()) / (replicas * added / (before + added));
    EXPECT_LE(ratio, most) << added << " added to " << before;
    EXPECT_THAT(cluster.Move(1 << 30), testing::IsEmpty());
    EXPECT_TRUE(std::ranges::all_of(cluster::ShardsOf(cluster.state), IsHome));
  }
}

// The `odd` nodes have `odd_gib`, and the others about 1,000. Each stores `stored_gib`.
bool ReportSizes(Watched& cluster, std::uint64_t odd_gib, std::uint64_t stored_gib,
                 bool share_a_disk = false, const std::set<std::uint32_t>& odd = {0}) {
  for (const pb::Node& node : cluster.state.nodes()) {
    pb::NodeStatus status;
    pb::DiskStatus& disk = *status.add_disks();
    disk.set_device(share_a_disk ? 1 : 1 + node.id());
    disk.set_bytes(stored_gib << 30);
    const std::uint64_t gib = odd.contains(node.id()) ? odd_gib : 1000 + (node.id() % 50);
    disk.set_free_bytes((gib - stored_gib) << 30);
    cluster.liveness.OnHeartbeat(node.id(), status);
  }
  return Reshape(cluster.state, cluster.liveness);
}

std::ptrdiff_t SlicesAt(const pb::State& state, std::uint32_t node) {
  return std::ranges::count_if(state.tables(0).shards(), [&](const pb::Shard& shard) {
    return !shard.files().empty() && std::ranges::contains(shard.homes(), node);
  });
}

TEST(Sizes, ASmallNodeKeepsAnEvenShareUntilItIsHalfFull) {
  Watched cluster(16);
  EXPECT_FALSE(ReportSizes(cluster, 250, 120));
  EXPECT_FALSE(ReportSizes(cluster, 250, 130, /*share_a_disk=*/true));
  EXPECT_EQ(SlicesAt(cluster.state, 0), 24);
  EXPECT_TRUE(ReportSizes(cluster, 250, 130));
  EXPECT_THAT(SlicesAt(cluster.state, 0), testing::AllOf(testing::Ge(6), testing::Le(9)));
  for (std::uint32_t node = 1; node < 16; ++node) EXPECT_LE(SlicesAt(cluster.state, node), 30);
  EXPECT_LE(cluster.Move(1 << 30).size(), 3 * 18);
  EXPECT_FALSE(ReportSizes(cluster, 230, 40));
  EXPECT_TRUE(ReportSizes(cluster, 1008, 40));
  EXPECT_EQ(SlicesAt(cluster.state, 0), 24);
}

TEST(Sizes, ScatteredLargeNodesBecomeNeighboursAndTakeMore) {
  for (const auto& [nodes, racks] : {std::pair{24U, 6U}, {60, 3}, {400, 10}}) {
    SCOPED_TRACE(nodes);
    Watched cluster(nodes, racks);
    const auto large = cluster.state.ring() | std::views::stride(2) | std::ranges::to<std::set>();
    ASSERT_TRUE(ReportSizes(cluster, 4000, 600, /*share_a_disk=*/false, large));
    std::array<std::ptrdiff_t, 2> copies{};  // On the small nodes, and on the large.
    for (const pb::Shard& shard : cluster::ShardsOf(cluster.state)) {
      std::set<std::string> used;
      for (const std::uint32_t home : shard.homes()) {
        ++copies[large.count(home)];
        used.insert(cluster::FindNode(cluster.state, NodeId{home})->rack());
      }
      ASSERT_EQ(used.size(), 3);
    }
    EXPECT_GT(copies[1], 2 * copies[0]);
    while (!cluster.Move(1 << 30).empty()) ASSERT_GE(cluster.FewestCopies(), 3);
    ReportSizes(cluster, 3900, 500, /*share_a_disk=*/false, large);
    EXPECT_THAT(cluster.Move(1 << 30), testing::IsEmpty());
  }
}

TEST(Sizes, StagedPiecesDoNotShrinkANode) {
  Watched cluster(16);
  EXPECT_FALSE(ReportSizes(cluster, 1000, 200));
  pb::NodeStatus status = cluster.liveness[0].status;
  status.set_staged_bytes(std::uint64_t{700} << 30);
  status.mutable_disks(0)->set_free_bytes(std::uint64_t{100} << 30);
  cluster.liveness.OnHeartbeat(0, status);
  EXPECT_FALSE(Reshape(cluster.state, cluster.liveness));
}

TEST(Sizes, TheRingStaysForASmallGain) {
  Watched cluster(100);
  const auto before = cluster.state.ring();
  ASSERT_TRUE(ReportSizes(cluster, 2000, 600, /*share_a_disk=*/false, {0, 20, 40, 60}));
  EXPECT_THAT(cluster.state.ring(), testing::ElementsAreArray(before));
}

TEST(Sizes, NodesOfAboutOneSizeFillWithNoMove) {
  Watched cluster(50);
  EXPECT_TRUE(ReportSizes(cluster, 900, 600));
  EXPECT_THAT(cluster.Move(1 << 30), testing::IsEmpty());
}

TEST(Growth, ANewNodeGetsNoQueriesUntilItIsFull) {
  Watched cluster(16);
  cluster.Grow(1, 0);
  const auto shards_served = [&] {
    return std::ranges::count_if(cluster::ShardsOf(cluster.state), [&](const pb::Shard& shard) {
      return std::ranges::contains(cluster::ServingHolders(cluster.state, shard), 16U);
    });
  };
  int rounds = 0;
  for (; !cluster.Move(500).empty(); ++rounds) EXPECT_EQ(shards_served(), 0);
  EXPECT_GT(rounds, 3);
  EXPECT_GT(shards_served(), 20);
  EXPECT_THAT(cluster.state.filling(), testing::IsEmpty());
}

TEST(Growth, ANewNodeAnswersForShardsThatHaveLostAHolder) {
  Watched cluster(16);
  cluster.Grow(1, 0);
  cluster.Move(1 << 30);
  ASSERT_TRUE(cluster.Pass(20s, 2));
  for (const pb::Shard& shard : cluster::ShardsOf(cluster.state)) {
    const auto complete = cluster::CompleteHolders(shard);
    if (std::ranges::count_if(complete, [](auto node) { return node >= 2 && node != 16; }) < 3) {
      EXPECT_EQ(cluster::ServingHolders(cluster.state, shard), complete);
    }
  }
}

TEST(Compaction, YearsOfNightsLeaveFewRunsAndRewriteRowsRarely) {
  pb::Table table;
  pb::Shard& slice = *table.add_shards();
  slice.mutable_key()->set_kind(pb::SHARD_KIND_SLICE);
  std::uint64_t names = 0;
  const auto run = [&](std::uint64_t rows) {
    pb::File file = FileNamed({.low = ++names}, rows);
    file.set_rows(rows);
    file.set_is_tiled(true);
    return file;
  };
  constexpr std::uint64_t kNights = 1000;
  constexpr std::uint64_t kNightRows = 5000;
  std::uint64_t rewritten = 0;
  for (std::uint64_t night = 1; night <= kNights; ++night) {
    *slice.add_files() = run(kNightRows);
    cluster::Merge merge{.input = slice};
    merge.input.clear_files();
    std::uint64_t rows = 0;
    for (const pb::File& file : FilesToMerge({}, slice, {}))
      rows += (*merge.input.add_files() = file).rows();
    pb::Shard output;
    *output.add_files() = run(rows);
    if (rows > 0) {
      ASSERT_TRUE(RecordMerges(table, {&merge, 1}, {&output, 1}));
    }
    rewritten += rows;
    ASSERT_TRUE(FilesToMerge({}, slice, {}).empty());
    ASSERT_LE(slice.files_size(), 3 + night * kNightRows / 500'000);
  }
  EXPECT_LT(rewritten, 10 * kNights * kNightRows);
}

TEST(Compaction, LeavesRunsThatAHomeCouldNotJoin) {
  pb::TableSchema schema;
  for (int i = 0; i < 140; ++i) schema.add_dimensions();
  pb::Shard slice;
  slice.mutable_key()->set_kind(pb::SHARD_KIND_SLICE);
  for (const std::uint32_t node : {0, 1, 2}) slice.add_homes(node);
  for (int i = 0; i < 2; ++i) slice.add_files()->set_rows(200'000);
  for (pb::File& run : *slice.mutable_files()) run.set_is_tiled(true);
  Liveness liveness;
  pb::NodeStatus status;
  status.set_build_bytes(1 << 30);
  liveness.OnHeartbeat(0, status);
  EXPECT_EQ(FilesToMerge(schema, slice, liveness).size(), 2);
  status.set_build_bytes(150 << 20);
  liveness.OnHeartbeat(1, status);
  EXPECT_TRUE(FilesToMerge(schema, slice, liveness).empty());

  // A run of the earlier format is rewritten, however large it is.
  slice.mutable_files(1)->clear_is_tiled();
  const std::vector<pb::File> old = FilesToMerge(schema, slice, liveness);
  ASSERT_EQ(old.size(), 1);
  EXPECT_FALSE(old[0].is_tiled());
}

TEST(Compaction, KeepsPeriodsApart) {
  pb::Shard slice;
  slice.mutable_key()->set_kind(pb::SHARD_KIND_SLICE);
  for (const std::int32_t period : {2025, 0, 2026, 2027}) {
    pb::File& run = *slice.add_files();
    run.set_rows(200'000);
    run.set_period(period);
    run.set_is_tiled(true);
  }
  EXPECT_TRUE(FilesToMerge({}, slice, {}).empty());
  slice.mutable_files(3)->set_period(2025);
  const std::vector<pb::File> merged = FilesToMerge({}, slice, {});
  EXPECT_EQ(merged.size(), 2);
  EXPECT_EQ(std::ranges::count(merged, 2025, &pb::File::period), 2);
}

TEST(Compaction, AnEqualDeltaThatCameLaterIsKept) {
  pb::Table table;
  pb::Shard& cube = *table.add_shards();
  for (int i = 0; i < 2; ++i) *cube.add_files() = FileNamed({.low = 1}, 10);
  const cluster::Merge merge{.input = cube};
  *cube.add_files() = FileNamed({.low = 1}, 10);
  pb::Shard output;
  *output.add_files() = FileNamed({.low = 2}, 10);

  ASSERT_TRUE(RecordMerges(table, {&merge, 1}, {&output, 1}));
  ASSERT_EQ(cube.files_size(), 2);
  EXPECT_EQ(cube.files(1).hash_low(), 1);
  EXPECT_FALSE(RecordMerges(table, {&merge, 1}, {&output, 1}));
}

}  // namespace
}  // namespace shellcube::controller
