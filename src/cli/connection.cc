#include "cli/connection.h"

#include <cstdlib>
#include <format>
#include <optional>

#include "cli/members/members.h"

namespace shellcube::cli {

Status WithCluster(const cluster::Config& config,
                   const std::function<Status(cluster::Cluster&)>& work, int threads) {
  const auto network =
      SC_TRY(net::Network::Create(config.CredentialsFor(net::Role::kAdmin), threads));
  cluster::Cluster cluster(config, *network);
  return work(cluster);
}

Result<cluster::Member> PrepareSqlClient(const cluster::Config& config, const std::string& name,
                                         const std::string& user) {
  // The password goes through the environment, since anyone can read a process's arguments.
  if (const auto password = config.AdministratorPassword();
      password && user == cluster::kAdministrator) {
    setenv("PGPASSWORD", password->c_str(), 1);
  }
  setenv("PGSSLMODE", "require", 0);
  setenv("PGGSSENCMODE", "disable", 0);
  std::optional<cluster::Member> running;  // It can say why it doesn't serve.
  for (const cluster::Member& gateway : config.WithRole(net::Role::kGateway)) {
    if (gateway.name == name) return gateway;
    if (!name.empty()) continue;
    const Status health = CheckMember(config, gateway);
    if (health) return gateway;
    if (!running && !health.error().Is(code::kUnavailable)) running = gateway;
  }
  if (running) return *running;
  return Fail(
      code::kUnavailable,
      name.empty() ? "no gateway is serving" : std::format("there is no gateway '{}'", name),
      "'shellcube status' lists them, and says what is wrong.");
}

}  // namespace shellcube::cli
