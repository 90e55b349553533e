#include "node/memory_watch.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/cache.h"
#include "base/file.h"
#include "base/memory_account.h"
#include "base/paging.h"
#include "base/resource_limits.h"
#include "query/cells/store.h"

namespace shellcube::node {
namespace {

// Between two looks. It allows for heartbeats and the scrub, which never stop.
constexpr std::clock_t kIdleCpuTime = CLOCKS_PER_SEC / 20;

// The cache's savings count for half after these, so that a new run soon gets its share, and a
// quiet night forgets little.
constexpr std::chrono::duration<double> kBusyHalfLife = std::chrono::minutes(10);
constexpr std::chrono::duration<double> kIdleHalfLife = std::chrono::hours(4);

// A smaller cache gains little from huge pages, and the node would no longer shrink when idle.
constexpr std::size_t kLeastJoinedBytes = 128 << 20;
// Between two looks. It is more than the kernel brings back meanwhile.
constexpr std::size_t kLeastGrowthBytes = 4 << 20;
// Of each two seconds.
constexpr std::chrono::milliseconds kJoiningTime{100};

// Prices of a parcel of which the node isn't the first holder. See journal/first-holders.md.
// It would be unpacked, and displace the node's own. This still lets a slow node shed its load.
constexpr std::uint32_t kUncachedPrice = 2;
// It would be read from the disks, which is worse than nearly any queue.
constexpr std::uint32_t kOnDiskPrice = 128;

constinit std::atomic<std::uint32_t> stand_in_price = 1;

std::uint64_t HeldBytes() { return ReadFigure("/proc/self/status", "RssAnon:").value_or(0) << 10; }

// What programs have left for files, whether or not it holds any yet.
std::uint64_t CacheableBytes() {
  const MemoryLimit limit = OwnMemoryLimit();
  const std::uint64_t in_container = limit.bytes - std::min(limit.bytes, limit.HeldBytes());
  const auto available_kib = ReadFigure("/proc/meminfo", "MemAvailable:");
  return available_kib ? std::min(in_container, *available_kib << 10) : in_container;
}

}  // namespace

bool IsShortOfMemory() { return IsPaging(); }

std::uint32_t StandInPrice() { return stand_in_price; }

std::uint64_t CacheLimitFor(const MemoryBytes& bytes) {
  // Unless freed memory counted, evicting would make no room, and so lead to more evicting. It may
  // be gaps that the cache can't fill, so the machine must have as much again.
  const std::uint64_t reusable = std::min(bytes.freed, bytes.cacheable);
  // A byte of the cache spares the disk as one of the page cache does, and the processor too.
  return std::min(bytes.limit, bytes.cached + bytes.cacheable + reusable) / 2;
}

MemoryWatch::MemoryWatch(const Options& options) : options_(options) {}

void MemoryWatch::Review(std::uint64_t stored_bytes, bool is_cold) {
  const std::uint64_t cacheable = CacheableBytes() / options_.nodes_on_machine;
  SetPaging(is_cold || stored_bytes > cacheable + cache::HeldBytes(cache::Kind::kColumns));
  const std::uint64_t held = HeldBytes();
  cache::SetLimit(CacheLimitFor({.limit = options_.limit_bytes,
                                 .cached = cache::HeldBytes(),
                                 .cacheable = cacheable,
                                 .freed = held - std::min(held, memory::Held())}));
  stand_in_price =
      IsPaging() ? kOnDiskPrice : (stored_bytes > cache::Limit() / 4 * 5 ? kUncachedPrice : 1);

  const std::clock_t before = std::exchange(cpu_time_, std::clock());
  const bool is_idle = cpu_time_ - before < kIdleCpuTime;
  const auto now = std::chrono::steady_clock::now();
  cache::Age((now - std::exchange(reviewed_, now)) / (is_idle ? kIdleHalfLife : kBusyHalfLife));
  query::cells::Store::Review();
  // A busy process may need the memory again, but not as much as the files do.
  if (is_idle || held > options_.limit_bytes / 8 * 7 || IsPaging()) memory::Rest();
  const bool may_spare = !is_idle && held < options_.limit_bytes / 6 * 5;
  if (may_spare) memory::ForgetSomeWaste();
  const std::size_t cached_before = std::exchange(cached_bytes_, cache::HeldBytes());
  pages_.SetGrowing(may_spare && std::min(stored_bytes, cache::Limit() / 4) > kLeastJoinedBytes &&
                    cached_bytes_ > cached_before + kLeastGrowthBytes);
  if (may_spare && cached_bytes_ > kLeastJoinedBytes) pages_.Join(kJoiningTime);
}

}  // namespace shellcube::node
