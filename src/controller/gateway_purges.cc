#include "controller/gateway_purges.h"

#include <atomic>
#include <tuple>
#include <utility>

#include "base/parallel.h"
#include "cluster/placement/gateways.h"

namespace shellcube::controller {
namespace {

// `status` waits this long for a gateway that is paused. A longer purge is heard of next time.
constexpr std::chrono::seconds kTimeout{2};

}  // namespace

bool GatewayPurges::Ask(const pb::State& state, std::uint64_t erasure) {
  const std::vector<cluster::Member> gateways = cluster::GatewaysOf(config_, state);
  pb::PurgeGatewayRequest request;
  request.set_erasure_version(erasure);
  std::atomic<bool> have_all = true;
  std::ignore = ParallelFor(gateways.size(), gateways.size(), [&](std::size_t index) -> Status {
    const cluster::Member& gateway = gateways[index];
    const auto reply = network_.Ask<pb::GatewayPurge>(
        {gateway.Address(), net::Role::kGateway, gateway.id}, request, {}, kTimeout);
    if (!reply || reply->message.purged_version() < erasure) have_all = false;
    const std::scoped_lock lock(mutex_);
    if (reply) {
      heard_[gateway.name] = reply->message;
      answers_[gateway.name] = reply->message.purged_version();
    } else if (const auto last = heard_.find(gateway.name); last != heard_.end()) {
      last->second.set_obstacle(kSilent);
    }
    return {};
  });
  return have_all;
}

PurgeWaits GatewayPurges::Waits(const View& view) {
  const pb::State& state = view.snapshot->state;
  PurgeWaits waits;
  const std::scoped_lock lock(mutex_);
  for (const cluster::Member& gateway : cluster::GatewaysOf(config_, state)) {
    const auto last = heard_.find(gateway.name);
    const bool is_heard = last != heard_.end();
    const std::string obstacle = is_heard ? last->second.obstacle() : kSilent;
    if ((is_heard ? last->second.purged_version() : view.purged_version) <
            state.erasure_version() ||
        (obstacle == kSilent && view.laggards.contains(gateway.name))) {
      waits[gateway.name] = obstacle;
    }
  }
  return waits;
}

std::map<std::string, std::uint64_t> GatewayPurges::TakeAnswers() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(answers_, {});
}

}  // namespace shellcube::controller
