#include "cli/await_gateways.h"

#include <spdlog/spdlog.h>

#include <format>
#include <thread>

#include "base/parallel.h"
#include "cluster/catalog/users.h"
#include "cluster/runtime/health_endpoint.h"
#include "proto/access.pb.h"
#include "proto/node.pb.h"

namespace shellcube::cli {
namespace {

using namespace std::chrono_literals;

Result<net::Reply<pb::Done>> Ask(net::Network& network, const cluster::Member& gateway,
                                 const pb::RefreshGatewayRequest& request) {
  return network.Ask<pb::Done>({gateway.Address(), net::Role::kGateway}, request, {}, 5s);
}

Status OnEachGateway(const cluster::Config& config,
                     const std::function<Status(const cluster::Member&)>& work) {
  const std::vector<cluster::Member> gateways = config.WithRole(net::Role::kGateway);
  return ParallelFor(gateways.size(), gateways.size(),
                     [&](std::size_t index) { return work(gateways[index]); });
}

Status Await(net::Network& network, const cluster::Member& gateway,
             const pb::RefreshGatewayRequest& request) {
  const auto deadline = std::chrono::steady_clock::now() + 1min;
  while (true) {
    const auto reply = Ask(network, gateway, request);
    if (reply) return {};
    if (const Status health = cluster::CheckHealth(gateway, 3s);
        !health && health.error().Is(code::kUnavailable)) {
      spdlog::warn("{} does not answer; it will show the change when it is back", gateway.name);
      return {};
    }
    if (reply.error().Is(code::kDuplicate) || std::chrono::steady_clock::now() > deadline) {
      return Fail(reply.error().sqlstate,
                  std::format("the change is committed, but {} does not show it yet: {}",
                              gateway.name, reply.error().cause),
                  "It keeps trying. End any open transaction or object there that is in the way.");
    }
    std::this_thread::sleep_for(200ms);
  }
}

}  // namespace

Status CheckNamesAreFree(const cluster::Config& config, cluster::Cluster& cluster,
                         const std::vector<std::string>& subjects) {
  pb::RefreshGatewayRequest request;
  request.mutable_awaited();
  request.mutable_proposed()->mutable_names()->Assign(subjects.begin(), subjects.end());
  return OnEachGateway(config, [&](const cluster::Member& gateway) -> Status {
    const auto reply = Ask(cluster.network(), gateway, request);
    if (reply || !reply.error().Is(code::kDuplicate)) return {};
    return Fail(code::kDuplicate, std::format("on {}, {}", gateway.name, reply.error().cause),
                "Drop or rename that object, or choose another name.");
  });
}

Status AwaitGateways(const cluster::Config& config, cluster::Cluster& cluster,
                     const std::vector<std::string>& subjects) {
  pb::RefreshGatewayRequest request;
  request.mutable_awaited()->mutable_names()->Assign(subjects.begin(), subjects.end());
  return OnEachGateway(config, [&](const cluster::Member& gateway) {
    return Await(cluster.network(), gateway, request);
  });
}

Status AwaitUsers(const cluster::Config& config, cluster::Cluster& cluster,
                  const std::vector<std::string>& subjects) {
  if (const Status copied = cluster::CopyUsersToNodes(cluster); !copied) {
    spdlog::warn(
        "the change holds, but only the catalog has it until the next change of users, since {}",
        copied.error().cause);
  }
  return AwaitGateways(config, cluster, subjects);
}

}  // namespace shellcube::cli
