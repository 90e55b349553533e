#include "cluster/catalog/etcd.h"

#include <gtest/gtest.h>
#include <httplib.h>

#include <atomic>
#include <format>
#include <thread>

namespace shellcube::cluster {
namespace {

TEST(EtcdTest, ALeaseThatALaggingLeaderLacksHasNotEnded) {
  httplib::Server server;
  std::atomic<bool> has_caught_up = false;
  const auto answer = [&](const char* path, auto reply) {
    server.Post(path, [reply](const httplib::Request&, httplib::Response& response) {
      response.set_content(reply(), "application/json");
    });
  };
  answer("/v3/lease/keepalive", [] { return R"({"result": {"header": {}}})"; });
  answer("/v3/kv/range", [&] {
    has_caught_up = true;
    return R"({"header": {}})";
  });
  answer("/v3/lease/leases", [&] {
    return has_caught_up ? R"({"header": {}, "leases": [{"ID": "7"}]})" : R"({"header": {}})";
  });
  const int port = server.bind_to_any_port("127.0.0.1");
  const std::jthread serving([&] { server.listen_after_bind(); });
  server.wait_until_ready();
  {
    Etcd etcd({std::format("http://127.0.0.1:{}", port)}, {}, "");
    const Result<bool> granted = etcd.Renew(LeaseId{7});
    EXPECT_TRUE(!granted && granted.error().Is(code::kUnavailable));
    EXPECT_FALSE(etcd.Renew(LeaseId{8}).value_or(true));
  }
  server.stop();
}

}  // namespace
}  // namespace shellcube::cluster
