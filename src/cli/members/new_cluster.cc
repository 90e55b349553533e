#include "cli/members/new_cluster.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <format>
#include <map>
#include <random>
#include <set>
#include <tuple>

#include "base/file.h"
#include "cli/members/hosts.h"
#include "net/certificates.h"

namespace shellcube::cli {
namespace {

namespace fs = std::filesystem;
using cluster::Config;
using cluster::Member;
using net::Role;

// Both go on with any two machines lost: the catalog by a majority, and controllers with one left.
constexpr int kCatalogMembers = 5;
constexpr int kControllers = 3;

constexpr int kGatewaysAmongRacks = 2;

// Each goes where fewest of its role are: by rack, then machine, then line.
void AddIfUnnamed(std::vector<Host>& hosts, Role role, int count) {
  const auto has_role = [&](const Host& host) { return std::ranges::contains(host.roles, role); };
  if (std::ranges::any_of(hosts, has_role)) return;
  std::map<std::string, int> in_rack;
  std::map<std::string, int> on_machine;
  for (int index = 0; index < count; ++index) {
    Host& host = *std::ranges::min_element(hosts, {}, [&](const Host& one) {
      return std::tuple(in_rack[one.settings.rack], on_machine[one.settings.machine],
                        std::ranges::count(one.roles, role));
    });
    host.roles.push_back(role);
    ++in_rack[host.settings.rack];
    ++on_machine[host.settings.machine];
  }
}

// The new members have no ports yet.
void AddMembers(Config& config, const std::vector<Host>& hosts, const ClusterShape& shape) {
  for (const auto& [roles, settings] : hosts) {
    for (const Role role : roles) {
      const bool node = role == Role::kNode;
      const auto id =
          node ? config.next_node_id++ : static_cast<std::uint32_t>(config.WithRole(role).size());
      Member member = cluster::NewMember(config.folder, role, id, node ? shape.disks : 0);
      member.host = settings.host;
      member.listen_host = settings.listen_host;
      member.rack = settings.rack;
      if (node) {
        if (!settings.disks.empty()) member.disks = settings.disks;
        member.machine = settings.machine;
        member.threads = settings.threads > 0 ? settings.threads : shape.threads;
        member.memory_bytes =
            settings.memory_bytes > 0 ? settings.memory_bytes : shape.memory_mib << 20;
      }
      config.members.push_back(std::move(member));
    }
  }
}

std::vector<std::uint16_t*> PortsOf(Member& member) {
  std::vector<std::uint16_t*> ports = {&member.port, &member.metrics_port};
  if (member.role == Role::kCatalog) ports.push_back(&member.peer_port);
  if (member.role == Role::kGateway) ports.push_back(&member.sql_port);
  return ports;
}

// Gives each member that lacks ports the first ones that no member of its host has.
Status AssignPorts(Config& config, int first_port, int first_sql_port) {
  std::map<std::string, std::set<int>> taken;
  for (Member& member : config.members) {
    for (const std::uint16_t* port : PortsOf(member)) taken[member.host].insert(*port);
  }
  for (Member& member : config.members) {
    std::set<int>& on_host = taken[member.host];
    for (std::uint16_t* port : PortsOf(member)) {
      if (*port != 0) continue;
      int next = port == &member.sql_port ? first_sql_port : first_port;
      while (!on_host.insert(next).second) ++next;
      if (!std::in_range<std::uint16_t>(next)) {
        return Fail(code::kLimit, "the ports run past 65535", "Start from a lower one.");
      }
      *port = static_cast<std::uint16_t>(next);
    }
  }
  return {};
}

bool IsFree(const std::uint16_t* port) {
  const Descriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(*port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return bind(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

// Keeps other commands from choosing the port until this one exits, by when its member has it.
// Abstract socket names serve as locks, each on a block of ports.
bool Reserve(const std::uint16_t* port, std::map<int, Descriptor>& locks) {
  constexpr int kPortsPerLock = 16;
  const int block = *port / kPortsPerLock;
  if (locks.contains(block)) return true;
  Descriptor lock(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  std::format_to(&address.sun_path[1], "shellcube-ports-{}", block);
  if (bind(lock.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    return false;
  locks.emplace(block, std::move(lock));
  return true;
}

// The ports are one run, which other clusters are unlikely to hit while this one is stopped, and
// lie below those that the kernel gives to outgoing connections.
Result<std::vector<Member>> AddLocalMembers(Config& config, std::vector<Role> roles,
                                            const ClusterShape& shape) {
  constexpr int kLowest = 10000;
  constexpr int kHighest = 32767;
  const std::size_t before = config.members.size();
  const int room = 4 * static_cast<int>(before + roles.size());
  AddMembers(config, {{std::move(roles), {.host = "127.0.0.1", .listen_host = "127.0.0.1"}}},
             shape);
  std::random_device random;
  for (int attempt = 0; attempt < 100; ++attempt) {
    Config trial = config;
    const int first = std::uniform_int_distribution(kLowest, kHighest - room)(random);
    SC_TRY(AssignPorts(trial, first, first));
    const std::span added = std::span(trial.members).subspan(before);
    std::map<int, Descriptor> locks;
    const auto take = [&](const std::uint16_t* port) {
      return Reserve(port, locks) && IsFree(port);
    };
    if (std::ranges::all_of(added,
                            [&](Member& one) { return std::ranges::all_of(PortsOf(one), take); })) {
      static std::map<int, Descriptor> held;
      held.merge(locks);
      config = trial;
      return std::vector(added.begin(), added.end());
    }
  }
  return Fail(code::kUnavailable, "this machine has no run of free ports", "Stop another cluster.");
}

Config EmptyCluster(const fs::path& folder, const ClusterShape& shape) {
  return {.folder = fs::weakly_canonical(fs::absolute(folder)),
          .id = net::RandomHex(8),
          .external_catalog = shape.external_catalog};
}

Status CheckCounts(const Config& config) {
  const auto nodes = std::ssize(config.WithRole(Role::kNode));
  if (nodes < kMinNodes || nodes > kMaxNodes) {
    return Fail(
        code::kLimit, std::format("the cluster would have {} nodes", nodes),
        std::format("It needs {}, one for each copy, and can have {}.", kMinNodes, kMaxNodes));
  }
  const auto catalog = std::ssize(config.WithRole(Role::kCatalog));
  if (config.external_catalog.empty() ? catalog < kCatalogMembers : catalog > 0) {
    return Fail(code::kInvalid, std::format("the hosts name {} catalog members", catalog),
                "Name five, so that any two can be lost, or none with a site's own etcd.");
  }
  return {};
}

}  // namespace

Result<Config> PlanLocalCluster(const fs::path& folder, const ClusterShape& shape) {
  Config config = EmptyCluster(folder, shape);
  std::vector<Role> roles(kCatalogMembers, Role::kCatalog);
  roles.insert(roles.end(), kControllers, Role::kController);
  roles.insert(roles.end(), shape.nodes, Role::kNode);
  roles.insert(roles.end(), shape.gateways, Role::kGateway);
  SC_TRY(AddLocalMembers(config, std::move(roles), shape));
  SC_TRY(CheckCounts(config));
  return config;
}

Result<Config> PlanCluster(const fs::path& folder, std::string_view hosts,
                           const ClusterShape& shape) {
  Config config = EmptyCluster(folder, shape);
  std::vector<Host> parsed = SC_TRY(ParseHosts(hosts));
  if (shape.external_catalog.empty()) AddIfUnnamed(parsed, Role::kCatalog, kCatalogMembers);
  AddIfUnnamed(parsed, Role::kController, kControllers);
  const bool has_racks = std::ranges::any_of(
      parsed, [&](const Host& host) { return host.settings.rack != parsed.front().settings.rack; });
  AddIfUnnamed(parsed, Role::kGateway,
               std::max(shape.gateways, has_racks ? kGatewaysAmongRacks : 1));
  AddMembers(config, parsed, shape);
  SC_TRY(CheckCounts(config));
  SC_TRY(AssignPorts(config, shape.first_port, shape.sql_port));
  return config;
}

Result<std::vector<Member>> PlanLocalNodes(Config& config, const ClusterShape& shape) {
  auto added = SC_TRY(AddLocalMembers(config, std::vector(shape.nodes, Role::kNode), shape));
  SC_TRY(CheckCounts(config));
  return added;
}

Result<std::vector<Member>> PlanNodes(Config& config, std::string_view hosts,
                                      const ClusterShape& shape) {
  const auto before = std::ssize(config.members);
  AddMembers(config, SC_TRY(ParseHosts(hosts)), shape);
  SC_TRY(CheckCounts(config));
  SC_TRY(AssignPorts(config, shape.first_port, shape.sql_port));
  std::vector<Member> added(config.members.begin() + before, config.members.end());
  if (std::ranges::count(added, Role::kNode, &Member::role) != std::ssize(added)) {
    return Fail(code::kInvalid, "the hosts name a role other than node", "List only new nodes.");
  }
  return added;
}

}  // namespace shellcube::cli
