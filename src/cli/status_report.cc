#include "cli/status_report.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>
#include <format>
#include <nlohmann/json.hpp>
#include <ranges>

namespace shellcube::cli {
namespace {

using cluster::Member;
using net::Role;
using Json = nlohmann::ordered_json;

constexpr std::size_t kNamesShown = 5;
constexpr std::size_t kNodesShown = 20;
constexpr std::chrono::days kRenewalNotice{60};
constexpr double kFullShare = 0.9;
constexpr std::string_view kStartRemedy =
    "Run 'shellcube up', or 'shellcube start' on each one's host, and read logs/ there.";

// A node as both the configuration and the controller know it.
struct NodeView {
  std::string name;
  std::string address;
  std::string state;
  std::optional<pid_t> pid;
  pb::NodeHealth health;

  [[nodiscard]] std::uint64_t Bytes() const {
    std::uint64_t total = 0;
    for (const pb::DiskStatus& disk : health.status().disks()) total += disk.bytes();
    return total;
  }
};

std::string StateOf(const Status& health) {
  if (health) return "up";
  return health.error().Is(code::kUnavailable) ? "down" : "catching_up";
}

std::string StateOf(const pb::NodeHealth& node) {
  if (node.state() == pb::NodeHealth::UP) return "up";
  return node.state() == pb::NodeHealth::DOWN ? "down" : "catching_up";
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
    view = {node.node().name(), node.node().address(), StateOf(node), view.pid, node};
    if (node.status().disks().empty())
      *view.health.mutable_status()->mutable_disks() = configured.disks();
  }
  const auto views = std::views::values(by_id);
  return {views.begin(), views.end()};
}

std::string Count(std::uint64_t count, std::string_view noun) {
  return std::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string Size(std::uint64_t bytes) {
  constexpr std::array kUnits = {"B", "kB", "MB", "GB", "TB", "PB"};
  auto amount = static_cast<double>(bytes);
  std::size_t unit = 0;
  for (; amount >= 1000 && unit + 1 < kUnits.size(); ++unit) amount /= 1000;
  return std::format("{:.{}f} {}", amount, unit == 0 ? 0 : 1, kUnits[unit]);
}

// Such as "2 nodes are down: node-3, node-7".
void Report(std::vector<Error>& problems, const std::vector<std::string>& names,
            std::string_view noun, std::string_view what, std::string_view remedy) {
  if (names.empty()) return;
  const std::size_t shown = std::min(names.size(), kNamesShown);
  std::string list = absl::StrJoin(std::span(names).first(shown), ", ");
  if (shown < names.size()) list += std::format(" and {} more", names.size() - shown);
  problems.push_back({.cause = std::format("{} {} {}: {}", Count(names.size(), noun),
                                           names.size() == 1 ? "is" : "are", what, list),
                      .remedy = std::string(remedy)});
}

std::vector<std::string> InState(const Findings& findings, Role role, std::string_view state) {
  std::vector<std::string> names;
  for (const Member& member : findings.config.WithRole(role)) {
    if (StateOf(findings.members.at(member.name).health) == state) names.push_back(member.name);
  }
  return names;
}

void ReportOutages(const Findings& findings, std::vector<Error>& problems) {
  const auto add = [&](std::string cause, std::string_view remedy) {
    problems.push_back({.cause = std::move(cause), .remedy = std::string(remedy)});
  };
  if (InState(findings, Role::kGateway, "up").empty()) {
    add("no gateway is serving, so nobody can query", "Start one.");
  }
  if (!findings.health) return add(findings.health.error().cause, findings.health.error().remedy);
  const pb::Health& health = *findings.health;
  if (!health.unavailable().empty()) {
    add(std::format("queries fail, since at least {} no live copy",
                    Count(health.unavailable_size(), "shard") +
                        (health.unavailable_size() == 1 ? " has" : " have")),
        "Bring back the nodes that are down, or restore a backup.");
  }
  if (2 * health.witnesses_up() <= health.witnesses()) {
    add(std::format("queries wait, since only {} of {} witnesses are up", health.witnesses_up(),
                    health.witnesses()),
        "Bring back the nodes that are down.");
  }
  if (!health.catalog_up()) {
    add("loads and repairs wait, since the catalog has no quorum", "Start its members.");
  }
  if (health.under_replicated() > 0) {
    add(std::format("fewer than three copies are live of {}",
                    Count(health.under_replicated(), "shard")),
        "Repair is automatic while three nodes are up. Take no other node down meanwhile.");
  }
}

void ReportNodes(const std::vector<NodeView>& nodes, std::vector<Error>& problems) {
  std::map<std::string, std::vector<std::string>> by_state;
  std::vector<std::string> failed;
  std::vector<std::string> full;
  for (const NodeView& node : nodes) {
    by_state[node.state].push_back(node.name);
    if (node.state == "down") continue;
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
  Report(problems, full, "disk", "over 90% full", "Add nodes with 'shellcube node add'.");
  Report(problems, by_state["catching_up"], "node", "catching up", "That needs no action.");
}

std::string Url(const Findings& findings, const Member& gateway, bool with_password) {
  const std::string password = with_password && findings.password ? ":" + *findings.password : "";
  return std::format("postgresql://{}{}@{}/{}", cluster::kAdministrator, password,
                     gateway.At(gateway.sql_port), cluster::kDatabase);
}

std::string Activity(const pb::Health& health) {
  std::vector<std::string> tasks(health.changes().begin(), health.changes().end());
  if (tasks.size() > kNamesShown) tasks = {Count(tasks.size(), "change")};
  if (health.misplaced_shards() > 0) {
    tasks.push_back(std::format("moving {} ({})", Count(health.misplaced_shards(), "shard"),
                                Size(health.misplaced_bytes())));
  }
  if (health.slices_to_split() > 0)
    tasks.push_back("splitting " + Count(health.slices_to_split(), "slice"));
  if (health.shards_to_compact() > 0)
    tasks.push_back("compacting " + Count(health.shards_to_compact(), "shard"));
  if (!health.purged()) tasks.emplace_back("purging removed facts from the disks");
  return tasks.empty() ? "none, and no removed fact is left on any disk"
                       : absl::StrJoin(tasks, "; ");
}

std::string Storage(const std::vector<NodeView>& nodes) {
  std::uint64_t total = 0;
  for (const NodeView& node : nodes) total += node.Bytes();
  if (total == 0) return "nothing";
  const NodeView& fullest = *std::ranges::max_element(nodes, {}, &NodeView::Bytes);
  return std::format(
      "{} in all copies; the fullest node, {}, has {:.2f} times the mean", Size(total),
      fullest.name,
      static_cast<double>(fullest.Bytes() * nodes.size()) / static_cast<double>(total));
}

std::string NodeTable(const std::vector<NodeView>& nodes) {
  constexpr std::string_view kRow = "{:<10} {:<12} {:<22} {:>5} {:>9} {:>14}  {}";
  std::string table =
      "\n" +
      std::format(kRow, "NODE", "STATE", "ADDRESS", "DISKS", "STORED", "ROWS SCANNED", "NOTES") +
      "\n";
  for (const NodeView& node : nodes) {
    const bool heard = !node.health.status().name().empty();
    std::vector<std::string_view> notes;
    if (node.health.witness()) notes.emplace_back("witness");
    if (node.health.node().draining()) notes.emplace_back("draining");
    table += std::format(kRow, node.name, node.state, node.address,
                         node.health.status().disks_size(), heard ? Size(node.Bytes()) : "-",
                         heard ? std::to_string(node.health.status().rows_scanned()) : "-",
                         absl::StrJoin(notes, ", ")) +
             "\n";
  }
  return table;
}

Json MemberJson(const std::string& name, const std::optional<pid_t>& pid, const std::string& state,
                const std::string& address) {
  return {
      {"name", name}, {"pid", pid ? Json(*pid) : Json()}, {"state", state}, {"address", address}};
}

Json NodeJson(const NodeView& node) {
  Json json = MemberJson(node.name, node.pid, node.state, node.address);
  json.update({{"rows_scanned", node.health.status().rows_scanned()},
               {"witness", node.health.witness()},
               {"in_ring", node.health.in_ring()},
               {"draining", node.health.node().draining()},
               {"files", node.health.files()},
               {"missing_files", node.health.missing_files()},
               {"damaged_files", node.health.status().damaged_files()},
               {"disks", Json::array()}});
  for (const pb::DiskStatus& disk : node.health.status().disks()) {
    json["disks"].push_back({{"path", disk.path()},
                             {"bytes", disk.bytes()},
                             {"bytes_read", disk.bytes_read()},
                             {"free_bytes", disk.free_bytes()},
                             {"failure", disk.failure().empty() ? Json() : Json(disk.failure())}});
  }
  return json;
}

// Each figure is null if no controller gave an account.
Json HealthJson(const Result<pb::Health>& account) {
  const pb::Health& health = account ? *account : pb::Health::default_instance();
  Json json = {
      {"epoch", health.epoch()},
      {"version", health.version()},
      {"under_replicated", health.under_replicated()},
      {"unavailable", health.unavailable_size()},
      {"misplaced_shards", health.misplaced_shards()},
      {"slices_to_split", health.slices_to_split()},
      {"shards_to_compact", health.shards_to_compact()},
      {"purged", health.purged()},
      {"leader", health.leader() ? Json(health.controller()) : Json()},
      {"changes", std::vector<std::string>(health.changes().begin(), health.changes().end())}};
  if (account) return json;
  for (Json& figure : json) figure = nullptr;
  return json;
}

}  // namespace

std::vector<Error> Problems(const Findings& findings) {
  const auto is_down = [](const MemberFinding& member) { return StateOf(member.health) == "down"; };
  if (std::ranges::all_of(std::views::values(findings.members), is_down)) {
    return {{.cause = "the cluster is stopped",
             .remedy = "Run 'shellcube up', or 'shellcube start' on each host."}};
  }
  std::vector<Error> problems;
  ReportOutages(findings, problems);
  const std::vector<NodeView> nodes = Nodes(findings);
  ReportNodes(nodes, problems);
  std::vector<std::string> strangers;
  for (const NodeView& node : nodes) {
    if (findings.health && !node.health.has_node()) strangers.push_back(node.name);
  }
  Report(problems, strangers, "node", "in cluster.toml but not in the cluster",
         "Finish with 'shellcube node add --name' or 'shellcube node remove'.");
  for (const auto& [role, noun] : {std::pair{Role::kGateway, "gateway"},
                                   {Role::kCatalog, "catalog member"},
                                   {Role::kController, "controller"}}) {
    Report(problems, InState(findings, role, "down"), noun, "down", kStartRemedy);
    Report(problems, InState(findings, role, "catching_up"), noun, "not ready",
           "If that lasts, read logs/ on each one's host.");
  }
  for (const auto& [gateway, subjects] : findings.out_of_step) {
    Report(problems, subjects, "name", "out of step on " + gateway,
           "Drop or rename the namesake that was made there in SQL, or end the transaction that is "
           "in the way. The gateway's log says which.");
  }
  if (findings.certificate_days && *findings.certificate_days < kRenewalNotice) {
    problems.push_back({.cause = std::format("the certificates have {} days left",
                                             findings.certificate_days->count()),
                        .remedy = "Run 'shellcube renew'."});
  }
  return problems;
}

std::string StatusText(const Findings& findings, bool all_nodes) {
  const std::vector<Error> problems = Problems(findings);
  std::string text = problems.empty() ? "Healthy.\n" : Count(problems.size(), "problem") + ":\n";
  for (const Error& problem : problems) {
    text += std::format("  ! {}\n", problem.cause);
    if (!problem.remedy.empty()) text += std::format("    {}\n", problem.remedy);
  }
  text += "\n";
  const auto line = [&](std::string_view label, const std::string& value) {
    text += std::format("{:<12} {}\n", label, value);
  };
  const auto share_up = [&](Role role) {
    return std::format("{} of {} up", InState(findings, role, "up").size(),
                       findings.config.WithRole(role).size());
  };
  const std::vector<NodeView> nodes = Nodes(findings);
  if (findings.health) {
    line("Epoch", std::to_string(findings.health->epoch()));
    line("Stored", Storage(nodes));
    line("Work", Activity(*findings.health));
  }
  line("Nodes",
       std::format("{} of {} up", std::ranges::count(nodes, "up", &NodeView::state), nodes.size()));
  line("Catalog",
       findings.config.external_catalog.empty() ? share_up(Role::kCatalog) : "the site's own etcd");
  line("Controllers", share_up(Role::kController));
  line("Gateways", share_up(Role::kGateway));
  for (const Member& gateway : findings.config.WithRole(Role::kGateway))
    line("", Url(findings, gateway, false));
  return text + (all_nodes || nodes.size() <= kNodesShown ? NodeTable(nodes)
                                                          : "\nAdd --nodes to list the nodes.\n");
}

std::string StatusJson(const Findings& findings) {
  const std::vector<Error> problems = Problems(findings);
  Json json = {{"healthy", problems.empty()}, {"problems", Json::array()}};
  for (const Error& problem : problems) json["problems"].push_back(problem.Text());
  json.update(HealthJson(findings.health));
  for (const auto& [role, key] : {std::pair{Role::kGateway, "gateways"},
                                  {Role::kCatalog, "catalog"},
                                  {Role::kController, "controllers"}}) {
    json[key] = Json::array();
    for (const Member& member : findings.config.WithRole(role)) {
      const MemberFinding& found = findings.members.at(member.name);
      Json entry = MemberJson(member.name, found.pid, StateOf(found.health), member.Address());
      entry["path"] = member.folder;
      entry["metrics"] = member.At(member.metrics_port);
      if (role == Role::kGateway) entry["url"] = Url(findings, member, true);
      json[key].push_back(std::move(entry));
    }
  }
  json["nodes"] = Json::array();
  for (const NodeView& node : Nodes(findings)) {
    Json entry = NodeJson(node);
    const auto member = findings.config.Find(node.name);
    entry["metrics"] = member ? Json(member->At(member->metrics_port)) : Json();
    json["nodes"].push_back(std::move(entry));
  }
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace shellcube::cli
