#include "node/storage/storage_metrics.h"

#include "base/cache.h"
#include "base/pace.h"
#include "cluster/runtime/metrics.h"

namespace shellcube::node {
namespace {

void Set(prometheus::Gauge& gauge, std::uint64_t value) { gauge.Set(static_cast<double>(value)); }

void Set(prometheus::Counter& counter, auto total) {
  counter.Increment(static_cast<double>(total) - counter.Value());
}

}  // namespace

void SetStorageMetrics(const pb::NodeStatus& status) {
  using metrics::Counter;
  using metrics::Gauge;
  for (const pb::DiskStatus& disk : status.disks()) {
    const prometheus::Labels labels = {{"disk", disk.path()}};
    Set(Gauge("disk_up", "1 while the disk is in use", labels), disk.failure().empty() ? 1 : 0);
    Set(Gauge("disk_bytes", "Bytes of stored files", labels), disk.bytes());
    Set(Gauge("disk_free_bytes", "Bytes still available", labels), disk.free_bytes());
    Set(Gauge("disk_files", "Stored files", labels), disk.files());
    Set(Counter("disk_read_bytes_total", "Bytes read by queries", labels), disk.bytes_read());
    Set(Counter("disk_writes_total", "Files written and synced", labels), disk.writes());
    Set(Counter("disk_write_seconds_total", "The time that those took", labels),
        static_cast<double>(disk.writing_us()) / 1e6);
  }
  Set(Counter("rows_scanned_total", "Facts scanned by queries"), status.rows_scanned());
  Set(Counter("damaged_files_total", "Files set aside as damaged"), status.damaged_files());
  Set(Counter("scrubbed_bytes_total", "Bytes verified in the background"), status.scrubbed_bytes());
  Set(Gauge("cache_bytes", "Memory of all that the cache holds"), cache::HeldBytes());
  Set(Gauge("participant_set_bytes", "Memory of the participant sets that are kept"),
      cache::HeldBytes(cache::Kind::kParticipantSets));
  Set(Gauge("staged_bytes", "Bytes waiting to be built into files"), status.staged_bytes());
  Gauge("background_share", "The part of the cores that background work may have")
      .Set(BackgroundShare());
}

}  // namespace shellcube::node
