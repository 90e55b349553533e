#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/test_point.h"
#include "cluster/commit/pulse.h"
#include "cluster/placement/gateways.h"
#include "cluster/placement/pinned_files.h"
#include "cluster/runtime/metrics.h"
#include "cluster/snapshots.h"
#include "cluster/transfer/ask_all.h"
#include "cluster/waiting.h"
#include "controller/clean_plan.h"
#include "controller/duty.h"
#include "controller/retired.h"
#include "proto/node.pb.h"

namespace shellcube::controller {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using cluster::kPinGrace;

constexpr auto kPinPollInterval = 500ms;
constexpr auto kWitnessPatience = 2s;
constexpr auto kCleanTimeout = 15s;
// A write of an abandoned change may arrive after the order that would have deleted it.
constexpr auto kRepeatInterval = 10min;

class Cleaning {
 public:
  Cleaning(cluster::Cluster& cluster, const cluster::Config& config, Survey& survey,
           PinnedVersions& pins, GatewayPurges& gateways, PurgeReport& report)
      : cluster_(cluster),
        config_(config),
        gateways_(gateways),
        survey_(survey),
        pins_(pins),
        report_(report) {}

  Result<bool> operator()(const View& view, const std::stop_token& stop) {
    HoldPoint("clean_up.before_round");
    // Before the catalog is read. If that goes back afterwards, ids below the horizon are given
    // again, and only this tells their files from those of changes that have ended.
    const Liveness before = survey_.liveness();
    const cluster::Outcome read = SC_TRY(cluster_.catalog().Apply(
        {.read_prefixes = {cluster::kRootKey, cluster::kChangesPrefix, cluster::kPinsPrefix}}));
    const cluster::StoredRoot stored = SC_TRY(cluster::RootIn(read));
    if (stored.root.version() == 0) return false;
    // A lost version could yet be published, and would need its files. The steward ends that.
    if (stored.MayHaveLostChild()) return false;
    const auto changes = SC_TRY(cluster::ChangesIn(read.reads[1]));
    cluster::EndPulseless(cluster_.catalog(), changes);
    const std::uint64_t horizon = Horizon(stored.root, changes, read.revision);
    // Until it is published, new statements still read its parent.
    if (!SC_TRY(cluster::Reconcile(cluster_, stored, kWitnessPatience))) return true;
    const cluster::SnapshotPtr latest = SC_TRY(cluster_.Open(stored.root));
    const bool are_pins_known =
        SC_TRY(AwaitPins(*latest, GraceFor(stored, view.term->revision), stop));
    if (stop.stop_requested()) return false;

    Liveness liveness = survey_.liveness();
    Holdings kept;
    AddHoldings(latest->root, latest->state, kept);
    // Only older versions matter. A later version's files are the latest's, or above the horizon.
    const auto pinned = SC_TRY(pins_.Read(*latest, read.reads[2]));
    const cluster::Outcome after = SC_TRY(
        cluster_.catalog().Apply({.guards = {*view.term}, .read_prefixes = {cluster::kRootKey}}));
    if (!after.applied) return false;
    if (!cluster::HasKeptPins(stored, SC_TRY(cluster::RootIn(after)))) return true;
    for (const cluster::Snapshot& version : pinned) AddHoldings(version.root, version.state, kept);
    pb::State retired = RetiredFiles(latest->state, pinned);
    if (!pinned.empty()) AddEveryCopy(retired, liveness);
    survey_.SetRetired(retired);
    report_.NoteOldestPin(pinned.empty() ? pb::Root() : pinned.front().root);
    AddHoldings({}, retired, kept);

    const std::uint64_t erasure = latest->state.erasure_version();
    if (erasure != erasure_) {
      erasure_ = erasure;
      erasure_horizon_ = stored.root.id_base() + stored.revision;
    }
    const std::uint64_t oldest = (pinned.empty() ? stored.root : pinned.front().root).version();
    // The last erasure whose facts no reader or open change can still need, or write again.
    const std::uint64_t purgeable = oldest >= erasure && horizon > erasure_horizon_
                                        ? erasure
                                        : std::min(erasure, view.purged_version);
    const bool complete =
        are_pins_known && Clean(stored, latest->state, kept, horizon, purgeable, before, liveness);
    // A gateway may have come back with an old disk, so they are asked after the purge too.
    const bool have_gateways =
        are_pins_known && purgeable > 0 && gateways_.Ask(latest->state, purgeable);
    if (purgeable > view.purged_version && complete && have_gateways) {
      SC_TRY(cluster_.catalog().Put(cluster::kPurgedKey, std::to_string(erasure)));
      spdlog::info("the facts that version {} removed are purged", erasure);
    }
    if (!pinned.empty()) {
      survey_.Audit(*latest);
      Refill(cluster_.network(), retired, survey_, stop);
    }
    metrics::Counter("clean_up_rounds_total",
                     "Whole rounds of clean-up that this controller has led")
        .Increment();
    return true;
  }

 private:
  struct Obeyed {
    Digest order;
    std::uint64_t incarnation = 0;
    Clock::time_point repeat_at;
  };

  // A catalog that was replaced, or had an election, may have lost pins. Nobody lists the commands
  // that have any, so they all get the time to record theirs again. So they do if this controller
  // has lost its office, since a catalog that revokes every lease does that too.
  Millis GraceFor(const cluster::StoredRoot& stored, std::uint64_t office) {
    // The first version after the founding has the last base of ids that no such event gave.
    const bool has_kept = last_read_
                              ? office == last_office_ && cluster::HasKeptPins(*last_read_, stored)
                              : stored.root.id_base() <= cluster::IdBaseAt(2);
    if (!has_kept) pins_due_ = Clock::now() + cluster::kPinLifetime;
    last_read_ = stored;
    last_office_ = office;
    return std::max<Millis>(kPinGrace, std::chrono::ceil<Millis>(pins_due_ - Clock::now()));
  }

