#include "cluster/broadcast/broadcast.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <map>
#include <random>
#include <set>

#include "cluster/broadcast/trees.h"
#include "net/test_authority.h"
#include "proto/cuboid.pb.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;

// A list of `values` numbers that `seed` decides, beside a constant.
pb::Cuboid RequestWith(std::size_t values, std::uint64_t seed, std::int64_t constant = 0) {
  pb::Cuboid cuboid;
  cuboid.mutable_filter()->add_args()->set_value(constant);
  pb::ValueSet& set = *cuboid.mutable_filter()->add_args()->mutable_set();
  std::mt19937_64 random(seed);
  for (std::size_t i = 0; i < values; ++i) set.add_bounds(static_cast<std::int64_t>(random()));
  cuboid.add_keys()->set_value(constant);
  return cuboid;
}

std::string Parsed(const Payload& payload) {
  pb::Cuboid cuboid;
  EXPECT_TRUE(payload.ParseInto(cuboid));
  return cuboid.SerializeAsString();
}

std::set<Digest> NamesIn(const Payload& payload) {
  std::set<Digest> names;
  for (const Payload::Part& part : payload.parts()) {
    if (part.name) names.insert(*part.name);
  }
  return names;
}

TEST(Payload, AnyMessageComesBackWholeAndWhatIsSentIsShort) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 60; ++round) {
    pb::Cuboid cuboid = RequestWith(random() % (1 << (round % 18)), round);
    for (std::size_t i = random() % (1 << (round % 13)); i > 0; --i)
      *cuboid.add_keys() = RequestWith(random() % 400, i).filter();
    cuboid.mutable_top()->add_order()->set_ranks(std::string(random() % 9000, 'r'));
    cuboid.mutable_sample()->set_seed(random());
    cuboid.mutable_slices()->set_first(random());
    const Payload payload = Payload::Of(cuboid);
    ASSERT_TRUE(Parsed(payload) == cuboid.SerializeAsString());
    ASSERT_EQ(payload.message_bytes(), cuboid.ByteSizeLong());
    ASSERT_LE(payload.wire().view.size(), 2 * kMostInlineBytes);
  }
}

