#include "cli/members/recover_command.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <chrono>
#include <format>
#include <memory>
#include <print>

#include "cli/command.h"
#include "cli/connection.h"
#include "cli/releases.h"
#include "cluster/commit/arrivals.h"
#include "cluster/commit/records.h"
#include "cluster/rights/spare_access.h"
#include "cluster/witness/takeover.h"
#include "load/topics.h"

namespace shellcube::cli {
namespace {

using cluster::Cluster;
using cluster::Config;
using cluster::TakeoverPlan;

// The command that made `state`, as far as a rival's state shows it.
std::string CommandOf(const pb::State& state, const pb::State& rival) {
  for (const pb::Table& table : cluster::LiveTables(state)) {
    const pb::Table* other = cluster::FindTable(rival, table.schema().name());
    if (other != nullptr && table.batch_log_size() > other->batch_log_size()) {
      return std::format("the load of batch '{}' into {}", table.batch_log().rbegin()->name(),
                         table.schema().name());
    }
  }
  const std::string kind =
      state.epoch() < rival.epoch() ? "a command that changed no facts" : "a command";
  if (state.last_stamp() == 0) return kind;
  const std::chrono::sys_seconds time(std::chrono::seconds(state.last_stamp() / 1'000'000'000));
  return std::format("{}, at about {:%FT%TZ}", kind, time);
}

void PrintRivals(const TakeoverPlan& plan) {
  for (const pb::State& rival : plan.rivals) {
    std::println("Nothing shows which of these committed: {}, which is kept, or {}.",
                 CommandOf(plan.base.state, rival), CommandOf(rival, plan.base.state));
  }
  if (plan.rivals.empty()) return;
  std::println(
      "logs/changes.jsonl says which succeeded, where it ran. If that isn't the one that is kept, "
      "undo this one afterwards, and repeat that.");
}

struct RecoverOptions {
  std::string keep;
  bool accept_loss = false;
};

Result<TakeoverPlan> Plan(Cluster& cluster, const Config& config, const std::string& keep) {
  // Witnesses of another release would pass for stopped ones, and might go on committing.
  SC_TRY(ReportOtherRelease(MembersOfOtherRelease(config)));
  return cluster::PlanTakeover(cluster, config, keep);
}

// The catalog's copy is all that is left of the changes of rights in the versions that are lost.
void PrintRights(Cluster& cluster, const pb::Access& access) {
  const auto spare = cluster::ReadSpare(cluster.catalog());
  const std::uint64_t serial = access.has_recovery() ? access.recovery().serial() : access.serial();
  std::string_view reason = "if the catalog has been put back from an old copy";
  if (!spare) {
    reason = "if the catalog, which doesn't answer, has lost data too";
  } else if (spare->copy.access().serial() < serial) {
    reason = "since the catalog has lost its copy of them";
  }
  std::println(
      "Later revocations, removals of users and other changes of rights are undone as well, {}. "
      "So analysts can read nothing afterwards, until you have checked 'shellcube user list', "
      "'group list' and 'policy list', and run 'shellcube user confirm'.",
      reason);
}

void PrintPlan(Cluster& cluster, const TakeoverPlan& plan) {
  const pb::State& state = plan.base.state;
  std::println("The cluster can go on from epoch {}.", state.epoch());
  for (const pb::Table& table : cluster::LiveTables(state)) {
    if (table.batch_log().empty()) continue;
    std::println("  The last batch of {} is then '{}'.", table.schema().name(),
                 table.batch_log().rbegin()->name());
  }
  if (plan.promised_epoch > 0) std::println("An earlier recovery was interrupted.");
  if (!plan.silent.empty()) {
    std::println("These witnesses don't answer: {}. Make sure that they are stopped, not cut off.",
                 absl::StrJoin(plan.silent, ", "));
  }
  if (!plan.unread.empty()) {
    std::println("These witnesses have disks that they can't read, which may hold more: {}.",
                 absl::StrJoin(plan.unread, ", "));
  }
  if (!plan.empty.empty()) {
    std::println("These witnesses have empty disks: {}.", absl::StrJoin(plan.empty, ", "));
  }
  for (const pb::Node& node : plan.strangers) {
    std::println("That epoch lacks {}, so it is drained. Add or remove it afterwards.",
                 node.name());
  }
  if (plan.is_confirmed) {
    return std::println("The other witnesses confirm that epoch, so no later one is lost.");
  }
  if (plan.last_epoch > state.epoch()) {
    std::println("Epoch {} is known to have existed, and is lost.", plan.last_epoch);
  }
  PrintRivals(plan);
  if (!plan.silent_holders.empty()) {
    std::println("A later version's state may be on these nodes, which don't answer: {}.",
                 absl::StrJoin(plan.silent_holders, ", "));
  }
  std::println(
      "Any load, withdrawal, retraction or drop that epoch {} lacks may be lost for good, even if "
      "it was acknowledged. Repeat those afterwards, and any create, alter or share.",
      state.epoch());
  PrintRights(cluster, state.access());
}

// A recovery needs no catalog, so it goes on if this fails.
Status NoteRecovery(cluster::Catalog& catalog) {
  const cluster::ChangeOptions options{.topics = {load::RecoveryTopic(cluster::Order::kAdds)},
                                       .began = std::chrono::system_clock::now()};
  while (true) {
    const std::uint64_t revision = SC_TRY(cluster::ReadRoot(catalog)).revision;
    if (SC_TRY(cluster::NoteArrival(catalog, options, cluster::Effect::kNone, revision))) return {};
  }
}

Status CarryOut(Cluster& cluster, const TakeoverPlan& plan, std::span<const std::string> lost) {
  if (!plan.is_confirmed) std::ignore = NoteRecovery(cluster.catalog());
  const pb::Root root = SC_TRY(cluster::TakeOver(cluster, plan, lost));
  std::println("The facts of epoch {} are now epoch {}.", plan.base.root.epoch(), root.epoch());
  return {};
}

// A controller may commit a new layout meanwhile. If every witness answers and the same facts would
// be kept and lost, the operator has already accepted that plan.
Status CarryOutBesideUpkeep(Cluster& cluster, const Config& config, const std::string& keep,
                            const TakeoverPlan& accepted) {
  constexpr int kMostTries = 10;
  // A try that fails leaves its state, which the next plan may take for the latest.
  std::vector own_versions = {accepted.last_version + cluster::kTakeoverLeap};
  Status done = CarryOut(cluster, accepted, {});
  for (int tries = 1; !done && done.error().Is(code::kConflict) && tries < kMostTries; ++tries) {
    Result<TakeoverPlan> plan = Plan(cluster, config, keep);
    if (plan && !plan->is_confirmed &&
        std::ranges::contains(own_versions, plan->base.root.version())) {
      plan->base = accepted.base;
      plan->strangers = accepted.strangers;
    }
    if (!plan || !plan->is_needed || !plan->silent.empty() ||
        plan->committed_epoch != accepted.committed_epoch ||
        plan->base.root.version() != accepted.base.root.version()) {
      break;
    }
    own_versions.push_back(plan->last_version + cluster::kTakeoverLeap);
    done = CarryOut(cluster, *plan, {});
  }
  return done;
}

Status Recover(Cluster& cluster, const Config& config, const RecoverOptions& options) {
  const TakeoverPlan plan = SC_TRY(Plan(cluster, config, options.keep));
  if (!plan.is_needed) {
    std::println("The witnesses confirm epoch {}, so there is nothing to recover.",
                 plan.base.root.epoch());
    return {};
  }
  PrintPlan(cluster, plan);
  if (options.accept_loss) return CarryOutBesideUpkeep(cluster, config, options.keep, plan);
  return Fail(code::kInvalid, "nothing was changed",
              "Start the nodes that 'shellcube status' asks for, if you can. Otherwise run this "
              "again with --accept-loss.");
}

const Command kRecover(
    "recover", "Goes on without the nodes that the epoch waits for, and says what may be lost",
    [](CLI::App& app) -> ClusterAction {
      auto options = std::make_shared<RecoverOptions>();
      app.add_option("--keep", options->keep, "Goes on from the version that this node has")
          ->type_name("NODE");
      app.add_flag("--accept-loss", options->accept_loss,
                   "Does it. Nodes that don't answer must be stopped, not merely cut off");
      return [options](const Config& config) {
        return WithCluster(config,
                           [&](Cluster& cluster) { return Recover(cluster, config, *options); });
      };
    });

}  // namespace

Status AbandonWitnesses(Cluster& cluster, const Config& config, std::span<const std::string> lost) {
  const TakeoverPlan plan = SC_TRY(Plan(cluster, config, ""));
  for (const pb::Node& node : plan.answering) {
    if (!std::ranges::contains(lost, node.name())) continue;
    return Fail(code::kInvalid, std::format("{} is running", node.name()), "Drain it instead.");
  }
  if (!plan.is_needed) {
    return Fail(code::kInvalid, "the witnesses can do without those nodes", "Drain them instead.");
  }
  for (const std::string& holder : plan.silent_holders) {
    if (std::ranges::contains(lost, holder)) continue;
    return Fail(code::kInvalid,
                std::format("{} doesn't answer, and may have the state of a later version", holder),
                "Start it, or name it too if it is gone for good.");
  }
  PrintPlan(cluster, plan);
  std::vector<std::string> known;  // An interrupted run may have had some of them forgotten.
  std::ranges::copy_if(lost, std::back_inserter(known), [&](const std::string& name) {
    return std::ranges::contains(plan.base.state.nodes(), name, &pb::Node::name) ||
           std::ranges::contains(plan.strangers, name, &pb::Node::name);
  });
  return CarryOut(cluster, plan, known);
}

}  // namespace shellcube::cli
