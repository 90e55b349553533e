#include "cli/connection.h"

#include <absl/strings/str_replace.h>
#include <unistd.h>

#include <cstdlib>
#include <format>
#include <optional>

#include "cli/members/members.h"
#include "cluster/runtime/http.h"
#include "net/certificates.h"

namespace shellcube::cli {
namespace {

std::optional<std::filesystem::path> AuthorityOfGateways(const cluster::Config& config) {
  const net::Credentials own = net::CredentialsIn(config.credentials_folder(), net::kSqlSubject);
  if (access(own.authority.c_str(), R_OK) != 0 ||
      access((config.folder / "site/server.crt").c_str(), F_OK) == 0) {
    return std::nullopt;
  }
  for (const cluster::Member& gateway : config.WithRole(net::Role::kGateway)) {
    // An operator's host needn't have that certificate.
    if (!net::IsIssuedFor(own.certificate, gateway.host).value_or(true)) return std::nullopt;
  }
  return own.authority;
}

// The administrator always logs in by SCRAM, whoever issued the gateway's certificate.
void VerifyGateways(const cluster::Config& config, const std::string& user) {
  if (const auto authority = AuthorityOfGateways(config);
      authority && user != cluster::kAdministrator) {
    setenv("PGSSLROOTCERT", authority->c_str(), 0);
  }
  const bool has_authority = getenv("PGSSLROOTCERT") != nullptr;
  setenv("PGSSLMODE", has_authority ? "verify-full" : "require", 1);
  if (!has_authority) setenv("PGCHANNELBINDING", "require", 1);
}

}  // namespace

std::string VerifyingParameters(const cluster::Config& config) {
  const auto authority = AuthorityOfGateways(config);
  if (!authority) return "sslmode=require&channel_binding=require";
  return "sslmode=verify-full&sslrootcert=" +
         absl::StrReplaceAll(cluster::EscapedForUrl(*authority), {{"%2F", "/"}});
}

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
  VerifyGateways(config, user);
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
