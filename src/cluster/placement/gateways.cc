#include "cluster/placement/gateways.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "cluster/commit/bootstrap.h"
#include "cluster/commit/change.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;

bool Erase(pb::State& state, const std::string& name) {
  return erase_if(*state.mutable_gateways(),
                  [&](const pb::Node& gateway) { return gateway.name() == name; }) > 0;
}

}  // namespace

std::vector<Member> GatewaysOf(const Config& config, const pb::State& state) {
  std::vector<Member> gateways = config.WithRole(net::Role::kGateway);
  for (const pb::Node& enrolled : state.gateways()) {
    if (std::ranges::contains(gateways, enrolled.name(), &Member::name)) continue;
    Member& gateway = gateways.emplace_back(enrolled.name(), net::Role::kGateway, enrolled.id());
    const std::string_view address = enrolled.address();
    const std::size_t colon = address.rfind(':');
    gateway.host = absl::StripSuffix(absl::StripPrefix(address.substr(0, colon), "["), "]");
    SC_CHECK(absl::SimpleAtoi(address.substr(colon + 1), &gateway.port));
  }
  return gateways;
}

Status EnrolGateway(Cluster& cluster, const pb::State& latest, const Member& gateway) {
  const auto listed = std::ranges::find(latest.gateways(), gateway.name, &pb::Node::name);
  const bool is_listed = listed != latest.gateways().end();
  if (is_listed && listed->address() == gateway.Address()) return {};
  const auto committed = CommitChange(
      cluster, {.purpose = "enrolment of " + gateway.name, .patience = 0s, .suits_standby = true},
      [&](pb::State& state) {
        Erase(state, gateway.name);
        *state.add_gateways() = NodeOf(gateway);
        return Effect::kNewLayout;
      });
  if (!is_listed) SC_TRY(committed);
  return {};
}

Status ForgetGateway(Cluster& cluster, const std::string& name) {
  SC_TRY(CommitChange(
      cluster, {.purpose = "removal of " + name, .patience = 30s, .suits_standby = true},
      [&](pb::State& state) { return Erase(state, name) ? Effect::kNewLayout : Effect::kNone; }));
  return {};
}

}  // namespace shellcube::cluster
