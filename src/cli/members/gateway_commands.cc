// The command that retires a gateway.
#include <algorithm>
#include <format>
#include <print>

#include "cli/await_gateways.h"
#include "cli/command.h"
#include "cli/connection.h"
#include "cli/members/cluster_folder.h"
#include "cluster/placement/gateways.h"
#include "cluster/runtime/process.h"
#include "proto/sessions.pb.h"

namespace shellcube::cli {
namespace {

using cluster::Config;
using cluster::Member;

Status Remove(cluster::Cluster& cluster, Config config, const std::string& name) {
  const std::vector<Member> gateways = cluster::GatewaysOf(config, SC_TRY(cluster.Latest())->state);
  const auto gateway = std::ranges::find(gateways, name, &Member::name);
  if (gateway == gateways.end()) {
    return Fail(code::kNotFound, std::format("the cluster has no gateway '{}'", name));
  }
  if (cluster::PidOf(config, *gateway) ||
      AskGateway<pb::LogDisk>(cluster.network(), *gateway, pb::LogDiskRequest())) {
    return Fail(code::kConflict, name + " is running", "Stop it first.");
  }
  SC_TRY(cluster::ForgetGateway(cluster, name));
  SC_TRY(EditConfig(config, [&](Config& current) -> Status {
    std::erase_if(current.members, [&](const Member& member) { return member.name == name; });
    return {};
  }));
  std::println(
      "Removed {}. Erase its folder, which no purge reaches now. Copy cluster.toml to the "
      "controllers, and restart them.",
      name);
  return {};
}

const Command kRemove("gateway remove", "Forgets a stopped gateway, so that no purge waits for it",
                      [](CLI::App& app) -> ClusterAction {
                        auto name = std::make_shared<std::string>();
                        app.add_option("name", *name, "The gateway")->required();
                        return [name](const Config& config) {
                          return WithCluster(config, [&](cluster::Cluster& cluster) {
                            return Remove(cluster, config, *name);
                          });
                        };
                      });

}  // namespace
}  // namespace shellcube::cli
