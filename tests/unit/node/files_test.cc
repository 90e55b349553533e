#include "cluster/transfer/files.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/file_digest.h"
#include "cluster/commit/bootstrap.h"
#include "cluster/commit/records.h"
#include "node/storage_nodes.h"

namespace shellcube::node {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class FilesTest : public ::testing::Test {
 protected:
  Result<pb::File> Put() { return files_.Put(1, shard_, bytes_); }

  StorageNodes cluster_;
  cluster::Files files_{*cluster_.admin, cluster_.nodes};
  pb::Shard shard_ = cluster_.NewShard(pb::SHARD_KIND_SLICE, 0);
  Bytes bytes_ = Bytes::Own(std::string(300'000, 'x'));
};

TEST_F(FilesTest, AFileSurvivesPowerLossEverywhereAndThenTwoNodes) {
  const pb::File file = Put().value();
  EXPECT_THAT(file.holders(), ElementsAre(0, 1, 2));
  for (int node = 0; node < 3; ++node) cluster_[node].Kill();
  EXPECT_TRUE(files_.Get(file).error().Is(code::kUnavailable));
  cluster_[1].Start();
  EXPECT_EQ(files_.Get(file).value().view, bytes_.view);
}

TEST_F(FilesTest, PurgedNodesRefuseWhatASenderHasHeldSinceBeforeThePurge) {
  pb::CleanRequest order;
  order.set_horizon(10);
  order.set_purged_version(7);
  for (int node = 0; node < cluster_.nodes.size(); ++node) cluster_[node].store().Clean(order);
  const auto put_state = [&](std::uint64_t version) {
    pb::State state;
    state.set_version(version);
    return files_.Put(5, cluster_.NewShard(pb::SHARD_KIND_STATE, 0),
                      Bytes::Own(cluster::EncodeState(state)));
  };
  EXPECT_FALSE(files_.Put(0, shard_, bytes_));  // As when a controller relays a refill.
  EXPECT_FALSE(put_state(7));
  for (int node = 0; node < cluster_.nodes.size(); ++node) {
    EXPECT_EQ(cluster_[node].store().List().files_size(), 0);
    EXPECT_EQ(cluster_[node].status().disks(0).purged_version(), 7);
  }
  EXPECT_TRUE(put_state(8));  // As after the catalog has gone back.
}

TEST_F(FilesTest, ARefillIsTakenAfterAPurgeAndPutsThatInDoubt) {
  const pb::File file = Put().value();
  pb::CleanRequest order;
  order.set_horizon(10);
  order.set_purged_version(7);
  cluster_[3].store().Clean(order);
  EXPECT_TRUE(files_.Copy(0, shard_.key(), file, NodeId{3}));
  const pb::NodeStatus status = cluster_[3].status();
  for (const pb::DiskStatus& disk : status.disks()) EXPECT_EQ(disk.purged_version(), 0);
}

TEST_F(FilesTest, SubstitutesStandInForADeadAndAPausedHome) {
  cluster_[0].Kill();
  cluster_[2].Pause();
  EXPECT_THAT(Put().value().holders(), ElementsAre(1, 3, 4));
  cluster_[4].Kill();
  EXPECT_TRUE(Put().error().Is(code::kUnavailable));
}

// Three racks, listed one after another, of which the last is lost. It has more nodes than a
// writer tries.
class LostRackTest : public ::testing::Test {
 protected:
  static constexpr std::uint32_t kLive = 6;
  static constexpr int kLost = 200;

  LostRackTest() {
    for (pb::Node& node : cluster_.nodes)
      node.set_rack(node.id() < kLive ? std::to_string(node.id() / 3) : "lost");
    while (cluster_.nodes.size() < static_cast<int>(kLive) + kLost) {
      pb::Node node = cluster_.nodes[kLive];  // They all have this one's address.
      node.set_id(cluster_.nodes.size());
      *cluster_.nodes.Add() = node;
    }
    cluster_[kLive].Pause();
  }

  StorageNodes cluster_{kLive + 1};
};

TEST_F(LostRackTest, FilesFindSubstitutesWithoutCallingMostOfIt) {
  cluster::Files files(*cluster_.admin, cluster_.nodes);
  for (std::uint32_t id = 0; id < 3; ++id) {
    pb::Shard shard = cluster_.NewShard(pb::SHARD_KIND_SLICE, id);
    shard.set_homes(1, 3 + id);
    shard.set_homes(2, kLive + id);
    const auto file = files.Put(1, shard, Bytes::Own(std::to_string(id)));
    ASSERT_TRUE(file) << file.error().cause;
    EXPECT_THAT(file->holders(), ::testing::Each(::testing::Lt(kLive)));
  }
  const auto is_suspect = [&](const pb::Node& node) {
    return node.id() >= kLive && files.peers().Suspect(node.id());
  };
  EXPECT_LT(std::ranges::count_if(cluster_.nodes, is_suspect), kLost / 2);
}

TEST_F(LostRackTest, TheStateIsStored) {
  const pb::State state =
      cluster::FirstState(std::vector<pb::Node>(cluster_.nodes.begin(), cluster_.nodes.end()));
  const auto root =
      cluster::StoreState(*cluster_.admin, 1, state, std::array{0U, 1U, 2U, 3U, 4U, 5U});
  ASSERT_TRUE(root) << root.error().cause;
  EXPECT_THAT(root->state().holders(), ::testing::Each(::testing::Lt(kLive)));
}

TEST(SubstitutesTest, TheFewNodesWithRoomAreFoundAmongManyFullOnes) {
  StorageNodes cluster(20);
  for (int node = 2; node < 19; ++node) {
    for (const char* disk : {"a", "b"}) cluster[node].disks.Break(disk, code::kDiskFull);
    for (const std::size_t disk : {0, 1}) cluster[node].store().CheckDisk(disk);
    cluster.nodes[node].set_rack("full");
  }
  for (const int node : {0, 1, 19}) cluster.nodes[node].set_rack("roomy");
  cluster::Files files(*cluster.admin, cluster.nodes);
  const auto file = files.Put(1, cluster.NewShard(pb::SHARD_KIND_SLICE, 0), Bytes::Own("run"));
  ASSERT_TRUE(file) << file.error().cause;
  EXPECT_THAT(file->holders(), ElementsAre(0, 1, 19));
}

TEST_F(FilesTest, InALargeClusterANeighbourConfirmsThatANodeIsSilent) {
  cluster::Nodes nodes = cluster_.nodes;
  while (nodes.size() < 1000) nodes.Add()->set_id(nodes.size() + 100);
  cluster::Peers peers(*cluster_.admin, nodes);
  cluster_[2].Pause();
  cluster::Replies<pb::Inventory> replies(peers);
  replies.Send(2, pb::InventoryRequest(), {}, std::chrono::hours(1));
  EXPECT_TRUE(replies.Next().value().reply.error().Is(code::kUnavailable));
  EXPECT_TRUE(peers.IsHopeless(2));
}

TEST_F(FilesTest, APlanListsAPausedNodeAsSlowWithoutWaitingForIt) {
  cluster_[2].Pause();
  const cluster::Nodes nodes = cluster::Peers(*cluster_.admin, cluster_.nodes).Answering();
  ASSERT_EQ(nodes.size(), cluster_.nodes.size());
  EXPECT_TRUE(nodes[2].is_slow());
}

TEST_F(FilesTest, SubstitutesOvertakeHomesThatAnswerButNeverSync) {
  const auto stall = [&](bool is_stalled) {
    for (const int node : {0, 2}) {
      cluster_[node].disks.is_stalled = is_stalled;
      cluster_[node].disks.is_stalled.notify_all();
    }
  };
  stall(true);
  EXPECT_THAT(Put().value().holders(), ElementsAre(1, 3, 4));
  // The writer remembers them, but comes back to them when it has no others.
  stall(false);
  bytes_ = Bytes::Own(std::string(1000, 'y'));
  EXPECT_THAT(Put().value().holders(), ElementsAre(1, 3, 4));
  cluster_[3].Kill();
  cluster_[4].Kill();
  EXPECT_THAT(Put().value().holders(), ElementsAre(0, 1, 2));
}

TEST_F(FilesTest, AStateIsStoredWhileUpkeepTakesEveryThreadThatWritesFiles) {
  constexpr std::chrono::minutes kTimeout{1};
  StorageNode& node = cluster_[0];
  node.holds_clean_up = true;
  const auto answered = std::make_shared<std::atomic<int>>();
  const auto count = [answered](const auto&) { ++*answered; };
  for (int order = 0; order < 100; ++order)
    cluster_.admin->Send<pb::CleanResponse>(node.address, pb::CleanRequest(), {}, kTimeout, count);
  pb::PutFileRequest put;
  put.set_change(1);
  *put.mutable_file() = FileNamed(DigestOf(bytes_.view), bytes_.view.size());
  put.mutable_shard()->set_kind(pb::SHARD_KIND_SLICE);
  cluster_.admin->Send<pb::Done>(node.address, put, bytes_, kTimeout, count);
  put.mutable_shard()->set_kind(pb::SHARD_KIND_STATE);
  EXPECT_TRUE(cluster_.admin->Ask<pb::Done>(node.address, put, bytes_, kTimeout));
  EXPECT_EQ(*answered, 0);
  node.holds_clean_up = false;
  node.holds_clean_up.notify_all();
}

TEST_F(FilesTest, AHolderThatKeptOneReadWaitingIsAskedLastByTheNext) {
  bytes_ = Bytes::Own(std::string(4 << 20, 'x'));
  const pb::File file = Put().value();
  std::vector<std::shared_ptr<net::Call>> unanswered;
  const auto mute = net::Network::Create(cluster_.authority.Issue("node", "node"), 1).value();
  mute->Handle<pb::GetFileRequest>(
      {net::Role::kAdmin}, [&](const auto&, const auto& call) { unanswered.push_back(call); });
  mute->Listen("127.0.0.1:0").value();
  cluster_.nodes[1].set_address(std::format("127.0.0.1:{}", mute->port()));
  for (int read = 0; read < 60; ++read) {
    ASSERT_TRUE(cluster::Files(*cluster_.admin, cluster_.nodes).Get(file));
  }
  mute->Stop();
  EXPECT_LT(unanswered.size(), 8);  // By chance it would be asked first 20 times.
  unanswered.clear();
}

TEST_F(FilesTest, FullDisksAreNamed) {
  for (int node = 0; node < 3; ++node) {
    for (const char* disk : {"a", "b"}) cluster_[node].disks.Break(disk, code::kDiskFull);
  }
  const Error error = Put().error();
  EXPECT_TRUE(error.Is(code::kDiskFull));
  EXPECT_THAT(error.cause, HasSubstr("node-"));
}

TEST_F(FilesTest, DamagedCopiesAreNeverGivenOrCopied) {
  const pb::File file = Put().value();
  cluster_[0].disks.FlipFirstByte(DigestOf(file));
  cluster_[1].disks.FlipFirstByte(DigestOf(file));
  EXPECT_EQ(files_.Get(file).value().view, bytes_.view);
  for (const std::uint32_t node : {0, 4}) {
    files_.Copy(2, shard_.key(), file, NodeId{node}).value();
    EXPECT_EQ(cluster_[node].store().Read(DigestOf(file)).value().view, bytes_.view);
  }
}

TEST_F(FilesTest, ConfirmReplacesHoldersThatLostTheFile) {
  *shard_.add_files() = Put().value();
  cluster_[0].Kill();
  cluster_[1].Kill();
  for (const char* disk : {"a", "b"}) cluster_[1].disks.Wipe(disk);
  cluster_[1].Start();

  files_.Confirm(1, {&shard_, 1}).value();
  ASSERT_EQ(shard_.files(0).holders_size(), 3);
  for (const std::uint32_t node : shard_.files(0).holders()) {
    ASSERT_NE(node, 0);
    EXPECT_TRUE(cluster_[node].store().Read(DigestOf(shard_.files(0))));
  }
}

TEST_F(FilesTest, ConfirmKeepsAnEarlierChangesFileFromCleanUp) {
  *shard_.add_files() = Put().value();
  files_.Confirm(5, {&shard_, 1}).value();
  pb::CleanRequest order;
  order.set_horizon(5);
  for (const int node : {0, 1, 2}) {
    ASSERT_TRUE(cluster_[node].store().Clean(order).complete());
    EXPECT_TRUE(cluster_[node].store().Read(DigestOf(shard_.files(0))));
  }
}

TEST_F(FilesTest, AGatewayMayReadButNotWrite) {
  const auto gateway = cluster_.authority.Join("gateway");
  cluster::Files as_gateway(*gateway, cluster_.nodes);
  EXPECT_TRUE(as_gateway.Get(Put().value()));
  EXPECT_THAT(as_gateway.Put(1, shard_, bytes_).error().cause, HasSubstr("may not send"));
  EXPECT_TRUE(gateway
                  ->Ask<pb::CleanResponse>(cluster_[0].address, pb::CleanRequest(), {},
                                           std::chrono::minutes(1))
                  .error()
                  .Is(code::kDenied));
}

}  // namespace
}  // namespace shellcube::node
