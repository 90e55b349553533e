#include <gmock/gmock.h>

#include "base/file_digest.h"
#include "cluster/bootstrap.h"
#include "cluster/placement.h"
#include "controller/copy_plan.h"
#include "controller/merge_plan.h"
#include "controller/reshape.h"

namespace shellcube::controller {
namespace {

using namespace std::chrono_literals;

// Each slice has one run, at its homes.
class Watched {
 public:
  explicit Watched(std::uint32_t count) {
    std::vector<pb::Node> nodes(count);
    for (std::uint32_t id = 0; id < count; ++id) nodes[id].set_id(id);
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
  EXPECT_FALSE(DropSpareHolders(cluster.state, cluster.liveness));
}

TEST(Compaction, YearsOfNightsLeaveFewRunsAndRewriteRowsRarely) {
  pb::Table table;
  pb::Shard& slice = *table.add_shards();
  slice.mutable_key()->set_kind(pb::SHARD_KIND_SLICE);
  std::uint64_t names = 0;
  const auto run = [&](std::uint64_t rows) {
    pb::File file = FileNamed({.low = ++names}, rows);
    file.set_rows(rows);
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
    for (const pb::File& file : FilesToMerge(slice))
      rows += (*merge.input.add_files() = file).rows();
    pb::Shard output;
    *output.add_files() = run(rows);
    if (rows > 0) {
      ASSERT_TRUE(RecordMerges(table, {&merge, 1}, {&output, 1}));
    }
    rewritten += rows;
    ASSERT_TRUE(FilesToMerge(slice).empty());
    ASSERT_LE(slice.files_size(), 3 + night * kNightRows / 500'000);
  }
  EXPECT_LT(rewritten, 10 * kNights * kNightRows);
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
