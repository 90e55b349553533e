#include "net/rpc.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <latch>
#include <thread>

#include "net/test_authority.h"
#include "proto/state.pb.h"

namespace shellcube::net {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// pb::Node is echoed, pb::File is held, and pb::Shard is dropped.
class RpcTest : public testing::Test {
 protected:
  RpcTest() {
    server_->Handle<pb::Node>({Role::kGateway}, [](const pb::Node& node, const auto& call) {
      if (node.draining()) return call->Fail({"22000", "the cause", "The remedy."});
      call->Respond(node, call->attachment());
    });
    server_->Handle<pb::File>({Role::kGateway}, [this](const pb::File&, const auto& call) {
      call->OnCancel([this, call] { cancelled_.count_down(); });
      held_.count_down();
    });
    server_->Handle<pb::Shard>({Role::kGateway}, [](const pb::Shard&, const auto&) {});
    address_ = ListenOnLoopback(*server_);
  }

  Error ErrorOf(Network& client, const google::protobuf::Message& request) {
    return client.Ask<pb::Node>(address_, request, {}, 30s).error_or(Error{});
  }

  std::function<void()> Hold(std::chrono::milliseconds timeout) {
    auto cancel = client_->Send<pb::Node>(address_, pb::File(), {}, timeout, [this](auto reply) {
      outcome_.set_value(reply.error_or(Error{}));
    });
    held_.wait();
    return cancel;
  }

