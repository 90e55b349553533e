// The commands that report a cluster's health, and where to watch it.
#include <libpq-fe.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <future>
#include <nlohmann/json.hpp>
#include <print>
#include <set>

#include "base/loopback.h"
#include "base/parallel.h"
#include "cli/command.h"
#include "cli/connection.h"
#include "cli/member_gauges.h"
#include "cli/members/members.h"
#include "cli/releases.h"
#include "cli/status/status_report.h"
#include "cli/status/trials.h"
#include "cluster/runtime/process.h"
#include "cluster/witness/bystanders.h"
#include "cluster/witness/witness_client.h"
#include "net/certificates.h"

namespace shellcube::cli {
namespace {

using cluster::Config;
using cluster::Member;

// They only wait. With many members silent, the command takes two timeouts for each so many.
constexpr std::size_t kCheckingThreads = 128;
// Enough for new connections to each, and all that a stopped cluster adds to the command.
constexpr std::chrono::seconds kWitnessPatience{1};
// Any one that an unfinished recovery reached can tell of it, so some will do.
constexpr std::size_t kNodesAskedForForks = 32;

struct StatusOptions {
  bool json = false;
  bool nodes = false;
  bool check = false;
};

// The nodes that one has reached count as catching up, and none of them may be a witness.
Status CheckNoOpenRecovery(net::Network& network, const pb::Health& health) {
  const auto is_up = [](const pb::NodeHealth& one) { return one.state() == pb::NodeHealth::UP; };
  if (std::ranges::all_of(health.nodes(), is_up)) return {};
  std::vector<pb::Node> asked;
  for (const auto state : {pb::NodeHealth::CATCHING_UP, pb::NodeHealth::UP}) {
    for (const pb::NodeHealth& one : health.nodes()) {
      if (one.state() == state && asked.size() < kNodesAskedForForks) asked.push_back(one.node());
    }
  }
  return cluster::CheckNoFork(network, asked);
}

// Without a controller, it asks the witnesses itself, for `epoch`. A site's own etcd has no members
// to be asked, so it is tried, for `writing`.
Result<pb::Health> AskController(const Config& config, Status& epoch, Status& writing) {
  const net::Credentials credentials = config.CredentialsFor(net::Role::kAdmin);
  if (access(credentials.key.c_str(), R_OK) != 0) {
    return Fail(code::kDenied, "the epoch and the copies are unknown without the credentials",
                "Run this as a user who can read " + credentials.key.string() + ".");
  }
  pb::Health health;
  SC_TRY(WithCluster(config, [&](cluster::Cluster& cluster) -> Status {
    const Result<pb::Health> account = cluster.Health(true);
    if (!account) {
      const auto read = cluster.witnesses().Run(cluster::Inquiry::Kind::kRead, kWitnessPatience);
      if (!read) epoch = std::unexpected(read.error());
      return std::unexpected(account.error());
    }
    health = *account;
    if (config.WithRole(net::Role::kCatalog).empty()) {
      writing = TryWriting(cluster.catalog());
    }
    if (writing && health.doubt().empty()) writing = CheckNoOpenRecovery(cluster.network(), health);
    if (!health.doubt().empty()) {
      epoch = Fail(code::kUnavailable, health.doubt(), health.doubt_remedy());
    }
    return {};
  }));
  return health;
}

// They may be meant for another database, and would make a gateway seem broken.
// Requires: no other thread runs.
void ForgetLibpqSettings() {
  for (const std::string& variable : cluster::OwnEnvironment()) {
    if (variable.starts_with("PG")) unsetenv(variable.substr(0, variable.find('=')).c_str());
  }
  // No file is there, so libpq doesn't take ~/.postgresql/root.crt for the gateways' authority.
  setenv("PGSSLROOTCERT", "/dev/null/none", 1);
}

// Opens a connection as far as the request for a password.
Status Knock(const Member& gateway) {
  const std::string url = std::format("postgresql://{}@{}/{}", cluster::kAdministrator,
                                      gateway.At(gateway.sql_port), cluster::kDatabase);
  const std::array<const char*, 3> names = {"dbname", "connect_timeout", nullptr};
  const std::array<const char*, 3> values = {url.c_str(), "5", nullptr};
  if (PQpingParams(names.data(), values.data(), /*expand_dbname=*/1) != PQPING_NO_RESPONSE)
    return {};
  return Fail(code::kOverloaded, "its PostgreSQL takes no connections");
}

Status CheckAll(const Members& members, Findings& findings) {
  return ParallelFor(members.size(), kCheckingThreads, [&](std::size_t index) -> Status {
    const Member& member = members[index];
    Status& health = findings.members.at(member.name).health = CheckMember(findings.config, member);
    // One missed answer may only mean that either machine is busy.
    if (!health && health.error().Is(code::kUnavailable))
      health = CheckMember(findings.config, member);
    if (health && member.role == net::Role::kGateway) health = Knock(member);
    return {};
  });
}

Result<Findings> Inspect(const Config& config) {
  Findings findings{.config = config};
  for (const Member& member : config.members) {
    findings.members[member.name] = {.pid = cluster::PidOf(config, member),
                                     .health = Fail(code::kUnavailable, "not asked")};
  }
  auto account = std::async(std::launch::async, AskController, config, std::ref(findings.epoch),
                            std::ref(findings.writing));
  auto of_other_release = std::async(std::launch::async, MembersOfOtherRelease, config);
  auto certificates = std::async(std::launch::async, AskGauge, config, "certificate_days_left");
  auto anchors = std::async(std::launch::async, CheckMembersAnchors, config);
  Members others = config.members;
  std::erase_if(others, [](const Member& member) { return member.role == net::Role::kNode; });
  SC_TRY(CheckAll(others, findings));
  std::vector<std::string> running = InState(findings, net::Role::kGateway, "up");
  std::ranges::copy(InState(findings, net::Role::kGateway, "catching_up"),
                    std::back_inserter(running));
  findings.gateways = AskGateways(config, running);
  findings.health = account.get();
  findings.of_other_release = of_other_release.get();
  findings.anchors = anchors.get();
  for (const auto& [name, days] : certificates.get())
    findings.members_certificate_days[name] = std::chrono::days(static_cast<int>(days));

  // The controller has just asked the nodes that it knows.
  std::set<std::string> known;
  if (findings.health) {
    for (const pb::NodeHealth& node : findings.health->nodes()) known.insert(node.node().name());
  }
  Members nodes = config.WithRole(net::Role::kNode);
  std::erase_if(nodes, [&](const Member& node) { return known.contains(node.name); });
  SC_TRY(CheckAll(nodes, findings));

  findings.verifying_parameters = VerifyingParameters(config);
  if (const auto password = config.AdministratorPassword()) findings.password = *password;
  if (const auto days = net::DaysLeft(config.CredentialsFor(net::Role::kAdmin).certificate)) {
    findings.certificate_days = *days;
  }
  return findings;
}

// In the form of Prometheus's file_sd_configs.
Status PrintTargets(const Config& config) {
  nlohmann::json targets = nlohmann::json::array();
  for (const Member& member : config.members) {
    // etcd's would need a certificate that opens the whole catalog. Controllers report on it.
    if (member.role == net::Role::kCatalog && !IsLoopback(member.listen_host)) continue;
    nlohmann::json labels = {{"instance", member.name}, {"role", cluster::NameOfRole(member.role)}};
    if (!IsLoopback(member.host)) labels["__scheme__"] = "https";
    targets.push_back({{"targets", {member.At(member.metrics_port)}}, {"labels", labels}});
  }
  std::println("{}", targets.dump(2));
  return {};
}

Status PrintStatus(const Config& config, const StatusOptions& options) {
  ForgetLibpqSettings();
  Findings findings = SC_TRY(Inspect(config));
  // Under a known fault they would only take long, and say less.
  if (options.check && Problems(findings).empty()) findings.failed_trials = TryUsing(config);
  std::print("{}", options.json ? StatusJson(findings) : StatusText(findings, options.nodes));
  const std::vector<Error> problems = Problems(findings);
  if (options.check && !problems.empty()) return std::unexpected(problems.front());
  return {};
}

const Command kStatus(
    "status", "Says what is wrong, then the epoch and the balance",
    [](CLI::App& app) -> ClusterAction {
      auto options = std::make_shared<StatusOptions>();
      app.add_flag("--json", options->json, "For programs");
      app.add_flag("--nodes", options->nodes, "Lists every node, however many");
      app.add_flag("--check", options->check,
                   "Also tries to read and to change, and fails unless all is well");
      return [options](const Config& config) { return PrintStatus(config, *options); };
    },
    Audit::kNo);

const Command kTargets(
    "targets", "Lists the members' metrics addresses, for Prometheus",
    [](CLI::App& /*app*/) -> ClusterAction { return PrintTargets; }, Audit::kNo);

}  // namespace
}  // namespace shellcube::cli
