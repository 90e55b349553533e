#include "postgres/memory.h"

#include <atomic>

#include "postgres/server.h"
#include "postgres/settings.h"

extern "C" {
#include <storage/dsm_registry.h>
#include <storage/ipc.h>
}

namespace shellcube::postgres {
namespace {

using Total = std::atomic<std::uint64_t>;

// What a backend may hold outside the account, so that a large statement never delays a small one.
// It is enough for an expression over 100,000 members, and few sessions hold it at once.
constexpr std::uint64_t kOwnBytes = 16 << 20;

// A statement that holds nothing can't be what others wait for, so it may wait long. Of those that
// do, the one with the least gives up first, which ends any deadlock.
constexpr std::chrono::milliseconds kLongestWait{60'000};
constexpr std::chrono::milliseconds kShortestWait{2'000};
constexpr long kBetweenLooksMs = 10;  // NOLINT(google-runtime-int): WaitLatch takes one.

std::uint64_t held = 0;

std::uint64_t Drawn(std::uint64_t bytes) { return bytes - std::min(bytes, kOwnBytes); }

void Release(std::uint64_t bytes);

Total& SharedTotal() {
  static Total* total = nullptr;
  if (total != nullptr) return *total;
  bool found = false;
  total = static_cast<Total*>(GetNamedDSMSegment(
      "shellcube memory", sizeof(Total), [](void* start) { new (start) Total(0); }, &found));
  before_shmem_exit([](int /*code*/, Datum /*argument*/) { Release(held); }, 0);
  return *total;
}

void Release(std::uint64_t bytes) {
  const std::uint64_t before = std::exchange(held, held - std::min(held, bytes));
  if (Drawn(before) > 0) SharedTotal() -= Drawn(before) - Drawn(held);
}

bool TryTake(std::uint64_t bytes, std::uint64_t limit) {
  Total& total = SharedTotal();
  for (std::uint64_t seen = total; seen + bytes <= limit;) {
    if (total.compare_exchange_weak(seen, seen + bytes)) return true;
  }
  return false;
}

void Take(std::uint64_t bytes) {
  static const std::uint32_t kWaitEvent = WaitEventExtensionNew("ShellcubeMemory");
  const auto limit = static_cast<std::uint64_t>(CurrentSettings().backend_memory_mib) << 20;
  if (Drawn(held) + bytes > limit) {
    Raise(
        ERRCODE_OUT_OF_MEMORY,
        psprintf("the statement's lists, expressions over members and answers need more than the "
                 "%d MiB that the gateway has for them",
                 CurrentSettings().backend_memory_mib),
        "Use fewer expressions over levels that have many members, ask for fewer groups, or raise "
        "the gateway's memory_mib.");
  }
  const double share = static_cast<double>(Drawn(held)) / static_cast<double>(limit);
  const auto give_up =
      std::chrono::steady_clock::now() +
      (share == 0 ? kLongestWait * 1.0 : kShortestWait + (kLongestWait * share / 4));
  while (!TryTake(bytes, limit)) {
    if (std::chrono::steady_clock::now() > give_up) {
      Raise(ERRCODE_OUT_OF_MEMORY,
            "other statements on this gateway have the memory that this one needs",
            "Try again later, or raise the gateway's memory_mib.");
    }
    WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, kBetweenLooksMs,
              kWaitEvent);
    ResetLatch(MyLatch);
    CHECK_FOR_INTERRUPTS();
  }
}

// Gives its bytes back when its memory context goes.
struct Holding {
  std::uint64_t bytes = 0;
  Holding() = default;
  Holding(const Holding&) = delete;
  Holding& operator=(const Holding&) = delete;
  ~Holding() { Release(bytes); }
};

}  // namespace

void DrawMemory(std::size_t bytes) {
  CHECK_FOR_INTERRUPTS();
  auto* holding = Own<Holding>();
  if (const std::uint64_t more = Drawn(held + bytes) - Drawn(held); more > 0) Take(more);
  held += holding->bytes = bytes;
}

}  // namespace shellcube::postgres
