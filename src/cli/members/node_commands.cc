// The commands that add, drain and remove nodes. The controller does the moving, so each can be
// interrupted while it waits.
#include <algorithm>
#include <format>
#include <print>
#include <set>
#include <thread>

#include "base/file.h"
#include "cli/command.h"
#include "cli/connection.h"
#include "cli/members/cluster_folder.h"
#include "cli/members/members.h"
#include "cli/members/new_cluster.h"
#include "cli/members/recover_command.h"
#include "cli/members/shape_options.h"
#include "cli/quantities.h"
#include "cluster/placement/gateways.h"
#include "cluster/placement/membership.h"
#include "cluster/placement/pinned_files.h"
#include "cluster/runtime/process.h"
#include "cluster/snapshots.h"

namespace shellcube::cli {
namespace {

using namespace std::chrono_literals;
using cluster::Cluster;
using cluster::Config;
using cluster::Member;

struct NodeOptions {
  std::vector<std::string> names;
  std::filesystem::path hosts;
  ClusterShape shape{.nodes = 1, .disks = 0};
  bool no_wait = false;
  bool lost = false;
  int timeout_s = 1800;  // Outlasts the ten minutes for which a lost node is awaited.
  std::chrono::steady_clock::time_point began = std::chrono::steady_clock::now();
};

Result<Members> NamedNodes(const Config& config, const std::vector<std::string>& names) {
  Members nodes = SC_TRY(Named(config, names));
  for (const Member& node : nodes) {
    if (node.role == net::Role::kNode) continue;
    return Fail(code::kInvalid, node.name + " is not a node",
                "'shellcube status' lists the nodes.");
  }
  return nodes;
}

// Repeats `step` for as long as it fails with code::kUnavailable, and says now and then why.
// Its reasons count the work that is left, so only a new one shows progress.
Status Persist(const NodeOptions& options, const std::function<Status()>& step,
               std::string_view advice = "the command can be run again") {
  std::set<std::string> reasons;
  std::chrono::steady_clock::time_point deadline;
  auto next_notice = std::chrono::steady_clock::now() + 2s;
  while (true) {
    Status outcome = step();
    if (outcome || !outcome.error().Is(code::kUnavailable)) return outcome;
    if (reasons.insert(outcome.error().cause).second) {
      deadline = std::chrono::steady_clock::now() + std::chrono::seconds(options.timeout_s);
    } else if (std::chrono::steady_clock::now() > deadline) {
      return Fail(
          code::kUnavailable,
          std::format("nothing has changed for {} s: {}", options.timeout_s, outcome.error().cause),
          std::format("See 'shellcube status'. The controller goes on moving data, and {}.",
                      advice));
    }
    if (std::chrono::steady_clock::now() > next_notice) {
      std::println(stderr, "waiting: {}", outcome.error().cause);
      next_notice = std::chrono::steady_clock::now() + 10s;
    }
    std::this_thread::sleep_for(300ms);
  }
}

// Succeeds once the named nodes have their shares, or none if they are draining.
Status CheckMoved(Cluster& cluster, const std::vector<std::string>& names) {
  const pb::Health health = SC_TRY(cluster.Health(true));
  for (const std::string& name : names) {
    const auto node = std::ranges::find_if(
        health.nodes(), [&](const pb::NodeHealth& one) { return one.node().name() == name; });
    if (node != health.nodes().end() && node->node().draining()) {
      if (node->files() == 0 && !node->witness()) continue;
      return Fail(code::kUnavailable, std::format("{} still holds {} files", name, node->files()));
    }
    if (node == health.nodes().end() || !node->in_ring()) {
      return Fail(code::kUnavailable, name + " has not joined yet");
    }
    if (health.misplaced_shards() + health.slices_to_split() > 0) {
      return Fail(code::kUnavailable,
                  std::format("{} shards ({}) are still to move, and {} slices to split",
                              health.misplaced_shards(), Size(health.misplaced_bytes()),
                              health.slices_to_split()));
    }
  }
  return {};
}

// Returns once no version in use needs the draining nodes.
Status AwaitUnneeded(Cluster& cluster, const Config& config, const NodeOptions& options,
                     const std::vector<std::string>& names) {
  std::uint64_t version = 0;
  SC_TRY(Persist(options, [&]() -> Status {
    version = SC_TRY(cluster::VersionWithout(cluster, names));
    return {};
  }));
  const Members gateways = cluster::GatewaysOf(config, SC_TRY(cluster.Published())->state);
  std::optional<cluster::StoredRoot> seen;
  std::chrono::steady_clock::time_point since;
  std::chrono::steady_clock::time_point pins_due;  // Any that were revoked are then back.
  auto changed_by = options.began;
  return Persist(options, [&]() -> Status {
    if (!seen) {
      seen = SC_TRY(cluster::ReadRoot(cluster.catalog()));
      since = std::chrono::steady_clock::now();
      // The catalog has been replaced, or had an election, perhaps just now. Nobody lists the
      // commands that have pins, so they all get the time to record theirs again.
      if (seen->root.id_base() > cluster::IdBaseAt(2))
        std::this_thread::sleep_until(changed_by + cluster::kPinLifetime);
    }
    const bool is_early = std::chrono::steady_clock::now() < pins_due;
    Status moved = cluster::CheckPinnedFilesMoved(cluster, gateways, version, since);
    if (!moved) {
      pins_due = std::chrono::steady_clock::now() + cluster::kPinGrace;
    } else if (is_early) {
      moved = Fail(code::kUnavailable, "an earlier epoch was in use just now");
    }
    if (cluster::HasKeptPins(*seen, SC_TRY(cluster::ReadRoot(cluster.catalog())))) return moved;
    seen.reset();
    changed_by = std::chrono::steady_clock::now();
    return Fail(code::kUnavailable, "the catalog has changed, and may lack the gateways' pins");
  });
}

Result<Members> PlanNewNodes(Config& config, NodeOptions options) {
  if (options.shape.disks == 0) {
    options.shape.disks = static_cast<int>(config.WithRole(net::Role::kNode).back().disks.size());
  }
  if (!options.hosts.empty())
    return PlanNodes(config, SC_TRY(ReadFile(options.hosts)), options.shape);
  if (IsLocal(config)) return PlanLocalNodes(config, options.shape);
  return Fail(code::kInvalid, "this cluster's members are on several machines",
              "List the new nodes' hosts in a file, and give it with --hosts.");
}

// Undoes PlanNewNodes, so that these entries aren't taken for new addresses of others' nodes.
Status Unplan(Config& config, const Members& nodes) {
  return EditConfig(config, [&](Config& current) -> Status {
    const std::size_t erased = std::erase_if(current.members, [&](const Member& member) {
      return std::ranges::any_of(nodes, [&](const Member& node) {
        return node.name == member.name && node.Address() == member.Address();
      });
    });
    if (erased == nodes.size() && current.next_node_id == nodes.back().id + 1) {
      current.next_node_id = nodes.front().id;
    }
    return {};
  });
}

Status Add(Cluster& cluster, Config config, const NodeOptions& options) {
  Members nodes = SC_TRY(NamedNodes(config, options.names));
  const bool are_new = nodes.empty();
  if (are_new) {
    // Another copy of the folder may have added nodes that this one has never heard of.
    for (const auto latest = SC_TRY(cluster.Latest());
         const pb::Node& node : latest->state.nodes()) {
      if (node.id() < config.next_node_id) continue;
      return Fail(code::kConflict, std::format("this cluster.toml is older than {}", node.name()),
                  "Copy the current one here first.");
    }
    SC_TRY(EditConfig(config, [&](Config& current) -> Status {
      nodes = SC_TRY(PlanNewNodes(current, options));
      return {};
    }));
  }
  const Status added = cluster::AddNodes(cluster, nodes, /*may_move=*/!are_new);
  if (!added && are_new && added.error().Is(code::kDuplicate)) SC_TRY(Unplan(config, nodes));
  SC_TRY(added);
  std::vector<std::string> names;
  for (const Member& node : nodes) {
    std::println("Added {} at {}.", node.name, node.Address());
    names.push_back(node.name);
  }
  if (!options.hosts.empty()) {
    std::println("Copy the cluster folder to each new host, and run 'shellcube start' there.");
  }
  if (!IsLocal(config)) return {};
  SC_TRY(StartMembers(config, nodes));
  if (options.no_wait) return {};
  return Persist(
      options, [&] { return CheckMoved(cluster, names); }, "the nodes need not be added again");
}

Status Drain(Cluster& cluster, const Config& config, const NodeOptions& options) {
  SC_TRY(cluster::DrainNodes(cluster, options.names));
  if (options.no_wait) return {};
  SC_TRY(Persist(options, [&] { return CheckMoved(cluster, options.names); }));
  return AwaitUnneeded(cluster, config, options, options.names);
}

// Whether no file is left. Unlike remove_all, it goes on past what stays, such as a mount point.
bool Erase(const std::filesystem::path& path) {
  std::error_code error;
  if (!is_directory(symlink_status(path, error))) return remove(path, error);
  bool is_erased = true;
  for (std::filesystem::directory_iterator entry(path, error); entry != end(entry);
       entry.increment(error)) {
    is_erased &= Erase(entry->path());
  }
  is_erased &= !error;
  remove(path, error);
  return is_erased;
}

// A removed node's copies would escape the purge of withdrawn facts, so they must not stay.
Status Retire(Config& config, const Member& node) {
  const bool supervised = RunsUnderSystemd(config, node);
  const bool ran_here = cluster::PidOf(config, node).has_value();
  if (!supervised) SC_TRY(StopMembers(config, {node}));
  const bool ours =
      !supervised && IsLocal(config) && CheckNoneElsewhere(config, {node}) &&
      std::filesystem::exists(node.folder) && node.folder.parent_path() == config.folder / "data" &&
      std::ranges::all_of(node.disks,
                          [&](const auto& disk) {
                            return disk.parent_path() == node.folder && !is_symlink(disk);
                          }) &&
      !is_symlink(node.folder);
  std::string_view advice;
  if (!ours || !Erase(node.folder)) {
    advice = " Stop it if it runs, disable any unit of its, and erase its disks.";
  } else if (!ran_here) {  // Nothing tells a copy of the cluster folder from the original.
    advice = " If this cluster folder is a copy, erase its disks in the original.";
  }
  std::println("Removed {}.{}", node.name, advice);
  return EditConfig(config, [&](Config& current) -> Status {
    std::erase_if(current.members, [&](const Member& member) { return member.name == node.name; });
    return {};
  });
}

Status Remove(Cluster& cluster, Config config, const NodeOptions& options) {
  const Members nodes = SC_TRY(NamedNodes(config, options.names));
  if (options.lost) {
    SC_TRY(AbandonWitnesses(cluster, config, options.names));
  } else {
    // An interrupted run may have had some of them forgotten already.
    std::vector<std::string> known;
    for (const auto latest = SC_TRY(cluster.Latest()); const Member& node : nodes) {
      if (cluster::FindNode(latest->state, NodeId{node.id}) != nullptr) known.push_back(node.name);
    }
    SC_TRY(cluster::DrainNodes(cluster, known));
  }
  for (const Member& node : nodes) {
    SC_TRY(AwaitUnneeded(cluster, config, options, {node.name}));
    SC_TRY(Persist(options, [&] { return cluster::RemoveNode(cluster, node.name); }));
    SC_TRY(Retire(config, node));
  }
  return {};
}

template <class Work>
ClusterAction Connected(CLI::App& app, std::shared_ptr<NodeOptions> options, Work work) {
  app.add_option("--timeout", options->timeout_s, "Seconds to wait with no progress")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  return [options = std::move(options), work](const Config& config) {
    return WithCluster(config, [&](Cluster& cluster) { return work(cluster, config, *options); });
  };
}

const Command kAdd("node add", "Adds nodes, which then get their share of the data",
                   [](CLI::App& app) {
                     auto options = std::make_shared<NodeOptions>();
                     CLI::Option* count = app.add_option("--count", options->shape.nodes,
                                                         "How many, in a local cluster")
                                              ->check(CLI::Range(1, kMaxNodes))
                                              ->capture_default_str();
                     CLI::Option* hosts = app.add_option("--hosts", options->hosts,
                                                         "A file with a line for each new host")
                                              ->excludes(count);
                     app.add_option("--name", options->names,
                                    "Nodes that cluster.toml has already: ends draining, and takes "
                                    "up a new address or labels")
                         ->excludes(count)
                         ->excludes(hosts);
                     AddNodeOptions(app, options->shape);
                     app.get_option("--disks")->default_str("as the last node");
                     AddPortOption(app, options->shape);
                     app.add_flag("--no-wait", options->no_wait,
                                  "Returns while the data is still moving");
                     return Connected(app, options, Add);
                   });

const Command kDrain("node drain", "Moves all the data off nodes", [](CLI::App& app) {
  auto options = std::make_shared<NodeOptions>();
  app.add_option("names", options->names, "The nodes")->required();
  app.add_flag("--no-wait", options->no_wait, "Returns while the data is still moving");
  return Connected(app, options, Drain);
});

const Command kRemove(
    "node remove", "Drains nodes, alive or dead, and forgets them", [](CLI::App& app) {
      auto options = std::make_shared<NodeOptions>();
      app.add_option("names", options->names, "The nodes")->required();
      app.add_flag("--lost-witnesses", options->lost,
                   "First runs 'recover --accept-loss', for witnesses that are gone for good");
      return Connected(app, options, Remove);
    });

}  // namespace
}  // namespace shellcube::cli
