#include "cli/await_gateways.h"

#include <spdlog/spdlog.h>

#include <format>
#include <thread>

#include "base/parallel.h"
#include "cluster/placement/gateways.h"
#include "cluster/rights/column_rights.h"
#include "cluster/rights/rights_lease.h"
#include "cluster/rights/shared.h"
#include "cluster/runtime/health_endpoint.h"
#include "proto/access.pb.h"
#include "proto/node.pb.h"

namespace shellcube::cli {
namespace {

using namespace std::chrono_literals;

pb::RefreshGatewayRequest RequestFor(const std::vector<std::string>& subjects) {
  pb::RefreshGatewayRequest request;
  request.mutable_awaited()->mutable_names()->Assign(subjects.begin(), subjects.end());
  return request;
}

// False if the gateway is down or silent.
Result<bool> Await(net::Network& network, const cluster::Member& gateway,
                   const pb::RefreshGatewayRequest& request) {
  auto deadline = std::chrono::steady_clock::now() + 1min;
  while (true) {
    const auto reply = AskGateway<pb::Done>(network, gateway, request);
    if (reply) return true;
    if (const Status health = cluster::CheckHealth(gateway, 3s, network.credentials());
        !health && health.error().Is(code::kUnavailable)) {
      return false;
    }
    if (reply.error().Is(cluster::kStillFilling))
      deadline = std::chrono::steady_clock::now() + 1min;
    if (reply.error().Is(code::kDuplicate) || std::chrono::steady_clock::now() > deadline) {
      return Fail(reply.error().sqlstate,
                  std::format("the change is committed, but {} does not show it yet: {}",
                              gateway.name, reply.error().cause),
                  "It keeps trying. Its log says what is in the way.");
    }
    std::this_thread::sleep_for(200ms);
  }
}

Status OnEach(const std::vector<cluster::Member>& gateways,
              const std::function<Status(const cluster::Member&)>& work) {
  return ParallelFor(gateways.size(), gateways.size(),
                     [&](std::size_t index) { return work(gateways[index]); });
}

}  // namespace

Status OnEachGateway(const cluster::Config& config,
                     const std::function<Status(const cluster::Member&)>& work) {
  return OnEach(config.WithRole(net::Role::kGateway), work);
}

Status CheckNamesAreFree(const cluster::Config& config, cluster::Cluster& cluster,
                         const std::vector<std::string>& subjects) {
  pb::RefreshGatewayRequest request;
  request.mutable_awaited();
  request.mutable_proposed()->mutable_names()->Assign(subjects.begin(), subjects.end());
  return OnEachGateway(config, [&](const cluster::Member& gateway) -> Status {
    const auto reply = AskGateway<pb::Done>(cluster.network(), gateway, request);
    if (reply || !reply.error().Is(code::kDuplicate)) return {};
    return Fail(code::kDuplicate, std::format("on {}, {}", gateway.name, reply.error().cause),
                "Drop or rename that object, or choose another name.");
  });
}

Status AwaitGateways(const cluster::Config& config, cluster::Cluster& cluster,
                     const std::vector<std::string>& subjects) {
  const auto leases_end = std::chrono::steady_clock::now() + 2 * cluster::kRightsLease;
  // One that enrols after this has seen the change.
  const Result<cluster::SnapshotPtr> latest = cluster.Published();
  if (!latest) std::this_thread::sleep_until(leases_end);
  const auto gateways =
      cluster::GatewaysOf(config, latest ? (*latest)->state : pb::State::default_instance());
  return OnEach(gateways, [&](const cluster::Member& gateway) -> Status {
    if (SC_TRY(Await(cluster.network(), gateway, RequestFor(subjects)))) return {};
    std::this_thread::sleep_until(leases_end);  // Twice their length allows for unlike clocks.
    spdlog::warn("{} does not answer; it will take up the change before it reads again",
                 gateway.name);
    return {};
  });
}

}  // namespace shellcube::cli
