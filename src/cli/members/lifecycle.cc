// The commands that make, start and stop a cluster.

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <spdlog/spdlog.h>

#include <format>
#include <print>

#include "base/file.h"
#include "cli/command.h"
#include "cli/members/catalog_member.h"
#include "cli/members/cluster_folder.h"
#include "cli/members/members.h"
#include "cli/members/new_cluster.h"
#include "cli/members/racks.h"
#include "cli/members/shape_options.h"
#include "cli/releases.h"
#include "cluster/catalog/owned_catalog.h"
#include "cluster/commit/bootstrap.h"
#include "cluster/runtime/process.h"
#include "cluster/waiting.h"
#include "cluster/witness/bystanders.h"

namespace shellcube::cli {
namespace {

namespace fs = std::filesystem;
using cluster::Config;
using cluster::Member;

Result<Config> LoadOrMake(const fs::path& folder, const ClusterShape& shape) {
  SC_TRY(MakeFolder(folder, 0755));
  const Descriptor turn = SC_TRY(LockFolder(folder));
  if (!fs::exists(folder / "cluster.toml")) {
    SC_TRY(PlanLocalCluster(folder, shape).and_then(WriteClusterFolder));
  }
  return Config::Load(folder);
}

Status ResetCatalog(const Config& config) {
  const Members members = config.WithRole(net::Role::kCatalog);
  if (members.empty()) {
    return cluster::OwnedCatalog(config, config.CredentialsFor(net::Role::kAdmin)).EvictOtherCopy();
  }
  for (const Member& member : members) {
    if (!CheckMember(config, member)) continue;
    return Fail(code::kConflict, "the catalog has a quorum, so it needs no reset",
                "Start the other members, which then catch up.");
  }
  SC_TRY(StopMembers(config, members));
  for (const Member& member : members) ForgetCatalogData(config, member);
  return {};
}

// Waiting can't bring back a quorum whose data is gone.
Status CheckCatalogData(const Config& config) {
  const Members members = config.WithRole(net::Role::kCatalog);
  const auto lost = std::ranges::count_if(members, [&](const Member& member) {
    return HasLostCatalogData(config, member) && !cluster::PidOf(config, member);
  });
  if (2 * lost <= std::ssize(members)) return {};
  if (lost < std::ssize(members)) {
    return Fail(
        code::kUnavailable,
        std::format("{} of the catalog's {} members have lost their data", lost, members.size()),
        "Put their folders back. Or run 'shellcube reset-catalog', and then this command "
        "again: tables, users and grants come back from the nodes.");
  }
  spdlog::warn("the catalog's data is gone; tables, users and grants come back from the nodes");
  return ResetCatalog(config);
}

std::string ForShell(const std::string& word) {
  const auto plain = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("/._-").contains(c);
  };
  if (std::ranges::all_of(word, plain)) return word;
  return "'" + absl::StrReplaceAll(word, {{"'", R"('\'')"}}) + "'";
}

Status Up(const fs::path& folder, const ClusterShape& shape, bool nodes_given) {
  const Config config = SC_TRY(LoadOrMake(folder, shape));
  if (!IsLocal(config)) {
    return Fail(code::kInvalid, "this cluster's members are on several machines",
                "Run 'shellcube start' on each.");
  }
  const auto nodes = std::ssize(config.WithRole(net::Role::kNode));
  if (nodes_given && nodes != shape.nodes) {
    spdlog::warn("the cluster already has {} nodes; 'shellcube node' changes that", nodes);
  }
  SC_TRY(CheckCatalogData(config));
  SC_TRY(StartMembers(config, config.members));
  std::println("The cluster is up, with {} nodes. Connect with: shellcube sql --cluster {}", nodes,
               ForShell(folder));
  return {};
}

const Command kUp("up", "Starts a cluster on this machine, making it if need be",
                  [](CLI::App& app) -> Action {
                    auto folder = std::make_shared<fs::path>();
                    auto shape = std::make_shared<ClusterShape>();
                    AddClusterOption(app, *folder);
                    const CLI::Option* nodes =
                        app.add_option("--nodes", shape->nodes, "Nodes in a new cluster")
                            ->check(CLI::Range(kMinNodes, kMaxNodes))
                            ->capture_default_str();
                    app.add_option("--gateways", shape->gateways, "Gateways in a new cluster")
                        ->check(CLI::Range(1, 64))
                        ->capture_default_str();
                    AddNodeOptions(app, *shape);
                    return [=] { return Up(*folder, *shape, nodes->count() > 0); };
                  });

Status Down(const Config& config, const Members& members) {
  SC_TRY(StopMembers(config, members));
  if (!IsLocal(config)) return {};
  // Only a catalog member's answer shows that it is this cluster's, and hasn't just got the port.
  Members catalog = members;
  std::erase_if(catalog, [](const Member& member) { return member.role != net::Role::kCatalog; });
  if (const Status stopped = CheckNoneElsewhere(config, catalog); !stopped) {
    spdlog::warn("{}, so it was not stopped", stopped.error().cause);
  }
  return {};
}

const Command kDown(
    "down", "Stops the members on this machine, and keeps their data",
    [](CLI::App& app) -> ClusterAction {
      auto names = std::make_shared<std::vector<std::string>>();
      app.add_option("--name", *names, "Only these members");
      return [names](const Config& config) -> Status {
        return Down(config, names->empty() ? config.members : SC_TRY(Named(config, *names)));
      };
    },
    Audit::kNo);

Status Init(const fs::path& folder, const fs::path& hosts, const ClusterShape& shape) {
  const Config config = SC_TRY(PlanCluster(folder, SC_TRY(ReadFile(hosts)), shape));
  const std::string authority =
      shape.catalog_authority.empty() ? "" : SC_TRY(ReadFile(shape.catalog_authority));
  SC_TRY(WriteClusterFolder(config));
  if (!authority.empty()) SC_TRY(ReplaceFile(config.catalog_authority(), authority, 0644));
  std::println("Wrote {}, with {} nodes. Copy it to each host, and run 'shellcube start' there.",
               folder.string(), config.WithRole(net::Role::kNode).size());
  for (const VitalRack& rack : VitalRacks(config, {}, [](const Member&) { return true; })) {
    spdlog::warn("{}", rack.Text());
  }
  return {};
}

const Command kInit(
    "init", "Writes a cluster folder for a list of hosts", [](CLI::App& app) -> Action {
      auto folder = std::make_shared<fs::path>();
      auto hosts = std::make_shared<fs::path>();
      auto shape = std::make_shared<ClusterShape>();
      AddClusterOption(app, *folder);
      app.add_option("hosts", *hosts,
                     "A file with a line for each host: ADDRESS [ROLE...] [KEY=VALUE...]")
          ->required();
      AddNodeOptions(app, *shape);
      AddPortOption(app, *shape);
      app.add_option("--sql-port", shape->sql_port, "The gateways' port for SQL clients")
          ->check(CLI::Range(1, 65535))
          ->capture_default_str();
      CLI::Option* etcd = app.add_option("--etcd", shape->external_catalog,
                                         "The URL of each member of a site's own etcd")
                              ->allow_extra_args(false);
      app.add_option("--etcd-authority", shape->catalog_authority,
                     "The certificate of the authority that signed that etcd's")
          ->needs(etcd);
      return [=] { return Init(*folder, *hosts, *shape); };
    });

struct StartOptions {
  std::string host;
  std::vector<std::string> names;
  fs::path data;
  fs::path logs;
  std::int64_t wait_s = kStartPatience.count();
};

// Makes the cluster folder's `name` a link to `place`, so that every later command finds it.
Status Redirect(const Config& config, std::string_view name, const fs::path& place) {
  if (place.empty()) return {};
  const fs::path link = config.folder / name;
  SC_TRY(MakeFolder(place, 0755));
  if (!fs::exists(fs::symlink_status(link)))
    fs::create_directory_symlink(fs::absolute(place), link);
  if (fs::exists(link) && fs::equivalent(link, place)) return {};
  return Fail(
      code::kInvalid,
      std::format("this machine's {} folder is {}", name, fs::weakly_canonical(link).string()),
      std::format("Stop the members, move it, and remove {}.", link.string()));
}

Status Start(const Config& config, const StartOptions& options) {
  const Members members = SC_TRY(options.names.empty() ? MembersOnHost(config, options.host)
                                                       : Named(config, options.names));
  SC_TRY(Redirect(config, "data", options.data));
  SC_TRY(Redirect(config, "logs", options.logs));
  return StartMembers(config, members, std::chrono::seconds(options.wait_s), Peers::kMayBeDown);
}

CLI::Option* AddHostOption(CLI::App& app, std::string& host) {
  return app.add_option("--host", host, "This host as it was listed; by default its own name");
}

const Command kStart(
    "start", "Starts this host's members of a cluster",
    [](CLI::App& app) -> ClusterAction {
      auto options = std::make_shared<StartOptions>();
      CLI::Option* host = AddHostOption(app, options->host);
      app.add_option("--name", options->names, "Only these members")->excludes(host);
      app.add_option("--data", options->data, "Where this host keeps its data")->type_name("DIR");
      app.add_option("--logs", options->logs, "Where this host keeps its logs")->type_name("DIR");
      app.add_option("--wait", options->wait_s, "Seconds to wait for them to serve; 0 for no wait")
          ->check(CLI::Range(0, 86400))
          ->capture_default_str();
      return [options](const Config& config) { return Start(config, *options); };
    },
    Audit::kNo);

Status AwaitSpare(const Config& config, const Member& node) {
  // For a witness that something else has just restarted.
  constexpr std::chrono::seconds kPatience{10};
  const auto network = net::Network::Create(config.CredentialsFor(net::Role::kAdmin), 1);
  if (!network) return {};  // A node's host need not have the administrator's key.
  return cluster::Persist(kPatience,
                          [&] { return cluster::CheckSpare(**network, cluster::NodeOf(node)); });
}

Status Restart(const Config& config, const std::vector<std::string>& names) {
  Members members = names.empty() ? config.members : SC_TRY(Named(config, names));
  const auto is_stopped = [&](const Member& member) { return !cluster::PidOf(config, member); };
  if (names.empty()) std::erase_if(members, is_stopped);
  if (const auto stopped = std::ranges::find_if(members, is_stopped);
      members.empty() || stopped != members.end()) {
    return Fail(code::kNotFound,
                std::format("no such member is running on this machine{}",
                            members.empty() ? "" : ": " + stopped->name),
                "Use 'shellcube up' or 'shellcube start'.");
  }
  SC_TRY(CheckClusterRelease(config));
  for (const Member& member : members) {
    if (member.role == net::Role::kNode) SC_TRY(AwaitSpare(config, member));
    SC_TRY(RestartMember(config, member));
    std::println("Restarted {}.", member.name);
  }
  return {};
}

const Command kRestart(
    "restart", "Restarts the members on this machine, one at a time",
    [](CLI::App& app) -> ClusterAction {
      auto names = std::make_shared<std::vector<std::string>>();
      app.add_option("--name", *names, "Only these members");
      return [names](const Config& config) { return Restart(config, *names); };
    },
    Audit::kNo);

const Command kRun(
    "run", "Runs one member in the foreground, as under systemd",
    [](CLI::App& app) -> ClusterAction {
      auto name = std::make_shared<std::string>();
      app.add_option("--name", *name, "The member to run")->required();
      return [name](const Config& config) -> Status {
        return RunMember(config, SC_TRY(config.Find(*name)));
      };
    },
    Audit::kNo);

const Command kUnits(
    "units", "Lists the systemd units of this host's members",
    [](CLI::App& app) -> ClusterAction {
      auto host = std::make_shared<std::string>();
      AddHostOption(app, *host);
      return [host](const Config& config) -> Status {
        for (const Member& member : SC_TRY(MembersOnHost(config, *host))) {
          std::println("{}", UnitOf(member));
        }
        return {};
      };
    },
    Audit::kNo);

const Command kResetCatalog(
    "reset-catalog", "Empties this machine's catalog members, after most have lost their data",
    [](CLI::App& /*app*/) -> ClusterAction { return ResetCatalog; });

const Command kWait(
    "wait", "Waits until members serve",
    [](CLI::App& app) -> ClusterAction {
      auto names = std::make_shared<std::vector<std::string>>();
      auto wait_s = std::make_shared<std::int64_t>(kStartPatience.count());
      app.add_option("--name", *names, "Only these members");
      app.add_option("--wait", *wait_s, "Seconds before giving up")
          ->check(CLI::Range(1, 86400))
          ->capture_default_str();
      return [=](const Config& config) -> Status {
        return AwaitMembers(config, names->empty() ? config.members : SC_TRY(Named(config, *names)),
                            std::chrono::seconds(*wait_s));
      };
    },
    Audit::kNo);

}  // namespace
}  // namespace shellcube::cli
