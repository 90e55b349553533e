#include "node/memory_watch.h"

#include <algorithm>
#include <utility>

#include "base/checked_copy.h"
#include "base/file.h"
#include "base/free_memory.h"
#include "base/paging.h"
#include "base/resource_limits.h"
#include "fragment/ranked_bits.h"
#include "fragment/row_lists.h"
#include "query/cells/store.h"

namespace shellcube::node {
namespace {

// Between two looks. It allows for heartbeats and the scrub, which never stop.
constexpr std::clock_t kIdleCpuTime = CLOCKS_PER_SEC / 20;

std::uint64_t HeldBytes() { return ReadFigure("/proc/self/status", "RssAnon:").value_or(0) << 10; }

// What programs have left for files, whether or not it holds any yet.
std::uint64_t CacheableBytes() {
  const MemoryLimit limit = OwnMemoryLimit();
  const std::uint64_t in_container = limit.bytes - std::min(limit.bytes, limit.HeldBytes());
  const auto available_kib = ReadFigure("/proc/meminfo", "MemAvailable:");
  return available_kib ? std::min(in_container, *available_kib << 10) : in_container;
}

// Row lists, participant sets and kept copies only save time, so each gets just a third of what the
// files and the node leave.
void LimitDerived(std::int64_t spare_bytes, std::uint64_t limit_bytes) {
  const std::size_t held = fragment::KeptLists::total_bytes() + query::cells::Store::total_bytes() +
                           CheckedCopy::total_bytes();
  const std::uint64_t share =
      std::max<std::int64_t>(spare_bytes + static_cast<std::int64_t>(held), 0) / 3;
  fragment::KeptLists::SetLimit(std::min(limit_bytes / 8, share));
  query::cells::Store::Review(std::min(limit_bytes / 6, share));
  CheckedCopy::Review(std::min(limit_bytes / 4, share));
}

}  // namespace

bool IsShortOfMemory() { return IsPaging(); }

MemoryWatch::MemoryWatch(const Options& options) : options_(options) {
  fragment::RankedCopy::SetLimit(options.limit_bytes / 8);
  LimitDerived(0, 0);
}

void MemoryWatch::Review(std::uint64_t stored_bytes) {
  const auto left_by_files =
      static_cast<std::int64_t>((CacheableBytes() / options_.nodes_on_machine) - stored_bytes);
  const auto left_by_node = static_cast<std::int64_t>((options_.limit_bytes / 4 * 3) - HeldBytes());
  SetPaging(left_by_files < 0);
  LimitDerived(std::min(left_by_files, left_by_node), options_.limit_bytes);
  // A busy process may need the memory again, but not as much as the files do.
  const std::clock_t before = std::exchange(cpu_time_, std::clock());
  const bool is_idle = cpu_time_ - before < kIdleCpuTime;
  if (is_idle || left_by_node < 0 || IsPaging()) ReturnFreedMemory();
}

}  // namespace shellcube::node
