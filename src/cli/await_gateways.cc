#include "cli/await_gateways.h"

#include <spdlog/spdlog.h>

#include <format>
#include <thread>

#include "base/parallel.h"
#include "cluster/health_endpoint.h"
#include "proto/access.pb.h"
#include "proto/node.pb.h"

namespace shellcube::cli {
namespace {

using namespace std::chrono_literals;

Status Await(const cluster::Member& gateway, net::Network& network) {
  const auto deadline = std::chrono::steady_clock::now() + 1min;
  while (true) {
    const auto reply = network.Ask<pb::Done>({gateway.Address(), net::Role::kGateway},
                                             pb::RefreshGatewayRequest(), {}, 5s);
    if (reply) return {};
    if (const Status health = cluster::CheckHealth(gateway, 3s);
        !health && health.error().Is(code::kUnavailable)) {
      spdlog::warn("{} does not answer; it will show the change when it is back", gateway.name);
      return {};
    }
    if (std::chrono::steady_clock::now() > deadline) {
      return Fail(reply.error().sqlstate,
                  std::format("the change is committed, but {} does not show it yet: {}",
                              gateway.name, reply.error().cause),
                  "It keeps trying. End any open transaction or object there that is in the way.");
    }
    std::this_thread::sleep_for(200ms);
  }
}

}  // namespace

Status AwaitGateways(const cluster::Config& config, cluster::Cluster& cluster) {
  const std::vector<cluster::Member> gateways = config.WithRole(net::Role::kGateway);
  return ParallelFor(gateways.size(), gateways.size(),
                     [&](std::size_t index) { return Await(gateways[index], cluster.network()); });
}

}  // namespace shellcube::cli
