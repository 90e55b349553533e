#include "node/build/staging.h"

#include <gtest/gtest.h>

#include "store/forgetful_file_system.h"

namespace shellcube::node {
namespace {

class StagingTest : public ::testing::Test {
 protected:
  Status Add(std::uint64_t change, std::uint64_t number, std::string text,
             std::uint64_t claimed_bytes = 8) {
    pb::StageChunksRequest request;
    request.set_change(change);
    request.set_feed(1);
    request.add_chunks()->set_rows(10);
    request.mutable_chunks(0)->set_number(number);
    request.mutable_chunks(0)->set_bytes(claimed_bytes);
    return staging_.Add(request, Bytes::Own(std::move(text)));
  }

  pb::CleanRequest OrderBelow(std::uint64_t horizon) {
    const pb::NodeStatus status = store_.Describe();
    pb::CleanRequest order;
    order.set_horizon(horizon);
    order.mutable_as_of()->set_incarnation(status.incarnation());
    order.mutable_as_of()->set_writes(status.writes());
    return order;
  }

  store::ForgetfulFileSystem disks_;
  store::Store store_{{"a"}, "me", disks_};
  Staging staging_{store_, 10};
};

TEST_F(StagingTest, RepeatsCountOnceAndSpilledChunksComeBack) {
  for (const int number : {1, 2, 1, 3, 2}) Add(5, number, std::string(8, 'a' + number)).value();
  std::string joined;
  const std::vector<Chunk> chunks = staging_.Get(5, {}, {1}, 30).value();
  for (const Chunk& chunk : chunks) joined += chunk.bytes.view;
  EXPECT_EQ(joined, "bbbbbbbbccccccccdddddddd");
  EXPECT_EQ(disks_.spilled_bytes, 16);
  EXPECT_TRUE(staging_.Get(5, {}, {1}, 40).error().Is(code::kUnavailable));
}

TEST_F(StagingTest, AChunkCountsOnceThoughItComesAgainBesideOthers) {
  Add(5, 1, "11111111").value();
  pb::StageChunksRequest request;
  request.set_change(5);
  request.set_feed(1);
  for (const int number : {1, 2}) {
    pb::StageChunksRequest::Chunk& chunk = *request.add_chunks();
    chunk.set_number(number);
    chunk.set_rows(10);
    chunk.set_bytes(8);
  }
  staging_.Add(request, Bytes::Own("1111111122222222")).value();
  EXPECT_EQ(staging_.Get(5, {}, {1}, 20).value().at(1).bytes.view, "22222222");
}

// A catalog that has gone back gives a new load an id below the order's horizon.
TEST_F(StagingTest, ALateOrderSparesWhatWasStagedSinceItWasBegun) {
  Add(4, 1, "12345678").value();
  Add(5, 1, "12345678").value();
  const pb::CleanRequest late = OrderBelow(9);
  Add(5, 2, "12345678").value();
  Add(6, 1, "12345678").value();
  EXPECT_FALSE(staging_.Clean(late));
  EXPECT_FALSE(staging_.Get(4, {}, {1}, 10));
  EXPECT_TRUE(staging_.Get(5, {}, {1}, 20));
  EXPECT_TRUE(staging_.Get(6, {}, {1}, 10));

  pb::CleanRequest before_a_restart = OrderBelow(9);
  before_a_restart.mutable_as_of()->set_incarnation(late.as_of().incarnation() + 1);
  EXPECT_FALSE(staging_.Clean(before_a_restart));
  EXPECT_EQ(staging_.bytes(), 24);
  EXPECT_TRUE(staging_.Clean(OrderBelow(9)));
  EXPECT_EQ(staging_.bytes(), 0);
}

TEST_F(StagingTest, CleanUpSparesLaterChanges) {
  Add(5, 1, "12345678").value();
  Add(6, 1, "12345678").value();
  EXPECT_TRUE(staging_.Clean(OrderBelow(6)));
  EXPECT_FALSE(staging_.Get(5, {}, {1}, 10));
  EXPECT_TRUE(staging_.Get(6, {}, {1}, 10));
  EXPECT_EQ(staging_.bytes(), 8);
}

TEST_F(StagingTest, SizesMustMatchTheAttachment) {
  for (const std::uint64_t claimed : {0ULL, 9ULL, ~0ULL}) {
    EXPECT_TRUE(Add(5, 1, "12345678", claimed).error().Is(code::kProtocol));
  }
}

}  // namespace
}  // namespace shellcube::node
