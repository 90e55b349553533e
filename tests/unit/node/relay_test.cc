#include "cluster/transfer/relay.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/parallel.h"
#include "node/storage_nodes.h"

namespace shellcube::node {
namespace {

TEST(RelayTreeTest, NoNodeServesMoreThanTwoOthersAndItsShareOfReaders) {
  cluster::Nodes nodes;
  for (std::uint32_t id = 0; id < 400; ++id) nodes.Add()->set_id(id + 7);
  std::map<std::uint32_t, int> readers;
  std::map<std::uint32_t, std::set<std::uint32_t>> children;
  for (std::size_t reader = 0; reader < 800; ++reader) {
    const cluster::Nodes path = cluster::RelaysFor(nodes, reader);
    ASSERT_LE(path.size(), 9);
    EXPECT_EQ(path.rbegin()->id(), 7);
    EXPECT_LE(++readers[path[0].id()], 2);
    for (int step = 1; step < path.size(); ++step) {
      children[path[step].id()].insert(path[step - 1].id());
    }
  }
  for (const auto& [node, served] : children) EXPECT_LE(served.size(), 2);
}

// Reader 3 asks nodes 3, 1 and 0. The file is on 4, 5 and 6.
class RelayTest : public ::testing::Test {
 protected:
  std::string Read(std::size_t reader, const pb::File& file) {
    const auto bytes = cluster::AskRelays(
        *cluster_.admin, cluster::RelaysFor(cluster_.nodes, reader), file, cluster_.nodes);
    return std::string(bytes.value_or(Bytes()).view);
  }

  pb::File Put(const std::string& bytes) {
    return cluster::Files(*cluster_.admin, cluster_.nodes)
        .Put(1, cluster_.NewShard(pb::SHARD_KIND_DICTIONARY, 4), Bytes::Own(bytes))
        .value();
  }

  StorageNodes cluster_{7, 80 << 20};
  // Large enough that relays are given seconds.
  const std::string bytes_ = std::string(8 << 20, 'x');
  const pb::File file_ = Put(bytes_);
};

TEST_F(RelayTest, LaterReadersNeedNoHolder) {
  EXPECT_TRUE(Read(3, file_) == bytes_);
  for (const std::uint32_t holder : file_.holders()) cluster_[holder].Kill();
  ParallelFor(8, 8, [&](std::size_t reader) {
    EXPECT_TRUE(Read(reader % 4, file_) == bytes_);
    return Status();
  }).value();
}

TEST_F(RelayTest, ADeadAndAPausedRelayArePassedOver) {
  cluster_[3].Kill();
  cluster_[1].Pause();
  EXPECT_TRUE(Read(3, file_) == bytes_);
}

TEST_F(RelayTest, AFailureIsNotRememberedAndTakesNoRoom) {
  for (const std::uint32_t holder : file_.holders()) cluster_[holder].Kill();
  EXPECT_TRUE(Read(3, file_).empty());
  cluster_[5].Start();
  EXPECT_TRUE(Read(3, file_) == bytes_);
}

TEST_F(RelayTest, AFileTooLargeForTheRelaysComesFromItsHolders) {
  const std::string large = bytes_ + bytes_;
  const pb::File file = Put(large);
  EXPECT_TRUE(Read(3, file).empty());
  const cluster::RelayedReads relayed(*cluster_.admin, cluster::RelaysFor(cluster_.nodes, 3));
  EXPECT_TRUE(cluster::Files(*cluster_.admin, cluster_.nodes).Get(file).value().view == large);
}

}  // namespace
}  // namespace shellcube::node
