#include "cli/status/status_report.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <nlohmann/json.hpp>

#include "cli/members/racks.h"
#include "cli/quantities.h"
#include "cluster/runtime/http.h"

namespace shellcube::cli {
namespace {

using cluster::Member;
using net::Role;
using Json = nlohmann::ordered_json;

constexpr std::size_t kNodesShown = 20;

std::string Activity(const pb::Health& health) {
  std::vector<std::string> tasks(health.changes().begin(), health.changes().end());
  if (tasks.size() > kNamesShown) tasks = {Counted(tasks.size(), "change")};
  if (health.misplaced_shards() > 0) {
    tasks.push_back(std::format("moving {} ({})", Counted(health.misplaced_shards(), "shard"),
                                Size(health.misplaced_bytes())));
  }
  if (health.slices_to_split() > 0)
    tasks.push_back("splitting " + Counted(health.slices_to_split(), "slice"));
  if (health.shards_to_compact() > 0)
    tasks.push_back("compacting " + Counted(health.shards_to_compact(), "shard"));
  if (health.cuboids_behind() > 0)
    tasks.push_back("adding batches to " + Counted(health.cuboids_behind(), "cuboid"));
  for (const pb::TableReport& table : health.tables()) {
    if (table.awaits_layout()) tasks.push_back("choosing a new layout for " + table.name());
  }
  if (!health.doubt().empty()) return "unknown, until the epoch is confirmed";
  if (!health.purged()) tasks.emplace_back("purging removed facts from the disks");
  for (const std::string& gateway : health.purge_waits()) tasks.push_back("purging " + gateway);
  if (!tasks.empty()) return absl::StrJoin(tasks, "; ");
  const bool are_kept = std::ranges::any_of(health.releases(), &pb::ReleaseReport::kept_bytes);
  return std::format("none, and no removed fact is left on any disk{}",
                     are_kept ? ", but for the batches that releases keep" : "");
}

std::string ReleaseText(const pb::ReleaseReport& report) {
  const pb::Release& release = report.release();
  return std::format("{} is epoch {}, {}, and takes {}", release.name(), release.epoch(),
                     release.changed_epoch() == 0
                         ? "unchanged"
                         : std::format("changed at epoch {}", release.changed_epoch()),
                     report.kept_bytes() == 0 ? "no space" : Size(report.kept_bytes()));
}

Json ReleasesJson(const pb::Health& health) {
  Json releases = Json::array();
  for (const pb::ReleaseReport& report : health.releases()) {
    releases.push_back({{"name", report.release().name()},
                        {"epoch", report.release().epoch()},
                        {"changed", report.release().changed_epoch() != 0},
                        {"bytes", report.kept_bytes()}});
  }
  return releases;
}

Json TablesJson(const pb::Health& health) {
  Json tables = Json::array();
  for (const pb::TableReport& table : health.tables()) {
    tables.push_back({{"name", table.name()},
                      {"facts", table.has_facts() ? Json(table.facts()) : Json()},
                      {"slices", table.slices()},
                      {"runs", table.runs()},
                      {"most_runs", table.most_runs()},
                      {"run_bytes", table.run_bytes()},
                      {"cube_bytes", table.cube_bytes()}});
  }
  return tables;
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
    if (!node.SlowParts().empty()) notes.emplace_back("slow");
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
               {"slow", node.SlowParts()},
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

// Each figure is null if no controller gave an account, or has yet read a version.
Json HealthJson(const Result<pb::Health>& account) {
  const pb::Health& health = account ? *account : pb::Health::default_instance();
  Json json = {
      {"epoch", health.epoch()},
      {"lineage", std::format("{:016x}", health.lineage())},
      {"version", health.version()},
      {"under_replicated", health.under_replicated()},
      {"unavailable", health.unavailable_size()},
      {"misplaced_shards", health.misplaced_shards()},
      {"misplaced_bytes", health.misplaced_bytes()},
      {"slices_to_split", health.slices_to_split()},
      {"shards_to_compact", health.shards_to_compact()},
      {"cuboids_behind", health.cuboids_behind()},
      {"layouts_due", std::ranges::count_if(health.tables(), &pb::TableReport::awaits_layout)},
      {"purged", health.purged()},
      {"standby", health.has_standby() ? Json{{"backup_epoch", health.standby().backup_epoch()},
                                              {"backup_unix_s", health.standby().taken_unix_s()}}
                                       : Json()},
      {"tables", TablesJson(health)},
      {"releases", ReleasesJson(health)}};
  if (health.version() == 0) {
    for (Json& figure : json) figure = nullptr;
  }
  json["leader"] = health.leader() ? Json(health.controller()) : Json();
  json["changes"] =
      account ? Json(std::vector<std::string>(health.changes().begin(), health.changes().end()))
              : Json();
  return json;
}

std::vector<VitalRack> VitalRacksIn(const Findings& findings) {
  return VitalRacks(
      findings.config, findings.health.value_or(pb::Health()),
      [&](const Member& one) { return findings.members.at(one.name).health.has_value(); });
}

std::string UrlAt(const Findings& findings, const std::string& hosts, bool with_password) {
  const std::string password =
      with_password && findings.password ? ":" + cluster::EscapedForUrl(*findings.password) : "";
  return std::format("postgresql://{}{}@{}/{}?{}", cluster::kAdministrator, password, hosts,
                     cluster::kDatabase, findings.verifying_parameters);
}

// A client leaves a machine that has vanished after about five seconds, where libpq's defaults wait
// for minutes.
std::string UrlOfAll(const Findings& findings, bool with_password) {
  std::vector<std::string> hosts;
  for (const Member& gateway : findings.config.WithRole(Role::kGateway)) {
    hosts.push_back(gateway.At(gateway.sql_port));
  }
  return UrlAt(findings, absl::StrJoin(hosts, ","), with_password) +
         "&connect_timeout=5&tcp_user_timeout=5000&keepalives_idle=2&keepalives_interval=1" +
         (hosts.size() > 1 ? "&load_balance_hosts=random" : "");
}

std::string Url(const Findings& findings, const Member& gateway, bool with_password) {
  return UrlAt(findings, gateway.At(gateway.sql_port), with_password);
}

std::vector<std::string> UntoldBackups(const Findings& findings) {
  if (!findings.health) return {};
  return findings.health->untold_backups() | std::ranges::to<std::vector>();
}

}  // namespace

std::string StatusText(const Findings& findings, bool all_nodes) {
  const std::vector<Error> problems = Problems(findings);
  std::string text = problems.empty() ? "Healthy.\n" : Counted(problems.size(), "problem") + ":\n";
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
    line("Epoch", findings.epoch ? std::to_string(findings.health->epoch()) : "not confirmed");
    if (const pb::Standby& standby = findings.health->standby(); findings.health->has_standby()) {
      line("Standby", std::format("at its source's epoch {}{}", standby.backup_epoch(),
                                  WhenTaken(standby.taken_unix_s())));
    }
    line("Stored", Storage(nodes));
    line("Work", Activity(*findings.health));
    for (const auto& report : findings.health->releases()) line("Release", ReleaseText(report));
  }
  if (!findings.gateways.holding_up_purge.empty()) line("Held up", PurgeHolders(findings.gateways));
  line("Nodes",
       std::format("{} of {} up", std::ranges::count(nodes, "up", &NodeView::state), nodes.size()));
  line("Catalog",
       findings.config.external_catalog.empty() ? share_up(Role::kCatalog) : "the site's own etcd");
  line("Controllers", share_up(Role::kController));
  line("Gateways", share_up(Role::kGateway));
  for (const Member& gateway : findings.config.WithRole(Role::kGateway))
    line("", Url(findings, gateway, false));
  if (findings.config.WithRole(Role::kGateway).size() > 1)
    line("Any of them", UrlOfAll(findings, false));
  for (const VitalRack& rack : VitalRacksIn(findings)) line("At risk", rack.Text());
  for (const std::string& place : UntoldBackups(findings))
    line("At risk", std::format("the backup in {} lacks a withdrawal, until you back up", place));
  return text + (all_nodes || nodes.size() <= kNodesShown ? NodeTable(nodes)
                                                          : "\nAdd --nodes to list the nodes.\n");
}

std::string StatusJson(const Findings& findings) {
  const std::vector<Error> problems = Problems(findings);
  Json json = {{"healthy", problems.empty()}, {"problems", Json::array()}};
  for (const Error& problem : problems) json["problems"].push_back(problem.Text());
  json.update(HealthJson(findings.health));
  json["url"] = UrlOfAll(findings, true);
  json["untold_backups"] = UntoldBackups(findings);
  json["vital_racks"] = Json::array();
  for (const VitalRack& rack : VitalRacksIn(findings)) {
    json["vital_racks"].push_back({{"name", rack.name}, {"stops", rack.stops}, {"has", rack.has}});
  }
  json["holding_up_purge"] = Json::array();
  for (const auto& one : findings.gateways.holding_up_purge) json["holding_up_purge"] += one.Json();
  if (!findings.epoch) json["epoch"] = json["lineage"] = json["version"] = nullptr;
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
