#include "node/query/query_metrics.h"

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <string>

#include "cluster/runtime/metrics.h"

namespace shellcube::node {
namespace {

struct SliceCounters {
  prometheus::Counter* scanned = nullptr;
  prometheus::Counter* selected = nullptr;
};

SliceCounters CountersOf(const pb::ShardKey& slice) {
  static std::mutex mutex;
  static absl::flat_hash_map<std::pair<std::uint32_t, std::uint32_t>, SliceCounters> known;
  const std::scoped_lock lock(mutex);
  SliceCounters& counters = known[{slice.table(), slice.id()}];
  if (counters.scanned != nullptr) return counters;
  const prometheus::Labels labels = {{"table", std::to_string(slice.table())},
                                     {"slice", std::to_string(slice.id())}};
  counters.scanned = &metrics::Counter("slice_rows_scanned_total", "Facts scanned", labels);
  counters.selected =
      &metrics::Counter("slice_rows_selected_total", "Facts that passed the filter", labels);
  return counters;
}

}  // namespace

void CountSliceScan(const pb::ShardKey& slice, const query::ScanStats& stats,
                    std::chrono::duration<double> took) {
  static auto& scans = metrics::Counter("node_slice_scans_total", "Slices scanned");
  static auto& seconds = metrics::Counter("node_scan_seconds_total", "Time spent scanning slices");
  static auto& hits =
      metrics::Counter("participant_set_hits_total", "Slices answered with participant sets");
  if (stats.cells_read != 0) hits.Increment();
  scans.Increment();
  seconds.Increment(took.count());
  const SliceCounters counters = CountersOf(slice);
  counters.scanned->Increment(static_cast<double>(stats.rows_scanned));
  counters.selected->Increment(static_cast<double>(stats.rows_selected));
}

}  // namespace shellcube::node
