#include "cli/status/findings.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <ranges>
#include <utility>

#include "cli/members/catalog_member.h"
#include "cli/quantities.h"
#include "cli/releases.h"
#include "cluster/placement/placement.h"
#include "cluster/saved/sections.h"
#include "cluster/witness/quorum.h"

namespace shellcube::cli {
namespace {

using cluster::Member;
using net::Role;

// Time enough to copy new certificates to every host.
constexpr std::chrono::days kRenewalNotice{60};
// Early enough to act, since loads and compaction write beside the files that they replace.
constexpr double kFullShare = 0.9;
constexpr std::string_view kStartRemedy =
    "Read each one's log on its host, and start it there: by systemctl, 'shellcube start' or "
    "'shellcube up'.";

std::string StateOfNode(const pb::NodeHealth& node) {
  if (node.state() == pb::NodeHealth::UP) return "up";
  return node.state() == pb::NodeHealth::DOWN ? "down" : "catching_up";
}

// Such as "2 nodes are down: node-3, node-7".
void Report(std::vector<Error>& problems, const std::vector<std::string>& names,
            std::string_view noun, std::string_view what, std::string_view remedy) {
  if (names.empty()) return;
  problems.push_back(
      {.cause = std::format("{} {} {}: {}", Counted(names.size(), noun),
                            names.size() == 1 ? "is" : "are", what, FirstNames(names)),
       .remedy = std::string(remedy)});
}

std::size_t WantedWitnesses(const pb::Health& health) {
  pb::State state;
  for (const pb::NodeHealth& one : health.nodes()) {
    *state.add_nodes() = one.node();
    if (one.in_ring()) state.add_ring(one.node().id());
    if (one.witness()) state.add_witnesses(one.node().id());
  }
  return cluster::ChooseWitnesses(state).size();
}

void ReportOutages(const Findings& findings, std::vector<Error>& problems) {
  const auto add = [&](std::string cause, std::string_view remedy) {
    problems.push_back({.cause = std::move(cause), .remedy = std::string(remedy)});
  };
  if (const Status& epoch = findings.epoch; !epoch) {
    add("queries wait, since " + epoch.error().cause, epoch.error().remedy);
  }
  // Without the epoch, those that run can't serve.
  if (InState(findings, Role::kGateway, "up").empty() &&
      (findings.epoch || InState(findings, Role::kGateway, "catching_up").empty())) {
    add("no gateway is serving, so nobody can query", "Start one.");
  }
  if (!findings.health) return add(findings.health.error().cause, findings.health.error().remedy);
  const pb::Health& health = *findings.health;
  if (!health.unavailable().empty()) {
    add(std::format("queries fail, since at least {} no live copy",
                    Counted(health.unavailable_size(), "shard") +
                        (health.unavailable_size() == 1 ? " has" : " have")),
        "Repair mends those whose files are all alive. Bring back the nodes that are down, or "
        "restore a backup.");
  }
  if (const int needed = cluster::WriteQuorum(static_cast<int>(health.witnesses()));
      findings.epoch && std::cmp_less(health.witnesses_up(), needed)) {
    add(std::format("loads and repairs wait, since only {} of {} witnesses are up, and {} must be",
                    health.witnesses_up(), health.witnesses(), needed),
        "Start the nodes that are down, on empty disks if need be, or see 'shellcube recover'.");
  }
  // A catalog that is full may refuse the controller's reads too.
  const auto is_full = [](const Status& one) {
    return !one && one.error().cause.contains("out of space");
  };
  if (std::ranges::any_of(std::views::values(findings.members), is_full, &MemberFinding::health)) {
    add("loads and repairs wait, since the catalog is out of space", "The controllers make room.");
  } else if (!health.catalog_up() && !is_full(findings.writing) &&
             (findings.writing || !findings.writing.error().Is(code::kDenied))) {
    add("loads and repairs wait, since the catalog has no quorum", kCatalogRemedy);
  } else if (const Status& writing = findings.writing; !writing) {
    add("loads and repairs wait, since " + writing.error().cause, writing.error().remedy);
  }
  if (health.under_replicated() > 0) {
    add(std::format("fewer than three copies are live of {}",
                    Counted(health.under_replicated(), "shard")),
        "Repair is automatic while three nodes are up. Take no other node down meanwhile.");
  }
  if (const std::size_t wanted = WantedWitnesses(health); health.witnesses() < wanted) {
    add(std::format("only {} nodes are witnesses, where {} should be", health.witnesses(), wanted),
        "More are added once the other nodes are up and can store files. Take no node down "
        "meanwhile.");
  }
}

void ReportNodes(const std::vector<NodeView>& nodes, bool epoch_is_known,
                 std::vector<Error>& problems) {
  std::map<std::string, std::vector<std::string>> by_state;
  std::vector<std::string> failed;
  std::vector<std::string> full;
  std::vector<std::string> slow;
  for (const NodeView& node : nodes) {
    by_state[node.state].push_back(node.name);
    if (node.state == "down") continue;
    if (const auto parts = node.SlowParts(); !parts.empty()) {
      slow.push_back(std::format("{} ({})", node.name, absl::StrJoin(parts, ", ")));
    }
    for (const pb::DiskStatus& disk : node.health.status().disks()) {
      const auto room = static_cast<double>(disk.bytes() + disk.free_bytes());
      if (!disk.failure().empty()) {
        failed.push_back(std::format("{} on {} ({})", disk.path(), node.name, disk.failure()));
      } else if (static_cast<double>(disk.bytes()) > kFullShare * room) {
        full.push_back(std::format("{} on {}", disk.path(), node.name));
      }
    }
  }
  Report(problems, by_state["down"], "node", "down", kStartRemedy);
  Report(problems, failed, "disk", "out of use", "Replace or mount each, then restart its node.");
  Report(problems, slow, "node", "far slower than the rest",
         "Mend or remove each. It gets no builds or copies until it recovers.");
  Report(problems, full, "disk", "over 90% full",
         "Free space, or add nodes with 'shellcube node add'.");
  Report(problems, by_state["catching_up"], "node", "catching up",
         epoch_is_known ? "That needs no action." : "They wait for the epoch too.");
}

}  // namespace

std::vector<std::string> NodeView::SlowParts() const {
  std::vector<std::string> parts;
  if (health.has_slow_cpu()) parts.emplace_back("cpu");
  if (health.has_slow_link()) parts.emplace_back("link");
  for (const std::string& disk : health.slow_disks()) parts.push_back("disk " + disk);
  return parts;
}

std::string StateOf(const Status& health) {
  if (health) return "up";
  return health.error().Is(code::kUnavailable) ? "down" : "catching_up";
}

std::vector<NodeView> Nodes(const Findings& findings) {
  std::map<std::uint32_t, NodeView> by_id;
  for (const Member& member : findings.config.WithRole(Role::kNode)) {
    const MemberFinding& found = findings.members.at(member.name);
    NodeView& view =
        by_id[member.id] = {member.name, member.Address(), StateOf(found.health), found.pid};
    for (const auto& disk : member.disks) view.health.mutable_status()->add_disks()->set_path(disk);
  }
  const pb::Health& health = findings.health ? *findings.health : pb::Health::default_instance();
  for (const pb::NodeHealth& node : health.nodes()) {
    NodeView& view = by_id[node.node().id()];
    const pb::NodeStatus configured = view.health.status();
    view = {node.node().name(), node.node().address(), StateOfNode(node), view.pid, node};
    if (node.status().disks().empty())
      *view.health.mutable_status()->mutable_disks() = configured.disks();
  }
  const auto views = std::views::values(by_id);
  return {views.begin(), views.end()};
}

std::vector<std::string> InState(const Findings& findings, Role role, std::string_view state) {
  std::vector<std::string> names;
  for (const Member& member : findings.config.WithRole(role)) {
    if (StateOf(findings.members.at(member.name).health) == state) names.push_back(member.name);
  }
  return names;
}

std::vector<Error> Problems(const Findings& findings) {
  const auto is_down = [](const MemberFinding& member) { return StateOf(member.health) == "down"; };
  if (std::ranges::all_of(std::views::values(findings.members), is_down)) {
    return {{.cause = "the cluster is stopped",
             .remedy = "Run 'shellcube up', or on each host 'shellcube start' or 'systemctl start "
                       "shellcube.target'."}};
  }
  // It would make all else seem broken, and call for remedies that do harm.
  if (const Status alike = ReportOtherRelease(findings.of_other_release); !alike) {
    return {alike.error()};
  }
  std::vector<Error> problems = findings.failed_trials;
  if (!findings.anchors) problems.push_back(findings.anchors.error());
  ReportOutages(findings, problems);
  std::ranges::move(LogDiskProblems(findings.gateways), std::back_inserter(problems));
  const std::vector<NodeView> nodes = Nodes(findings);
  ReportNodes(nodes, findings.epoch.has_value(), problems);
  std::vector<std::string> strangers;
  for (const NodeView& node : nodes) {
    if (findings.health && !node.health.has_node()) strangers.push_back(node.name);
  }
  Report(problems, strangers, "node", "in cluster.toml but not in the cluster",
         "Finish with 'shellcube node add --name' or 'shellcube node remove'.");
  std::vector<std::string> unlisted;
  if (findings.health) {
    std::ranges::copy_if(findings.health->gateways(), std::back_inserter(unlisted),
                         [&](const std::string& name) { return !findings.config.Find(name); });
  }
  Report(problems, unlisted, "gateway", "in the cluster but not in cluster.toml",
         "Copy the current cluster.toml here, or finish with 'shellcube gateway remove'.");
  for (const auto& [role, noun] : {std::pair{Role::kGateway, "gateway"},
                                   {Role::kCatalog, "catalog member"},
                                   {Role::kController, "controller"}}) {
    Report(problems, InState(findings, role, "down"), noun, "down", kStartRemedy);
    std::vector<std::string> unready = InState(findings, role, "catching_up");
    for (std::string& name : unready) {
      const std::string& why = findings.members.at(name).health.error().cause;
      if (role == Role::kGateway)
        name += std::format(" ({})", why.substr(0, why.find_first_of(":\n")));
    }
    Report(problems, unready, noun, "not ready", "If that lasts, read each one's log on its host.");
  }
  for (auto [gateway, subjects] : findings.gateways.out_of_step) {
    const auto take = [&](std::string_view kind) {
      std::vector<std::string> names;
      std::erase_if(subjects, [&](const std::string& subject) {
        if (subject.starts_with(kind)) names.push_back(subject.substr(kind.size()));
        return subject.starts_with(kind);
      });
      return names;
    };
    Report(problems, take(cluster::kStuckSubject), "schema", "taking up no changes on " + gateway,
           "That holds up purges. The gateway's log says what is in the way.");
    Report(problems, take(cluster::kUnsavedSubject), "schema",
           std::format("partly on {} alone, and so in no backup", gateway),
           "Raise the quota, or drop what is too large. The gateway's log says what.");
    Report(problems, subjects, "name", "out of step on " + gateway,
           "Correct the file, or drop or rename the namesake that was made there in SQL. The "
           "gateway's log says which.");
  }
  if (findings.health) {
    for (const pb::Failure& aside : findings.health->set_aside_shares())
      problems.push_back({.cause = aside.cause(), .remedy = aside.remedy()});
    for (const pb::Failure& obstacle : findings.health->purge_obstacles())
      problems.push_back({.cause = obstacle.cause(), .remedy = obstacle.remedy()});
  }
  if (findings.certificate_days && *findings.certificate_days < kRenewalNotice) {
    problems.push_back({.cause = std::format("the certificates have {} days left",
                                             findings.certificate_days->count()),
                        .remedy = "Run 'shellcube renew'."});
  } else {
    std::vector<std::string> expiring;
    for (const auto& [name, days] : findings.members_certificate_days) {
      if (days < kRenewalNotice)
        expiring.push_back(std::format("{} ({} days left)", name, days.count()));
    }
    Report(problems, expiring, "certificate", "unreadable or about to expire",
           "Copy the current credentials to each one's host.");
  }
  return problems;
}

}  // namespace shellcube::cli
