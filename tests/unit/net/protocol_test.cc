#include "net/protocol.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <array>

#include "net/test_authority.h"
#include "net/tls.h"

namespace shellcube::net {
namespace {

class ProtocolTest : public testing::Test {
 protected:
  void Offer(std::string_view list) {
    SSL_CTX_set_alpn_protos(client_.get(), reinterpret_cast<const unsigned char*>(list.data()),
                            list.size());
  }

  // Gives what the client and the server make of their handshake.
  std::array<Status, 2> Shake() {
    std::array ends = {TlsSession(*client_, false), TlsSession(*server_, true)};
    std::array<Status, 2> outcomes;
    std::string sent;
    for (int turn = 0; turn < 4; ++turn) {
      outcomes.at(turn % 2) = ends.at(turn % 2).Receive(sent, [](auto) { return Status(); });
      sent = ends.at(turn % 2).TakeCiphertext();
    }
    for (int end = 0; end < 2; ++end) {
      EXPECT_EQ(ends.at(end).peer_role().has_value(), outcomes.at(end).has_value());
    }
    return outcomes;
  }

  void ExpectBothRefuse() {
    for (const Status& outcome : Shake()) {
      ASSERT_FALSE(outcome);
      EXPECT_TRUE(IsOtherProtocol(outcome.error()));
      EXPECT_TRUE(outcome.error().Is(code::kUnavailable));
    }
  }

  TestAuthority authority_;
  std::shared_ptr<SSL_CTX> client_ = *TlsContext(authority_.Issue("a", "gateway")).Current();
  std::shared_ptr<SSL_CTX> server_ = *TlsContext(authority_.Issue("b", "node")).Current();
};

TEST_F(ProtocolTest, OneReleaseAgreesWithItself) {
  for (const Status& outcome : Shake()) EXPECT_TRUE(outcome);
}

TEST_F(ProtocolTest, AClientOfAnotherProtocolIsRefused) {
  Offer("\x0dshellcube/999");
  ExpectBothRefuse();
}

TEST_F(ProtocolTest, AClientThatOffersNoneIsRefused) {
  Offer({});
  ExpectBothRefuse();
}

TEST_F(ProtocolTest, AServerThatChoosesNoneIsRefused) {
  SSL_CTX_set_alpn_select_cb(server_.get(), nullptr, nullptr);
  ExpectBothRefuse();
}

TEST_F(ProtocolTest, BothEndsNeedAllAnchorsButOneInCommon) {
  const auto with = [&](const std::string& name, std::vector<std::string> anchors) {
    Credentials credentials = authority_.Issue(name, "node");
    credentials.anchors = std::move(anchors);
    return *TlsContext(credentials).Current();
  };
  server_ = with("server", {"a:1", "b:1", "c:1"});
  client_ = with("changed", {"d:1", "c:1", "b:1"});
  for (const Status& outcome : Shake()) EXPECT_TRUE(outcome);
  client_ = with("grown", {"a:1", "b:1", "c:1", "d:1"});
  for (const Status& outcome : Shake()) EXPECT_TRUE(outcome);
  client_ = with("copy", {"a:1", "b:2", "c:2"});
  for (const Status& outcome : Shake()) {
    ASSERT_FALSE(outcome);
    EXPECT_FALSE(IsOtherProtocol(outcome.error()));
    EXPECT_TRUE(outcome.error().Is(code::kUnavailable));
  }
}

}  // namespace
}  // namespace shellcube::net
