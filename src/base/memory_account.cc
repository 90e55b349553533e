#include "base/memory_account.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <exception>
#include <mutex>
#include <utility>

#include "base/free_memory.h"
#include "base/memory_shares.h"
#include "base/restless_mutex.h"
#include "base/work.h"

namespace shellcube::memory {
namespace {

// What is resident is read each time this part of the limit has been allocated, so it can't pass
// the limit unseen from below kResidentShare.
constexpr std::uint64_t kLooksPerLimit = 64;
constexpr double kResidentShare = 0.95;
// Giving memory back takes up to tenths of a second, so greedy works see to it before others must.
constexpr double kResidentShareOfGreedy = 0.85;
// Below this a process is like one that was never near its limit, and is measured when it next is.
constexpr double kResidentShareAtRest = 0.25;

// What a member has resident before it allocates anything. Nothing can give it back, so counting it
// would only leave the smallest members no room for any query.
constexpr std::uint64_t kProgramBytes = 16 << 20;

// No process has this much, and fractions of it don't overflow.
constinit std::atomic<std::uint64_t> limit_bytes = std::uint64_t{1} << 56;
alignas(64) constinit std::atomic<std::int64_t> allocated_bytes = 0;
constinit std::atomic<std::int64_t> bytes_in_works = 0;
constinit std::atomic<std::int64_t> bytes_in_builds = 0;
constinit std::array<std::atomic<std::uint64_t>, 3> bytes_since_look{};  // By Asker.
alignas(64) constinit std::atomic<std::uint64_t> other_resident_bytes = 0;
constinit std::atomic<std::uint64_t> held_elsewhere = 0;
// What would be resident if nothing had been reused since memory was last given back.
constinit std::atomic<std::uint64_t> resident_without_reuse = 0;
constinit RestlessMutex giving_back;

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

// What is freed meanwhile is resident too, but is no waste. `coming_bytes` are allocated already.
void GiveBackLocked(std::uint64_t coming_bytes) {
  const std::uint64_t before = Allocated();
  const std::uint64_t counted = resident_without_reuse;
  if (!ReturnFreedMemory()) return;
  const std::uint64_t resident = ResidentBytes() + coming_bytes;
  other_resident_bytes = std::min(BeyondAllocated(resident), resident - std::min(resident, before));
  resident_without_reuse += std::max(before, Allocated()) + other_resident_bytes - counted;
}

enum class Asker : std::uint8_t { kSmall, kLarge, kGreedy };

// Gives freed memory back if the process could otherwise come near its limit, once `coming_bytes`
// that were just allocated have been written to.
void Look(std::uint64_t coming_bytes, Asker asker) {
  const auto is_near = [&](std::uint64_t resident) {
    std::uint64_t bytes = resident + coming_bytes;
    // The kernel counts a page only once it is written to, and a work may have written to nothing.
    if (asker != Asker::kSmall) {
      const std::uint64_t if_untouched =
          resident + std::max<std::int64_t>(bytes_in_works, 0) + bytes_in_builds;
      bytes = std::max(bytes, std::min(if_untouched, resident_without_reuse.load()));
    }
    return static_cast<double>(bytes + held_elsewhere + kProgramBytes) >
           (asker == Asker::kGreedy ? kResidentShareOfGreedy : kResidentShare) *
               static_cast<double>(Limit());
  };
  const std::uint64_t resident = ResidentBytes();
  if (!is_near(resident)) {
    other_resident_bytes =
        std::min(other_resident_bytes.load(), BeyondAllocated(resident + coming_bytes));
    return;
  }
  const std::scoped_lock lock(giving_back);
  if (is_near(ResidentBytes())) GiveBackLocked(coming_bytes);
}

// It mostly returns at once.
void KeepResidentWithinLimit(std::uint64_t coming_bytes, Asker asker) {
  std::atomic<std::uint64_t>& since_look = bytes_since_look.at(std::to_underlying(asker));
  if ((since_look += coming_bytes) < Limit() / kLooksPerLimit) return;
  resident_without_reuse += since_look.exchange(0);
  Look(coming_bytes, asker);
}

void Enter(Work* work, std::int64_t bytes) {
  allocated_bytes.fetch_add(bytes, std::memory_order_relaxed);
  if (work != nullptr) work->CountMemory(bytes);
}

Asker AskerOf(const Work* work) {
  if (work == nullptr) return bytes_in_builds > 0 ? Asker::kLarge : Asker::kSmall;
  const std::uint64_t held = work->memory_bytes();
  if (held <= MemoryShares::SmallBytes()) return Asker::kSmall;
  return held > MemoryShares::GreedyBytes() ? Asker::kGreedy : Asker::kLarge;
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

std::uint64_t Held() {
  return Allocated() + other_resident_bytes.load(std::memory_order_relaxed) +
         held_elsewhere.load(std::memory_order_relaxed);
}

void SetHeldElsewhere(std::uint64_t bytes) {
  if (held_elsewhere.exchange(bytes) < bytes) Look(0, Asker::kGreedy);
}

void GiveBack() {
  const std::scoped_lock lock(giving_back);
  GiveBackLocked(0);
}

void Rest() {
  const std::scoped_lock lock(giving_back);
  if (!ReturnFreedMemory()) return;
  const std::uint64_t resident = ResidentBytes();
  const bool is_far = static_cast<double>(resident + held_elsewhere) <
                      kResidentShareAtRest * static_cast<double>(Limit());
  other_resident_bytes =
      is_far ? 0 : std::min(other_resident_bytes.load(), BeyondAllocated(resident));
}

void ForgetSomeWaste() { other_resident_bytes = other_resident_bytes / 4 * 3; }

void CountInBuilds(std::int64_t bytes) { bytes_in_builds += bytes; }

void CountInWorks(std::int64_t bytes) {
  bytes_in_works.fetch_add(bytes, std::memory_order_relaxed);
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
  Work* const work = Work::Current();
  Enter(work, bytes);
  if (bytes < 0) return;
  if (work != nullptr && MemoryShares::IsOverdrawn(*work)) least_drawn_bytes = 0;
  KeepResidentWithinLimit(bytes, AskerOf(work));
}

// Threads that ask at once may each be granted the same room, and giving memory back may show that
// there is less than it seemed. So a large work looks again once its bytes are in the account.
Status TryDraw(std::size_t bytes) {
  least_drawn_bytes = kSizeableBytes;
  Work* const work = Work::Current();
  while (true) {
    if (work != nullptr) SC_TRY(work->Admit(bytes));
    Enter(work, static_cast<std::int64_t>(bytes));
    const Asker asker = AskerOf(work);
    KeepResidentWithinLimit(bytes, asker);
    if (work == nullptr || asker == Asker::kSmall || !MemoryShares::IsTight(*work, 0) ||
        std::uncaught_exceptions() > 0)
      return {};
    Enter(work, -static_cast<std::int64_t>(bytes));
  }
}

void Draw(std::size_t bytes) {
  Work* const work = Work::Current();
  if ((work == nullptr || !Work::WasRefused()) && TryDraw(bytes)) return;
  Work::AwaitOverdraft(bytes);
  Enter(work, static_cast<std::int64_t>(bytes));
  KeepResidentWithinLimit(bytes, AskerOf(work));
  least_drawn_bytes = MemoryShares::IsOverdrawn(*work) ? 0 : kSizeableBytes;
}

}  // namespace shellcube::memory