TEST(Payload, AListHasTheSameChunksInEveryRequest) {
  const Payload first = Payload::Of(RequestWith(50'000, 1, 5));
  const Payload second = Payload::Of(RequestWith(50'000, 1, 123'456'789));
  EXPECT_NE(first.wire().view, second.wire().view);
  EXPECT_THAT(NamesIn(first), testing::SizeIs(4));
  EXPECT_EQ(NamesIn(first), NamesIn(second));
  EXPECT_FALSE(Payload::Of(RequestWith(100, 1)).is_recipe());
}

TEST(ChunkTrees, TheOriginAndEachOfAThousandNodesSendAboutOneCopy) {
  std::vector<ChunkTrees::Relay> relays;
  for (std::uint32_t id = 0; id < 1000; ++id) relays.emplace_back(NodeId{id * 7 % 1000}, "");
  const ChunkTrees trees(relays, SourceAt("gateway"));
  std::map<int, int> halves_sent;
  for (const auto& [node, address] : relays) {
    for (const int parity : {0, 1}) {
      pb::ChunkName name;
      name.set_high(parity);
      const auto path = PathOf(name, trees.SourcesFor(node));
      ASSERT_LE(path.size(), 10);
      ASSERT_EQ(path.back().address(), "gateway");
      ++halves_sent[path[0].has_node() ? static_cast<int>(path[0].node()) : -1];
      if (path.size() > 1) {
        ASSERT_EQ(NodeId{path[0].node()} < node, parity == 0);
      }
    }
  }
  for (const auto& [sender, halves] : halves_sent) EXPECT_LE(halves, 2) << sender;
}

TEST(ChunkStore, KeepsTheLatestAndFindsWhatIsInUse) {
  ChunkStore store(20);
  const ChunkStore::Time now;
  const auto keep = [&](std::uint64_t name) {
    return store.Keep({.low = name}, Bytes::Own("0123456789"), now);
  };
  std::optional<Bytes> used = keep(1);
  keep(2);
  keep(3);
  EXPECT_TRUE(store.Find({.low = 2}, now + 1s));
  keep(4);
  EXPECT_EQ(store.kept_bytes(), 20);
  EXPECT_FALSE(store.Find({.low = 3}, now));
  EXPECT_TRUE(store.Find({.low = 1}, now));
  used.reset();
  EXPECT_FALSE(store.Find({.low = 1}, now));
  store.ForgetUnusedSince(now + 2s);
  EXPECT_FALSE(store.Find({.low = 2}, now));
}

// Two gateways and twelve nodes, on real sockets.
class BroadcastTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kNodes = 12;

  struct Member {
    Member(const net::Credentials& credentials, std::optional<NodeId> id)
        : network(net::Network::Create(credentials, 1).value()),
          broadcast(*network, {}, id ? 64 << 20 : 0) {
      network->Listen("127.0.0.1:0", id.transform(std::to_underlying<NodeId>)).value();
      source = SourceAt(std::format("127.0.0.1:{}", network->port()), id);
    }
    ~Member() {
      resume.set_value();
      network->Stop();
    }
    void Pause() {
      std::promise<void> paused;
      std::future<void> is_paused = paused.get_future();
      network->After(0us, [&paused, this] {
        paused.set_value();
        resumed.wait();
      });
      is_paused.wait();
    }

    const std::unique_ptr<net::Network> network;
    Broadcast broadcast;
    pb::ChunkSource source;
    std::promise<void> resume;
    std::future<void> resumed = resume.get_future();
  };

  BroadcastTest() {
    const net::Credentials node = authority_.Issue("node", "node");
    const net::Credentials gateway = authority_.Issue("gateway", "gateway");
    for (std::uint32_t id = 0; id < kNodes; ++id) nodes_.emplace_back(node, NodeId{id});
    for (int i = 0; i < 2; ++i) gateways_.emplace_back(gateway, std::nullopt);
  }

  std::future<Result<Payload>> Ask(std::uint32_t node, const Payload& payload, int gateway = 0) {
    std::vector<ChunkTrees::Relay> relays;
    for (const Member& one : nodes_)
      relays.emplace_back(NodeId{one.source.node()}, one.source.address());
    const auto outcome = std::make_shared<std::promise<Result<Payload>>>();
    nodes_[node].broadcast.Collect(
        payload.wire(), ChunkTrees(relays, gateways_[gateway].source).SourcesFor(NodeId{node}),
        cancelled_, [outcome](Result<Payload> got) { outcome->set_value(std::move(got)); });
    return outcome->get_future();
  }

  void ExpectAllGet(const Payload& payload, const std::set<std::uint32_t>& but = {},
                    int gateway = 0) {
    std::vector<std::future<Result<Payload>>> outcomes;
    for (std::uint32_t node = 0; node < kNodes; ++node) {
      if (!but.contains(node)) outcomes.push_back(Ask(node, payload, gateway));
    }
    for (auto& outcome : outcomes) {
      const Result<Payload> got = outcome.get();
      ASSERT_TRUE(got) << got.error().cause;
      EXPECT_TRUE(Parsed(*got) == Parsed(payload));
    }
  }

  const net::TestAuthority authority_;
  std::atomic<bool> cancelled_ = false;
  std::deque<Member> nodes_;
  std::deque<Member> gateways_;
  const Payload payload_ = Payload::Of(RequestWith(600'000, 1));
};

TEST_F(BroadcastTest, LaterRequestsWithTheSameListNeedNobody) {
  const auto offered = gateways_[0].broadcast.Offer({&payload_});
  ExpectAllGet(payload_);
  for (Member& member : nodes_) member.network->Stop();
  ExpectAllGet(Payload::Of(RequestWith(600'000, 1, 77)));
}

TEST_F(BroadcastTest, DeadAndPausedRelaysArePassedOver) {
  const auto offered = gateways_[0].broadcast.Offer({&payload_});
  nodes_[0].Pause();
  nodes_[10].Pause();
  nodes_[1].network->Stop();
  nodes_[11].network->Stop();
  ExpectAllGet(payload_, {0, 1, 10, 11});
}

TEST_F(BroadcastTest, APausedGatewayHoldsUpOnlyItsOwnRequests) {
  const auto offered = gateways_[1].broadcast.Offer({&payload_});
  gateways_[0].Pause();
  std::vector<std::future<Result<Payload>>> of_paused;
  for (std::uint32_t node = 0; node < kNodes; ++node) of_paused.push_back(Ask(node, payload_));
  ExpectAllGet(payload_, {}, 1);
}

TEST_F(BroadcastTest, WhatNobodyOffersFailsAlone) {
  EXPECT_EQ(Ask(5, payload_).get().error().sqlstate, code::kIo);
  const Payload other = Payload::Of(RequestWith(30'000, 2));
  const auto offered = gateways_[0].broadcast.Offer({&other});
  ExpectAllGet(other);
}

TEST_F(BroadcastTest, ACancelledRequestEndsThoughItsOriginIsSilent) {
  gateways_[0].Pause();
  auto outcome = Ask(5, payload_);
  cancelled_ = true;
  EXPECT_EQ(outcome.get().error().sqlstate, code::kCancelled);
}

TEST_F(BroadcastTest, AMalformedRecipeIsRefused) {
  pb::Recipe huge;
  huge.add_parts()->mutable_chunk()->set_bytes(1 << 30);
  for (const std::string& recipe : {std::string("\xff"), huge.SerializeAsString()})
    EXPECT_EQ(Ask(0, Payload(Bytes::Own(recipe))).get().error().sqlstate, code::kProtocol);
}

}  // namespace
}  // namespace shellcube::cluster
