#include "cli/members/recover_command.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <chrono>
#include <format>
#include <memory>
#include <print>

#include "cli/command.h"
#include "cli/connection.h"
#include "cli/member_gauges.h"
#include "cli/members/rival_report.h"
#include "cli/releases.h"
#include "cluster/commit/arrivals.h"
#include "cluster/commit/records.h"
#include "cluster/rights/spare_access.h"
#include "cluster/witness/recovery.h"
#include "load/topics.h"

namespace shellcube::cli {
namespace {

using cluster::Cluster;
using cluster::Config;
using cluster::RecoveryPlan;

struct RecoverOptions {
  cluster::RecoveryChoice choice;
  bool accept_loss = false;
};

Result<RecoveryPlan> Plan(Cluster& cluster, const Config& config,
                          const cluster::RecoveryChoice& choice) {
  // Witnesses of another release, or with other anchors, would pass for stopped ones, and might go
  // on committing.
  SC_TRY(ReportOtherRelease(MembersOfOtherRelease(config)));
  SC_TRY(CheckMembersAnchors(config));
  return cluster::PlanRecovery(cluster, config, choice);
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

void PrintPlan(Cluster& cluster, const RecoveryPlan& plan) {
  const pb::State& state = plan.base->state;
  std::println("The cluster can go on from epoch {}.", state.epoch());
  for (const pb::Table& table : cluster::LiveTables(state)) {
    if (table.batch_log().empty()) continue;
    std::println("  The last batch of {} is then '{}'.", table.schema().name(),
                 table.batch_log().rbegin()->name());
  }
  if (plan.was_interrupted) std::println("An earlier recovery was interrupted.");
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
  if (plan.has_histories) std::println("Members have had another history, which is given up.");
  if (plan.committed_epoch > state.epoch()) {
    std::println("Epoch {} is known to have existed, and is lost.", plan.committed_epoch);
  }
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
                                       .arrival = std::make_shared<cluster::Arrival>()};
  while (true) {
    const cluster::Outcome read = SC_TRY(catalog.Apply({.read_prefixes = {cluster::kRootKey}}));
    const cluster::StoredRoot stored = SC_TRY(cluster::RootIn(read));
    // It stages no change, so it comes just after all that have.
    options.arrival->OnQueued({.version = stored.root.version(), .revision = read.revision + 1});
    if (SC_TRY(cluster::NoteArrival(catalog, options, cluster::Effect::kNone, stored.revision)))
      return {};
  }
}

Status CarryOut(Cluster& cluster, const RecoveryPlan& plan, std::span<const std::string> lost) {
  if (!plan.is_confirmed) std::ignore = NoteRecovery(cluster.catalog());
  const pb::Root root = SC_TRY(cluster::Recover(cluster, plan, lost));
  std::println("The facts of epoch {} are now epoch {}.", plan.base->root.epoch(), root.epoch());
  return {};
}

// Whether `again` has no command or epoch that the operator hasn't seen in `accepted`.
bool ShowsNothingNew(const RecoveryPlan& again, const RecoveryPlan& accepted) {
  const auto name = [](const cluster::Rival& one) { return cluster::NameOf(one.snapshot.state); };
  return again.committed_epoch <= accepted.committed_epoch &&
         again.is_confirmed == accepted.is_confirmed &&
         (accepted.has_histories || !again.has_histories) &&
         std::ranges::all_of(again.rivals, [&](const cluster::Rival& one) {
           return std::ranges::contains(accepted.rivals, name(one), name);
         });
}

// A controller may commit a new layout meanwhile. If every witness answers and the same facts would
// be kept and lost, the operator has already accepted that plan.
Status CarryOutBesideUpkeep(Cluster& cluster, const Config& config, const RecoveryPlan& accepted) {
  constexpr int kMostTries = 10;
  Status done = CarryOut(cluster, accepted, {});
  for (int tries = 1; !done && done.error().Is(code::kConflict) && tries < kMostTries; ++tries) {
    const auto plan = Plan(cluster, config, {.state = cluster::NameOf(accepted.base->state)});
    if (!plan || !plan->is_needed || !plan->silent.empty() || !ShowsNothingNew(*plan, accepted))
      break;
    done = CarryOut(cluster, *plan, {});
  }
  return done;
}

void PrintRivals(const RecoveryPlan& plan) {
  std::print("{}", DescribeRivals(plan.rivals));
  if (plan.rivals.size() > 1) return;
  std::println("A member has another history, whose state no node that answers has.");
}

std::unexpected<Error> AskForChoice() {
  return Fail(code::kInvalid, "there are rival states, so nothing was changed",
              "logs/changes.jsonl says which commands succeeded, where they ran. Name one state "
              "with 'shellcube recover --state ID'.");
}

Status Recover(Cluster& cluster, const Config& config, const RecoverOptions& options) {
  const RecoveryPlan plan = SC_TRY(Plan(cluster, config, options.choice));
  if (!plan.is_needed) {
    std::println("The witnesses confirm epoch {}, so there is nothing to recover.",
                 plan.base->root.epoch());
    return {};
  }
  if (plan.has_rivals()) PrintRivals(plan);
  if (!plan.base) return AskForChoice();
  PrintPlan(cluster, plan);
  if (options.accept_loss) return CarryOutBesideUpkeep(cluster, config, plan);
  return Fail(code::kInvalid, "nothing was changed",
              "Start the nodes that 'shellcube status' asks for, if you can. Otherwise run this "
              "again with --accept-loss.");
}

const Command kRecover(
    "recover", "Goes on without the nodes that the epoch waits for, and says what may be lost",
    [](CLI::App& app) -> ClusterAction {
      auto options = std::make_shared<RecoverOptions>();
      CLI::Option* state =
          app.add_option("--state", options->choice.state, "Goes on from this one of the rivals")
              ->type_name("ID");
      app.add_option("--keep", options->choice.node, "Goes on from the version that this node has")
          ->type_name("NODE")
          ->excludes(state);
      app.add_flag("--accept-loss", options->accept_loss,
                   "Does it. Nodes that don't answer must be stopped, not merely cut off");
      return [options](const Config& config) {
        return WithCluster(config,
                           [&](Cluster& cluster) { return Recover(cluster, config, *options); });
      };
    });

}  // namespace

Status AbandonWitnesses(Cluster& cluster, const Config& config, std::span<const std::string> lost) {
  const RecoveryPlan plan = SC_TRY(Plan(cluster, config, {}));
  for (const pb::Node& node : plan.answering) {
    if (!std::ranges::contains(lost, node.name())) continue;
    return Fail(code::kInvalid, std::format("{} is running", node.name()), "Drain it instead.");
  }
  if (!plan.base) {
    PrintRivals(plan);
    return AskForChoice();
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
    return std::ranges::contains(plan.base->state.nodes(), name, &pb::Node::name) ||
           std::ranges::contains(plan.strangers, name, &pb::Node::name);
  });
  return CarryOut(cluster, plan, known);
}

}  // namespace shellcube::cli
