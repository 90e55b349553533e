#include "cli/members/racks.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <map>

#include "cluster/transfer/files.h"
#include "cluster/witness/quorum.h"

namespace shellcube::cli {
namespace {

using cluster::Member;
using net::Role;

// The live members of one kind.
struct Tally {
  void Add(const std::string& rack) {
    ++all;
    ++by_rack[rack];
  }
  [[nodiscard]] bool Needs(const std::string& rack, int needed) const {
    return by_rack.contains(rack) && all >= needed && all - by_rack.at(rack) < needed;
  }

  int all = 0;
  std::map<std::string, int> by_rack;
};

// Up to 0.3.1 only nodes had the label.
std::string RackOf(const cluster::Config& config, const Member& member) {
  const auto labelled = std::ranges::find_if(config.members, [&](const Member& other) {
    return other.host == member.host && !other.rack.empty();
  });
  return member.rack.empty() && labelled != config.members.end() ? labelled->rack : member.rack;
}

}  // namespace

std::string VitalRack::Text() const {
  return std::format("losing rack {} would stop {}: it has {}", name, stops,
                     absl::StrJoin(has, ", "));
}

std::vector<VitalRack> VitalRacks(const cluster::Config& config, const pb::Health& health,
                                  const std::function<bool(const Member&)>& is_up) {
  std::map<Role, Tally> live;
  Tally witnesses;
  for (const Member& member : config.members) {
    if (member.role == Role::kNode ? health.nodes().empty() : is_up(member)) {
      live[member.role].Add(member.role == Role::kNode ? member.rack : RackOf(config, member));
    }
  }
  for (const pb::NodeHealth& node : health.nodes()) {
    if (node.state() == pb::NodeHealth::DOWN) continue;
    live[Role::kNode].Add(node.node().rack());
    if (node.witness()) witnesses.Add(node.node().rack());
  }
  Tally everything;
  for (const auto& [role, tally] : live) {
    for (const auto& [rack, count] : tally.by_rack) {
      if (!rack.empty()) everything.Add(rack);
    }
  }
  if (everything.by_rack.size() < 2) return {};

  const int seats = static_cast<int>(health.witnesses());
  const int majority = static_cast<int>(config.WithRole(Role::kCatalog).size() / 2) + 1;
  std::vector<VitalRack> vital;
  for (const auto& [name, count] : everything.by_rack) {
    VitalRack rack{.name = name};
    const auto note = [&](bool holds, const char* stops, const char* what) {
      if (!holds) return;
      if (rack.stops.empty()) rack.stops = stops;
      if (!std::ranges::contains(rack.has, what)) rack.has.emplace_back(what);
    };
    note(live[Role::kGateway].Needs(name, 1), "queries", "every gateway");
    note(std::ranges::contains(health.sole_racks(), name), "queries", "every copy of some facts");
    note(witnesses.Needs(name, cluster::ReadQuorum(seats)), "queries", "too many witnesses");
    note(witnesses.Needs(name, cluster::WriteQuorum(seats)), "loads", "too many witnesses");
    note(live[Role::kCatalog].Needs(name, majority), "loads", "too many catalog members");
    note(live[Role::kNode].Needs(name, cluster::kCopies), "loads", "too many nodes");
    note(live[Role::kController].Needs(name, 1), "repairs", "every controller");
    if (!rack.has.empty()) vital.push_back(std::move(rack));
  }
  return vital;
}

}  // namespace shellcube::cli
