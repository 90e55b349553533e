#include "controller/purge_report.h"

#include <algorithm>
#include <format>
#include <utility>

#include "cluster/erasure/marks.h"
#include "cluster/rights/shared.h"

namespace shellcube::controller {
namespace {

// Clean-up and most statements take less.
constexpr std::chrono::seconds kPatience{20};

// Nobody can tell what a disk holds while it is out of use.
PurgeWaits DisksOutOfUse(const pb::State& state, const Liveness& liveness) {
  PurgeWaits waits;
  if (state.erasure_version() == 0) return waits;
  for (const pb::Node& node : state.nodes()) {
    for (const pb::DiskStatus& disk : liveness[node.id()].status.disks()) {
      if (!disk.failure().empty())
        waits[std::format("{} on {}", disk.path(), node.name())] = "it is out of use";
    }
  }
  return waits;
}

}  // namespace

void PurgeReport::NoteRound(TableId table, const Status& outcome) {
  const std::scoped_lock lock(mutex_);
  failures_.erase(table);
  if (!outcome) failures_[table] = outcome.error().cause;
}

void PurgeReport::NoteOldestPin(const pb::Root& root) {
  const std::scoped_lock lock(mutex_);
  oldest_pin_ = root;
}

// Pins don't say whose they are. But a change that has been open throughout the wait is one cause
// of it, and may be the controller's own.
std::string PurgeReport::WhyPinned(const View& view) {
  if (std::exchange(awaited_version_, oldest_pin_.version()) != oldest_pin_.version()) {
    last_early_change_ = 0;
    for (const cluster::OpenChange& change : view.changes)
      last_early_change_ = std::max(last_early_change_, change.id());
  }
  for (const cluster::OpenChange& change : view.changes) {
    if (change.id() <= last_early_change_)
      return std::format("the {} has not ended", change.record.purpose());
  }
  return "a transaction or a command still reads it";
}

PurgeWaits PurgeReport::WaitsOfDuties(const View& view) {
  const pb::State& state = view.snapshot->state;
  PurgeWaits waits;
  for (const pb::Table& table : state.tables()) {
    if (const auto failure = failures_.find(TableId{table.id()});
        failure != failures_.end() && cluster::AwaitsPurge(table)) {
      waits[cluster::TableSubject(table.schema().name())] = failure->second;
    }
  }
  if (oldest_pin_.version() != 0 && oldest_pin_.version() < state.erasure_version()) {
    waits[std::format("epoch {}", oldest_pin_.epoch())] = WhyPinned(view);
  }
  return waits;
}

// The catalog records how far all had once come, and who has since been seen to lag. That holds for
// those that are silent now.
void PurgeReport::Write(const View& view, const Liveness& liveness, pb::Health& health) {
  const pb::State& state = view.snapshot->state;
  PurgeWaits waits = gateways_.Waits(view);
  PurgeWaits known = DisksOutOfUse(state, liveness);  // These are problems of their own.
  for (const pb::Node& node : state.nodes()) {
    if (!liveness[node.id()].alive && view.laggards.contains(node.name()))
      known[node.name()] = "it was not yet cleaned when it last answered";
  }
  for (const pb::SavedSchema& schema : state.saved()) {
    for (const std::string& column : schema.doubts())
      known[column] = "nothing says whether it holds ids";
  }
  for (const pb::Shared& shared : state.access().shared()) {
    if (!cluster::MayKeepWithdrawn(shared, state)) continue;
    if (shared.set_aside().empty()) {
      waits[cluster::SharedSubject(shared)] = "the disks had no room to write it again";
    } else {
      known[cluster::SharedSubject(shared)] = "nothing says whose rows it has";
    }
  }

  const std::scoped_lock lock(mutex_);
  if (view.term) waits.merge(WaitsOfDuties(view));
  auto before = std::exchange(held_since_, {});
  for (const auto& [subject, reason] : waits) {
    if (reason.empty() || reason == GatewayPurges::kSilent) continue;
    const Clock::time_point since = before.try_emplace(subject, Clock::now()).first->second;
    held_since_[subject] = since;
    if (Clock::now() < since + kPatience) continue;
    pb::Failure& obstacle = *health.add_purge_obstacles();
    obstacle.set_cause(std::format("the purge of {} is held up, since {}", subject, reason));
    obstacle.set_remedy("See \"A purge doesn't end\" in docs/guide/recovery.md.");
  }

  waits.merge(known);
  for (const auto& [subject, reason] : waits)
    health.add_purge_waits(reason.empty() ? subject : std::format("{} ({})", subject, reason));
  const auto has_purged = [&](const pb::Node& node) {
    return liveness[node.id()].HasPurged(state.erasure_version());
  };
  health.set_purged(view.snapshot->root.version() > 0 &&
                    view.purged_version >= state.erasure_version() && waits.empty() &&
                    std::ranges::all_of(state.nodes(), has_purged) &&
                    std::ranges::none_of(state.tables(), cluster::AwaitsPurge));
}

}  // namespace shellcube::controller
