#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <tuple>
#include <utility>
#include <vector>

#include "cluster/commit/change.h"
#include "cluster/commit/records.h"
#include "cluster/witness/bystanders.h"
#include "cluster/witness/witness_client.h"
#include "controller/duty.h"
#include "controller/reshape.h"

namespace shellcube::controller {
namespace {

using namespace std::chrono_literals;
using cluster::Effect;

// Shorter than a writer's, since the duty comes round again.
constexpr auto kWitnessPatience = 2s;

}  // namespace

Duty Steward(cluster::Cluster& cluster, Office& office, Survey& survey) {
  return [&, announced = std::uint64_t{0}](const View& view,
                                           const std::stop_token&) mutable -> Result<bool> {
    const cluster::StoredRoot stored = SC_TRY(cluster::ReadRoot(cluster.catalog()));
    if (stored.root.version() == 0) return cluster.Bootstrap({}).transform([] { return true; });
    if (!SC_TRY(cluster::Reconcile(cluster, stored, kWitnessPatience))) return true;
    if (stored.MayHaveLostChild()) {  // Clean-up knows nothing of its files, so it waits for this.
      SC_TRY(cluster::RuleOutLostChild(cluster, stored, kWitnessPatience));
      return true;
    }

    const cluster::SnapshotPtr latest = SC_TRY(cluster.Open(stored.root));
    // Well before clean-up can leave earlier versions without their files.
    if (std::exchange(announced, latest->root.version()) != latest->root.version()) {
      std::ignore = cluster::Announce(cluster.network(), *latest, /*patience=*/{});
    }
    const Liveness liveness = survey.liveness();
    const bool must_store = StateNeedsStoring(latest->root, latest->state, liveness);
    const auto reshape = [&](pb::State& state) {
      const bool store = must_store && state.version() == latest->root.version();
      return Reshape(state, liveness) || store ? Effect::kNewLayout : Effect::kNone;
    };
    if (pb::State trial = latest->state; reshape(trial) == Effect::kNone) return false;

    const cluster::SnapshotPtr done = SC_TRY(
        cluster::CommitChange(cluster, Office::OptionsFor(view, "change of layout"), reshape));
    spdlog::info("version {} has {} nodes in its ring, and the witnesses {}", done->root.version(),
                 done->state.ring_size(), absl::StrJoin(cluster::WitnessesOf(done->root), ", "));
    office.Observe(done);
    return !done->state.outgoing_witnesses().empty();
  };
}

}  // namespace shellcube::controller