  std::latch held_{1};
  std::latch cancelled_{1};
  std::promise<Error> outcome_;
  TestAuthority authority_;
  std::unique_ptr<Network> server_ = authority_.Join("node");
  std::unique_ptr<Network> client_ = authority_.Join("gateway");
  std::string address_;
};

TEST_F(RpcTest, ALingeringRequestLeavesWithTheNextOrInTheEnd) {
  const auto send = [this](Linger linger) {
    auto answered = std::make_shared<std::promise<bool>>();
    client_->Send<pb::Node>(
        address_, pb::Node(), {}, 30s,
        [answered](const auto& reply) { answered->set_value(reply.has_value()); }, linger);
    return answered->get_future();
  };
  ASSERT_TRUE(send(0s).get());
  auto patient = send(1h);
  EXPECT_EQ(patient.wait_for(50ms), std::future_status::timeout);
  EXPECT_TRUE(send(0s).get());
  EXPECT_TRUE(patient.get());

  auto longer = send(1h);
  EXPECT_TRUE(send(20ms).get());
  EXPECT_TRUE(longer.get());
}

TEST_F(RpcTest, ConcurrentRequestsOfEverySizeGetTheirOwnReplies) {
  constexpr std::uint32_t kRequests = 200;
  std::latch done(kRequests);
  for (std::uint32_t i = 0; i < kRequests; ++i) {
    pb::Node request;
    request.set_id(i);
    const Bytes sent = Bytes::Own(std::string(std::size_t{i} * i * 13, static_cast<char>(i)));
    client_->Send<pb::Node>(address_, request, sent, 60s, [&done, i, sent](auto reply) {
      EXPECT_TRUE(reply && reply->message.id() == i && reply->attachment.view == sent.view);
      done.count_down();
    });
  }
  done.wait();
}

TEST_F(RpcTest, ThreadsThatSendForThemselvesGetOneOutcomeEachWhileTheServerStops) {
  constexpr std::uint32_t kThreads = 4;
  constexpr std::uint32_t kEach = 1000;
  std::vector<std::atomic<int>> outcomes(std::size_t{kThreads} * kEach);
  std::latch done(std::ssize(outcomes));
  std::latch under_way(kThreads);
  const auto send_many = [&](std::uint32_t first) {
    SendFromThisThread();
    for (std::uint32_t id = first; id < first + kEach; ++id) {
      pb::Node request;
      request.set_id(id);
      const Bytes sent = Bytes::Own(std::string(id % 50 == 0 ? 200'000 : id % 300, 'x'));
      const auto cancel =
          client_->Send<pb::Node>(address_, request, sent, 60s, [&, id, sent](auto reply) {
            EXPECT_TRUE(!reply ||
                        (reply->message.id() == id && reply->attachment.view == sent.view));
            ++outcomes[id];
            done.count_down();
          });
      if (id % 7 == 0) cancel();
      if (id % 100 != 0 || id > first + (kEach / 2)) continue;
      EXPECT_TRUE(client_->Ask<pb::Node>(address_, request, {}, 60s));
      if (id == first + (kEach / 2)) under_way.count_down();
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(kThreads);
  for (std::uint32_t i = 0; i < kThreads; ++i) threads.emplace_back(send_many, i * kEach);
  under_way.wait();
  server_->Stop();
  done.wait();
  threads.clear();
  client_->Stop();
  EXPECT_TRUE(std::ranges::all_of(outcomes, [](const auto& count) { return count == 1; }));
}

TEST_F(RpcTest, LongMessagesPastALimitFailAndCancelledOnesLeaveRoom) {
  const Bytes sent = Bytes::Own(std::string(std::size_t{4} << 20, 'x'));
  const auto outcomes_of_many = [&](std::chrono::microseconds cancel_gap) {
    std::vector<std::string> codes(16);
    std::latch done(std::ssize(codes));
    for (std::size_t i = 0; i < codes.size(); ++i) {
      const auto cancel =
          client_->Send<pb::Node>(address_, pb::Node(), sent, 60s, [&, i](auto got) {
            EXPECT_TRUE(!got || got->attachment.view == sent.view);
            codes[i] = got.error_or(Error{}).sqlstate;
            done.count_down();
          });
      if (cancel_gap > 0us) client_->After(cancel_gap * i, cancel);
    }
    done.wait();
    return codes;
  };
  outcomes_of_many(10ms);
  // Cancellations are short, so they have arrived before the answer to this.
  ASSERT_EQ(ErrorOf(*client_, pb::Node()).cause, "");
  server_->LimitReceiving(1);
  client_->LimitReceiving(1);
  EXPECT_TRUE(client_->Ask<pb::Node>(address_, pb::Node(), sent, 60s));
  EXPECT_THAT(outcomes_of_many(0us), testing::IsSupersetOf({"", "53000"}));
}

TEST_F(RpcTest, AReplyCountsAsHearingFromThePeer) {
  const auto before = std::chrono::steady_clock::now();
  EXPECT_LT(client_->LastHeardFrom(address_), before);
  ASSERT_EQ(ErrorOf(*client_, pb::Node()).cause, "");
  EXPECT_GE(client_->LastHeardFrom(address_), before);
}

TEST_F(RpcTest, OnlyAnIdleConnectionIsHungUp) {
  client_->HangUpAfter(1ms);
  for (int round = 0; round < 200; ++round) {
    ASSERT_EQ(ErrorOf(*client_, pb::Node()).cause, "");
    std::this_thread::sleep_for(20us * round);
  }
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (client_->LastHeardFrom(address_) != std::chrono::steady_clock::time_point::min()) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(1ms);
  }
  const auto cancel = Hold(1h);
  std::this_thread::sleep_for(20ms);
  cancel();
  EXPECT_TRUE(outcome_.get_future().get().Is(code::kCancelled));
}

TEST_F(RpcTest, HostNamesAreResolved) {
  const std::string address = std::format("localhost:{}", server_->port());
  EXPECT_TRUE(client_->Ask<pb::Node>(address, pb::Node(), {}, 30s));
}

TEST_F(RpcTest, FailuresArriveWhole) {
  pb::Node request;
  request.set_draining(true);
  EXPECT_EQ(ErrorOf(*client_, request).Text(), "the cause. The remedy.");
  EXPECT_TRUE(ErrorOf(*client_, pb::Shard()).Is(code::kUnavailable));
  EXPECT_TRUE(ErrorOf(*client_, pb::State()).Is(code::kUnsupported));
}

TEST_F(RpcTest, CancellingReachesTheServer) {
  Hold(60s)();
  cancelled_.wait();
  EXPECT_TRUE(outcome_.get_future().get().Is(code::kCancelled));
}

TEST_F(RpcTest, TimingOutReachesTheServer) {
  ASSERT_EQ(ErrorOf(*client_, pb::Node()).cause, "");
  Hold(500ms);
  cancelled_.wait();
  EXPECT_TRUE(outcome_.get_future().get().Is(code::kUnavailable));
}

TEST_F(RpcTest, AStoppedServerFailsOpenAndLaterRequests) {
  Hold(60s);
  server_->Stop();
  EXPECT_TRUE(outcome_.get_future().get().Is(code::kUnavailable));
  EXPECT_THAT(ErrorOf(*client_, pb::Node()).cause, HasSubstr(address_));
  client_->Stop();
  EXPECT_THAT(ErrorOf(*client_, pb::Node()).cause, HasSubstr("stopping"));
}

TEST_F(RpcTest, AStopEndsARequestThatANetworkThreadHasJustMade) {
  client_ = client_->CreateSibling(1).value();
  std::latch sent(1);
  client_->After({}, [&] {
    client_->Send<pb::Node>(address_, pb::Node(), {}, 60s, [this](const auto& reply) {
      outcome_.set_value(reply.error_or(Error{}));
    });
    sent.count_down();
    // Only once the stop has begun does a request fail at once.
    for (const auto is_stopping = std::make_shared<std::atomic<bool>>(); !*is_stopping;
         std::this_thread::sleep_for(1ms)) {
      client_->Send<pb::Node>(address_, pb::Node(), {}, 60s,
                              [is_stopping](const auto& reply) { *is_stopping = !reply; });
    }
  });
  sent.wait();
  const std::jthread stopper([this] { client_->Stop(); });
  EXPECT_THAT(outcome_.get_future().get().cause, HasSubstr("stopping"));
  server_->Stop();  // Or a connection that the stop had missed would hold it for ever.
}

TEST_F(RpcTest, BothSidesCheckRoles) {
  EXPECT_TRUE(ErrorOf(*authority_.Join("admin"), pb::Node()).Is(code::kDenied));
  EXPECT_TRUE(ErrorOf(*authority_.Join("guest"), pb::Node()).Is(code::kUnavailable));
  const auto reply = client_->Ask<pb::Node>({address_, Role::kController}, pb::Node(), {}, 30s);
  EXPECT_THAT(reply.error_or(Error{}).cause, HasSubstr("role node, not controller"));
}

TEST_F(RpcTest, BothSidesRefuseAnotherClustersCertificate) {
  const TestAuthority other;
  EXPECT_THAT(ErrorOf(*other.Join("gateway"), pb::Node()).cause, HasSubstr("TLS"));
  Credentials trusting = other.Issue("gateway", "gateway");
  trusting.authority = authority_.Issue("unused", "node").authority;
  EXPECT_TRUE(ErrorOf(*Network::Create(trusting, 1).value(), pb::Node()).Is(code::kUnavailable));
}

TEST_F(RpcTest, ANewCertificateServesNewConnectionsOnly) {
  ASSERT_EQ(ErrorOf(*client_, pb::Node()).cause, "");
  std::ignore = authority_.Issue("node", "controller");
  EXPECT_TRUE(client_->Ask<pb::Node>({address_, Role::kController}, pb::Node(), {}, 30s));
  EXPECT_EQ(ErrorOf(*client_, pb::Node()).cause, "");
}

TEST_F(RpcTest, AnOversizedRequestIsRefusedUnread) {
  const Bytes huge{.view = {address_.data(), kMaxAttachmentBytes + 1}};
  const auto reply = client_->Ask<pb::Node>(address_, pb::Node(), huge, 30s);
  EXPECT_TRUE(reply.error_or(Error{}).Is(code::kLimit));
}

TEST_F(RpcTest, TimersRunUnlessCancelled) {
  client_->After(1h, [] { ADD_FAILURE(); });
  client_->After(200ms, [] { ADD_FAILURE(); })();
  client_->After(250ms, [this] { held_.count_down(); });
  held_.wait();
}

}  // namespace
}  // namespace shellcube::net