  // Whether the gateways have recorded every earlier version that they use than this published one.
  Result<bool> AwaitPins(const cluster::Snapshot& latest, Millis grace,
                         const std::stop_token& stop) {
    const std::uint64_t version = latest.root.version();
    const std::vector<cluster::Member> gateways = cluster::GatewaysOf(config_, latest.state);
    if (std::exchange(awaited_version_, version) != version) awaited_since_ = Clock::now();
    for (Millis pause = grace; cluster::Sleep(stop, pause); pause = kPinPollInterval) {
      const bool has_waited = Clock::now() > awaited_since_ + cluster::kPinLifetime;
      const cluster::Recorded recorded =
          cluster::RecordedUpTo(version, SC_TRY(cluster::ReadPins(cluster_.catalog())), gateways);
      if (recorded != cluster::Recorded::kNotByAll || has_waited) {
        return recorded != cluster::Recorded::kNotYet;
      }
    }
    return false;
  }

  // A node that doesn't say which it has counts as silent, and so is not cleaned.
  void AddEveryCopy(pb::State& retired, Liveness& liveness) {
    std::vector<pb::Node> alive;
    std::ranges::copy_if(retired.nodes(), std::back_inserter(alive),
                         [&](const pb::Node& node) { return liveness[node.id()].alive; });
    const auto found = cluster::Whereabouts::Ask(cluster_.network(), alive);
    for (pb::Shard& shard : cluster::MutableShardsOf(retired)) {
      for (pb::File& file : *shard.mutable_files()) found.AddCopies(file);
    }
    for (const pb::Node& node : alive) {
      if (!found.heard.contains(node.id())) liveness.OnHeartbeat(node.id(), std::nullopt);
    }
  }

  // Returns whether every node has purged. Under steady loads a node may spare some late file at
  // every order, so its disks' word counts too.
  bool Clean(const cluster::StoredRoot& stored, const pb::State& state, const Holdings& kept,
             std::uint64_t horizon, std::uint64_t purgeable, const Liveness& before,
             const Liveness& liveness) {
    const auto bereaved = Bereaved(state, liveness);
    bool complete = true;
    std::vector<pb::Node> nodes;
    std::vector<Obeyed> receipts;
    for (const pb::Node& node : state.nodes()) {
      const Obeyed receipt{DigestOf(CleanOrder(kept, node.id(), horizon).SerializeAsString()),
                           liveness[node.id()].status.incarnation(),
                           Clock::now() + kRepeatInterval};
      const Obeyed& last = obeyed_[node.id()];
      if (last.order == receipt.order && last.incarnation == receipt.incarnation &&
          Clock::now() < last.repeat_at && liveness[node.id()].HasPurged(purgeable)) {
        continue;
      }
      // Until a node has caught up, its files may be all that is left of a later or another
      // history.
      if (liveness[node.id()].alive && liveness[node.id()].status.state() == pb::NodeStatus::UP &&
          !bereaved.contains(node.id())) {
        nodes.push_back(node);
        receipts.push_back(receipt);
      } else {
        complete = false;
      }
    }
    const auto replies = cluster::AskAll<pb::CleanResponse>(
        cluster_.network(), nodes, kCleanTimeout, [&](const pb::Node& node) {
          pb::CleanRequest order = CleanOrder(kept, node.id(), horizon);
          order.set_erasure_version(state.erasure_version());
          order.set_version(stored.root.version());
          order.set_root_incarnation(stored.root.incarnation());
          order.set_purged_version(purgeable);
          order.mutable_as_of()->set_incarnation(before[node.id()].status.incarnation());
          order.mutable_as_of()->set_writes(before[node.id()].status.writes());
          return order;
        });
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      if (replies[i] && replies[i]->complete()) {
        obeyed_[nodes[i].id()] = receipts[i];
      } else if (!replies[i] || !liveness[nodes[i].id()].HasPurged(purgeable)) {
        complete = false;
      }
    }
    if (std::ranges::any_of(replies,
                            [](const auto& one) { return one && one->needs_later_version(); })) {
      std::ignore = cluster::RuleOutLostChild(cluster_, stored, kWitnessPatience);
    }
    return complete;
  }

  cluster::Cluster& cluster_;
  cluster::Config config_;
  GatewayPurges& gateways_;
  Survey& survey_;
  PinnedVersions& pins_;
  PurgeReport& report_;
  std::map<std::uint32_t, Obeyed> obeyed_;
  std::optional<cluster::StoredRoot> last_read_;
  std::uint64_t last_office_ = 0;
  Clock::time_point pins_due_;
  std::uint64_t awaited_version_ = 0;
  Clock::time_point awaited_since_;
  std::uint64_t erasure_ = 0;
  // Every change that could have read the erased facts is below it.
  std::uint64_t erasure_horizon_ = 0;
};

}  // namespace

Duty Cleaner(cluster::Cluster& cluster, const cluster::Config& config, Survey& survey,
             PinnedVersions& pins, GatewayPurges& gateways, PurgeReport& report) {
  return Cleaning(cluster, config, survey, pins, gateways, report);
}

}  // namespace shellcube::controller
