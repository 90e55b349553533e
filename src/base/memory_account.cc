#include "base/memory_account.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <mutex>
#include <utility>

#include "base/free_memory.h"
#include "base/memory_shares.h"
#include "base/work.h"

namespace shellcube::memory {
namespace {

// What is resident is read each time this part of the limit has been allocated, so it can't pass
// the limit unseen from below kResidentShare.
constexpr std::uint64_t kLooksPerLimit = 32;
constexpr double kResidentShare = 0.95;
// Giving memory back takes up to tenths of a second, so large works see to it before others must.
constexpr double kResidentShareOfLarge = 0.8;

// What a member has resident before it allocates anything. Nothing can give it back, so counting it
// would only leave the smallest members no room for any query.
constexpr std::uint64_t kProgramBytes = 16 << 20;

// No process has this much, and fractions of it don't overflow.
constinit std::atomic<std::uint64_t> limit_bytes = std::uint64_t{1} << 56;
alignas(64) constinit std::atomic<std::int64_t> allocated_bytes = 0;
constinit std::array<std::atomic<std::uint64_t>, 2> bytes_since_look{};  // Of others, and of large.
alignas(64) constinit std::atomic<std::uint64_t> other_resident_bytes = 0;
// The allocator lets one thread at a time give memory back, and would let the others run on.
constinit std::mutex giving_back;

// Apart from mapped files and kProgramBytes. It allocates nothing.
std::uint64_t ResidentBytes() {
  static const int kFile = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> text{};
  const char* end = text.data() + std::max<ssize_t>(pread(kFile, text.data(), text.size(), 0), 0);
  std::array<std::uint64_t, 3> pages{};  // Mapped, resident, and resident from files.
  const char* next = text.data();
  for (std::uint64_t& figure : pages) {
    if (next < end) next = std::from_chars(next, end, figure).ptr + 1;
  }
  const std::uint64_t bytes = (pages[1] - pages[2]) * static_cast<std::uint64_t>(getpagesize());
  return bytes - std::min(bytes, kProgramBytes);
}

std::uint64_t Allocated() {
  return std::max<std::int64_t>(allocated_bytes.load(std::memory_order_relaxed), 0);
}

std::uint64_t BeyondAllocated(std::uint64_t resident) {
  return resident - std::min(resident, Allocated());
}

// What is freed meanwhile is resident too, but is no waste.
void GiveBackLocked() {
  const std::uint64_t before = Allocated();
  if (!ReturnFreedMemory()) return;
  const std::uint64_t resident = ResidentBytes();
  other_resident_bytes = std::min(BeyondAllocated(resident), resident - std::min(resident, before));
}

// Unlike a thread_local's destructor, a key's runs again if another destructor frees more.
void SettleWhenThreadEnds() {
  static const pthread_key_t kKey = [] {
    pthread_key_t key{};
    pthread_key_create(&key, [](void* /*unused*/) {
      Settle();
      unsettled = kNewThread;
    });
    return key;
  }();
  pthread_setspecific(kKey, &kKey);
}

}  // namespace

void SetLimit(std::uint64_t bytes) { limit_bytes = bytes; }

std::uint64_t Limit() { return limit_bytes.load(std::memory_order_relaxed); }

std::uint64_t Held() { return Allocated() + other_resident_bytes.load(std::memory_order_relaxed); }

void KeepResidentWithinLimit(std::uint64_t coming_bytes) {
  const Work* work = Work::Current();
  const bool is_large =
      work != nullptr && work->memory_bytes() + coming_bytes > MemoryShares::SmallBytes();
  std::atomic<std::uint64_t>& since_look = bytes_since_look.at(is_large ? 1 : 0);
  if ((since_look += coming_bytes) < Limit() / kLooksPerLimit) return;
  since_look = 0;
  const auto is_near = [&](std::uint64_t resident) {
    return static_cast<double>(resident + coming_bytes) >
           (is_large ? kResidentShareOfLarge : kResidentShare) * static_cast<double>(Limit());
  };
  const std::uint64_t resident = ResidentBytes();
  if (!is_near(resident)) {
    other_resident_bytes = std::min(other_resident_bytes.load(), BeyondAllocated(resident));
    return;
  }
  const std::scoped_lock lock(giving_back);
  if (is_near(ResidentBytes())) GiveBackLocked();
}

void GiveBack() {
  const std::scoped_lock lock(giving_back);
  GiveBackLocked();
}

void Settle() {
  auto bytes = static_cast<std::int64_t>(std::exchange(unsettled, kSizeableBytes));
  if (std::cmp_greater(bytes, kNewThread / 2)) {
    bytes -= static_cast<std::int64_t>(kNewThread);
    SettleWhenThreadEnds();
  } else {
    bytes -= static_cast<std::int64_t>(kSizeableBytes);
  }
  if (bytes == 0) return;
  allocated_bytes.fetch_add(bytes, std::memory_order_relaxed);
  if (Work* work = Work::Current()) {
    work->CountMemory(bytes);
    if (bytes > 0 && MemoryShares::IsOverdrawn(*work)) least_drawn_bytes = 0;
  }
  // Draw has seen to a sizeable allocation.
  if (bytes > 0) KeepResidentWithinLimit(std::min<std::uint64_t>(bytes, kSizeableBytes));
}

void Draw(std::size_t bytes) {
  least_drawn_bytes = kSizeableBytes;
  if (Work* work = Work::Current()) work->Check(bytes);
  KeepResidentWithinLimit(bytes);
}

}  // namespace shellcube::memory
