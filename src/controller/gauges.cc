#include "controller/gauges.h"

#include <algorithm>
#include <string>

#include "cluster/catalog/outcomes.h"
#include "cluster/runtime/metrics.h"
#include "cluster/snapshot.h"

namespace shellcube::controller {
namespace {

void Gauge(const std::string& name, const std::string& help, auto value,
           const prometheus::Labels& labels = {}) {
  metrics::Gauge(name, help, labels).Set(static_cast<double>(value));
}

}  // namespace

void ExportHealth(const pb::Health& health, const pb::State& state) {
  Gauge("controller_leads", "1 if this controller is the elected one", health.leader());
  Gauge("catalog_up", "1 if the catalog answers", health.catalog_up());
  Gauge("epoch", "The latest epoch", health.epoch());
  Gauge("under_replicated", "Shards that under three live nodes have whole",
        health.under_replicated());
  Gauge("misplaced_bytes", "Bytes still to be copied to their homes", health.misplaced_bytes());
  Gauge("witnesses_down", "Witnesses that are down or catching up",
        health.witnesses() - health.witnesses_up());
  Gauge("nodes_down", "Nodes that don't answer",
        std::ranges::count(health.nodes(), pb::NodeHealth::DOWN, &pb::NodeHealth::state));
  Gauge("purge_pending", "1 while a disk may hold withdrawn facts", !health.purged());
  Gauge("backups_untold", "Places whose backups a withdrawal has yet to reach",
        health.untold_backups_size());
  Gauge("standby_backup_timestamp_seconds", "When the backup that a standby shows began, or 0",
        health.standby().taken_unix_s());
  const auto is_slow = [](const pb::NodeHealth& node) {
    return node.has_slow_cpu() || node.has_slow_link() || !node.slow_disks().empty();
  };
  Gauge("nodes_slow", "Nodes that are far slower than the rest",
        std::ranges::count_if(health.nodes(), is_slow));
  metrics::ForgetGauge("slow_part");
  for (const pb::NodeHealth& node : health.nodes()) {
    const auto name = [&](const std::string& part) {
      Gauge("slow_part", "1 for each slow CPU, link or disk", 1,
            {{"node", node.node().name()}, {"part", part}});
    };
    if (node.has_slow_cpu()) name("cpu");
    if (node.has_slow_link()) name("link");
    for (const std::string& disk : node.slow_disks()) name("disk " + disk);
  }
  metrics::ForgetGauge("last_batch_timestamp_seconds");  // A table may have been dropped.
  for (const pb::Table& table : cluster::LiveTables(state)) {
    if (table.batch_log().empty()) continue;
    Gauge("last_batch_timestamp_seconds", "When the table's last batch committed",
          table.batch_log().rbegin()->committed_unix_s(), {{"table", table.schema().name()}});
  }
}

Status ExportOutcomes(cluster::Catalog& catalog, const pb::State& state) {
  auto outcomes = SC_TRY(cluster::ReadOutcomes(catalog));
  const pb::OutcomeRecord backup = outcomes[std::string(cluster::kBackupOutcome)];
  Gauge("last_backup_timestamp_seconds", "When a backup last succeeded, or 0",
        backup.succeeded_unix_s());
  Gauge("last_backup_failed", "1 if one has failed since", backup.has_failed());
  for (const char* name : {"last_load_seconds", "last_load_failed", "load_failures"}) {
    metrics::ForgetGauge(name);
  }
  for (const pb::Table& table : cluster::LiveTables(state)) {
    const pb::OutcomeRecord& load = outcomes[cluster::LoadOutcome(table.schema().name())];
    const prometheus::Labels labels = {{"table", table.schema().name()}};
    Gauge("last_load_seconds", "How long the last load that succeeded took",
          static_cast<double>(load.took_ms()) / 1000, labels);
    Gauge("last_load_failed", "1 if one has failed since", load.has_failed(), labels);
    Gauge("load_failures", "Loads that have failed, since the catalog was new", load.failures(),
          labels);
  }
  return {};
}

}  // namespace shellcube::controller
