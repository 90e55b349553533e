#include "controller/health.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/file_digest.h"
#include "cluster/commit/standby.h"
#include "cluster/erasure/marks.h"
#include "cluster/erasure/releases.h"
#include "cluster/placement/holders.h"
#include "cluster/rights/shared.h"
#include "cluster/saved/doubts.h"
#include "cluster/transfer/deltas.h"
#include "cluster/transfer/relayout.h"
#include "controller/copy_plan.h"
#include "controller/merge_plan.h"
#include "cube/kinds.h"

namespace shellcube::controller {
namespace {

// Keeps the report small when most of a large cluster is down.
constexpr int kMostListed = 100;

void ReportNodes(const cluster::Snapshot& snapshot, const Liveness& liveness, pb::Health& health) {
  Holdings holdings;
  AddHoldings(snapshot.root, snapshot.state, holdings);
  for (const pb::Node& node : snapshot.state.nodes()) {
    const Sighting& seen = liveness[node.id()];
    pb::NodeHealth& report = *health.add_nodes();
    *report.mutable_node() = node;
    *report.mutable_status() = seen.status;
    report.set_silent_ms(seen.silent.count());
    // Loads learn of a verdict from the node, so it is shown only once the node has it.
    if (seen.alive && seen.status.is_slow()) {
      report.set_has_slow_cpu(seen.slowness.of_cpu());
      report.set_has_slow_link(seen.slowness.of_link());
      for (const std::string& disk : seen.slowness.disks()) report.add_slow_disks(disk);
    }
    report.set_witness(std::ranges::contains(snapshot.state.witnesses(), node.id()));
    report.set_in_ring(std::ranges::contains(snapshot.state.ring(), node.id()));
    for (const auto& [file, bytes] : holdings[node.id()]) {
      report.set_files(report.files() + 1);
      report.set_bytes(report.bytes() + bytes);
      report.set_missing_files(report.missing_files() + seen.missing.count(file));
    }
    const bool knows_epoch = seen.alive && seen.status.state() == pb::NodeStatus::UP;
    // A node that returns after being given up has yet to get its shards back.
    const bool settled = report.missing_files() == 0 && (report.in_ring() || node.draining());
    report.set_state(!seen.alive              ? pb::NodeHealth::DOWN
                     : knows_epoch && settled ? pb::NodeHealth::UP
                                              : pb::NodeHealth::CATCHING_UP);
    if (report.witness() && knows_epoch) health.set_witnesses_up(health.witnesses_up() + 1);
  }
}

void ReportCopies(const pb::ShardKey& key, int fewest, pb::Health& health) {
  if (fewest < cluster::kCopies) health.set_under_replicated(health.under_replicated() + 1);
  if (fewest == 0 && health.unavailable_size() < kMostListed) *health.add_unavailable() = key;
}

// A node answers for a shard only if it has every file.
int WholeCopies(const pb::Shard& shard, const Liveness& liveness) {
  return static_cast<int>(
      std::ranges::count_if(cluster::CompleteHolders(shard), [&](std::uint32_t node) {
        return std::ranges::all_of(shard.files(), [&](const pb::File& file) {
          return liveness[node].MayServe(DigestOf(file));
        });
      }));
}

void ReportSoleRacks(const cluster::Snapshot& snapshot, const Liveness& liveness,
                     pb::Health& health) {
  absl::flat_hash_map<std::uint32_t, std::string_view> racks;
  for (const pb::Node& node : snapshot.state.nodes()) racks[node.id()] = node.rack();
  std::set<std::string_view> sole;
  const auto judge = [&](const auto& holders) {
    std::set<std::string_view> live;
    for (const std::uint32_t node : holders) {
      if (liveness[node].alive) live.insert(racks[node]);
    }
    if (live.size() == 1 && !live.begin()->empty()) sole.merge(live);
  };
  judge(snapshot.root.state().holders());
  for (const pb::Shard& shard : cluster::ShardsOf(snapshot.state)) {
    if (!shard.files().empty()) judge(cluster::CompleteHolders(shard));
  }
  for (const std::string_view rack : sole) health.add_sole_racks(rack);
}

void ReportShard(const pb::State& state, const pb::Shard& shard, const Liveness& liveness,
                 pb::Health& health) {
  const std::uint64_t misplaced_before = health.misplaced_bytes();
  for (const pb::File& file : shard.files()) {
    for (const std::uint32_t home : shard.homes()) {
      if (!std::ranges::contains(file.holders(), home) &&
          std::ranges::contains(state.ring(), home)) {
        health.set_misplaced_bytes(health.misplaced_bytes() + file.bytes());
      }
    }
  }
  if (!shard.files().empty()) ReportCopies(shard.key(), WholeCopies(shard, liveness), health);
  if (IsHome(shard)) return;
  // A stand-in for an awaited home is where it should be.
  if (health.misplaced_bytes() > misplaced_before || !cluster::AwaitsHome(state, shard)) {
    health.set_misplaced_shards(health.misplaced_shards() + 1);
  }
}

pb::TableReport ReportTable(const pb::Table& table) {
  pb::TableReport report;
  report.set_name(table.schema().name());
  if (const auto facts = cluster::FactsOf(table)) report.set_facts(*facts);
  report.set_awaits_layout(cluster::Outgrows(table, cluster::RowsOf(table)));
  for (const pb::Shard& shard : table.shards()) {
    if (shard.key().kind() == pb::SHARD_KIND_CUBE)
      report.set_cube_bytes(report.cube_bytes() + cluster::BytesOf(shard));
    if (shard.key().kind() != pb::SHARD_KIND_SLICE) continue;
    report.set_slices(report.slices() + 1);
    report.set_runs(report.runs() + shard.files_size());
    report.set_most_runs(std::max<std::uint32_t>(report.most_runs(), shard.files_size()));
    report.set_run_bytes(report.run_bytes() + cluster::BytesOf(shard));
  }
  return report;
}

}  // namespace

pb::Health HealthOf(const cluster::Snapshot& snapshot, const Liveness& liveness) {
  pb::Health health;
  health.set_version(snapshot.root.version());
  health.set_epoch(snapshot.root.epoch());
  health.set_lineage(snapshot.state.lineage());
  health.set_witnesses(snapshot.state.witnesses_size());
  for (const pb::Node& gateway : snapshot.state.gateways()) health.add_gateways(gateway.name());
  ReportNodes(snapshot, liveness, health);
  ReportSoleRacks(snapshot, liveness, health);
  for (const auto& report : cluster::ReportReleases(snapshot.state))
    *health.add_releases() = report;
  for (const pb::BackupPlace& place : snapshot.state.backup_places()) {
    if (place.told_version() < snapshot.state.withdrawal_version())
      health.add_untold_backups(place.location());
  }
  const bool is_standby = cluster::IsStandby(snapshot.state);
  if (is_standby) *health.mutable_standby() = cluster::LastRestore(snapshot.state).standby();
  for (const pb::Table& table : cluster::LiveTables(snapshot.state)) {
    pb::TableReport& report = *health.add_tables() = ReportTable(table);
    if (is_standby) report.clear_awaits_layout();
  }
  std::vector<Error> unreached = cluster::SetAsideShares(snapshot.state.access());
  for (const pb::SavedSchema& schema : snapshot.state.saved()) {
    for (const std::string& column : schema.doubts())
      unreached.push_back(cluster::DoubtError({&column, 1}));
  }
  for (const Error& aside : unreached) {
    pb::Failure& reported = *health.add_set_aside_shares();
    reported.set_cause(aside.cause);
    reported.set_remedy(aside.remedy);
  }
  if (snapshot.root.has_state())
    ReportCopies({}, LiveCopies(snapshot.root.state(), liveness), health);
  for (const pb::Shard& shard : snapshot.state.shared_rows())
    ReportShard(snapshot.state, shard, liveness, health);
  for (const pb::Table& table : snapshot.state.tables()) {
    const std::uint32_t wanted_slices = WantedSlices(snapshot.state, table);
    for (const cube::Kind kind : cube::kKinds) {
      if (!cube::LagOf(table.layout(), kind) || cluster::RowsOf(table) == 0) continue;
      health.set_cuboids_behind(health.cuboids_behind() +
                                std::ranges::count(table.layout().learned(), kind, cube::KindOf));
    }
    for (const pb::Shard& shard : table.shards()) {
      ReportShard(snapshot.state, shard, liveness, health);
      if (is_standby) continue;
      if (!FilesToMerge(table.schema(), shard, liveness).empty()) {
        health.set_shards_to_compact(health.shards_to_compact() + 1);
      }
      if (NeedsSplit(shard, wanted_slices))
        health.set_slices_to_split(health.slices_to_split() + 1);
    }
  }
  return health;
}

void CountRetired(const pb::State& retired, const Liveness& liveness, pb::Health& health) {
  absl::flat_hash_set<cluster::ShardId> shards;
  for (const Copy& copy : PlanRefills(retired, liveness)) shards.insert(cluster::IdOf(copy.shard));
  health.set_under_replicated(health.under_replicated() + shards.size());
}

}  // namespace shellcube::controller
