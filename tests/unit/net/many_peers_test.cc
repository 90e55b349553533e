// What each further peer costs a member.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <latch>
#include <thread>

#include "net/test_authority.h"
#include "net/tls.h"
#include "net/turns.h"
#include "proto/state.pb.h"

namespace shellcube::net {
namespace {

using namespace std::chrono_literals;

std::int64_t AllocatedBytes() {
  const struct mallinfo2 heap = mallinfo2();
  return static_cast<std::int64_t>(heap.uordblks + heap.hblkhd);
}

class ManyPeers : public testing::Test {
 protected:
  ManyPeers() {
    server_->Handle<pb::Node>({Role::kNode}, [](const pb::Node& node, const auto& call) {
      call->Respond(node, call->attachment());
    });
    address_ = ListenOnLoopback(*server_);
  }

  TestAuthority authority_;
  Credentials credentials_ = authority_.Issue("node", "node");
  std::unique_ptr<Network> server_ = Network::Create(credentials_, 1).value();
  std::string address_;
};

TEST_F(ManyPeers, AnIdleConnectionKeepsNothingOfItsLongMessages) {
  constexpr std::uint32_t kConnections = 64;
  const auto client = Network::Create(credentials_, 1).value();
  const Bytes long_one = Bytes::Own(std::string(std::size_t{1} << 20, 'x'));
  const auto echo = [&](std::uint32_t connection, const Bytes& sent) {
    const auto reply = client->Ask<pb::Node>(NodeAt(address_, connection), pb::Node(), sent, 60s);
    ASSERT_TRUE(reply && reply->attachment.view == sent.view);
  };
  echo(kConnections, long_one);  // For what each thread has only once.
  const auto allocated_after = [&](const Bytes& sent) {
    for (std::uint32_t connection = 0; connection < kConnections; ++connection)
      echo(connection, sent);
    echo(kConnections, {});
    return AllocatedBytes();
  };
  const std::int64_t before = allocated_after({});
  EXPECT_LT((allocated_after(long_one) - before) / kConnections, 8 << 10);
}

TEST_F(ManyPeers, AClientThatHasLeftGetsNoHandshake) {
  TlsContext context(credentials_);
  asio::io_context io;
  for (const bool leaves : {false, true}) {
    const auto paused = std::make_shared<std::latch>(2);
    const auto resumed = std::make_shared<std::latch>(1);
    server_->After({}, [paused, resumed] {
      paused->count_down();
      resumed->wait();
    });
    paused->arrive_and_wait();

    TlsSession session(*context.Current().value(), /*is_server=*/false);
    EXPECT_TRUE(session.Receive({}, [](std::string_view) { return Status(); }));
    asio::ip::tcp::socket socket(io);
    socket.connect({asio::ip::address_v4::loopback(), server_->port()});
    const std::string hello = session.TakeCiphertext();
    asio::write(socket, asio::buffer(hello));
    if (leaves) {
      socket.shutdown(asio::socket_base::shutdown_send);
      // The server's kernel has that once it has acknowledged it.
      tcp_info info{};
      for (socklen_t size = sizeof info; info.tcpi_state != TCP_FIN_WAIT2;
           std::this_thread::yield())
        ASSERT_EQ(getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size), 0);
    }
    resumed->count_down();

    char first = 0;
    std::error_code ended;
    EXPECT_EQ(asio::read(socket, asio::buffer(&first, 1), ended), leaves ? 0 : 1);
  }
}

TEST(Turns, OtherWorkGoesBetweenCostlyTasksAndThoseThatContinueGoFirst) {
  asio::io_context io(1);
  Turns turns(io);
  std::string order;
  const auto costly = [&](char name) {
    return [&, name] {
      order += name;
      asio::post(io, [&] { order += '.'; });
      std::this_thread::sleep_for(11ms);  // Longer than any turn.
    };
  };
  turns.Begin(costly('a'));
  turns.Begin(costly('b'));
  turns.Continue(costly('c'));
  io.run();
  EXPECT_EQ(order, "c.a.b.");
}

}  // namespace
}  // namespace shellcube::net
