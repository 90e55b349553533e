#include "postgres/memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>

#include "gateway/backend_ledger.h"
#include "postgres/server.h"
#include "postgres/settings.h"

extern "C" {
#include <storage/ipc.h>
}

namespace shellcube::postgres {
namespace {

// What a backend may hold outside the account, so that a large statement never delays a small one.
// It is enough for an expression over 100,000 members, and few sessions hold it at once.
constexpr std::uint64_t kOwnBytes = 16 << 20;

// A statement that holds nothing can't be what others wait for, so it may wait long. Of those that
// do, the one with the least gives up first, which ends any deadlock.
constexpr std::chrono::milliseconds kLongestWait{60'000};
constexpr std::chrono::milliseconds kShortestWait{2'000};
constexpr std::chrono::milliseconds kBetweenLooks{10};

gateway::BackendLedger* ledger = nullptr;
shmem_startup_hook_type earlier_startup_hook = nullptr;
std::uint64_t held = 0;

std::uint64_t Drawn(std::uint64_t bytes) { return bytes - std::min(bytes, kOwnBytes); }

// After a backend's crash, the server ends all the others before it comes here again.
void OnStartup() {
  if (earlier_startup_hook != nullptr) earlier_startup_hook();
  if (ledger == nullptr) {
    const auto path = std::filesystem::path(CurrentSettings().socket)
                          .replace_filename(gateway::kBackendLedgerFile);
    const int file = open(path.c_str(), O_RDWR | O_CLOEXEC);
    void* mapped = mmap(nullptr, sizeof *ledger, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    if (mapped == MAP_FAILED) {
      Raise(ERRCODE_IO_ERROR, psprintf("cannot map %s", path.c_str()),
            "Let the gateway start this server.");
    }
    ledger = static_cast<gateway::BackendLedger*>(mapped);
  }
  ledger->drawn_bytes = 0;
  sem_post(&ledger->changed);
}

void Release(std::uint64_t bytes) {
  const std::uint64_t before = std::exchange(held, held - std::min(held, bytes));
  if (Drawn(before) == 0) return;
  ledger->drawn_bytes -= Drawn(before) - Drawn(held);
  sem_post(&ledger->changed);
}

void Pause(std::chrono::milliseconds time) {
  static const std::uint32_t kWaitEvent = WaitEventExtensionNew("ShellcubeMemory");
  WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, time.count(), kWaitEvent);
  ResetLatch(MyLatch);
  CHECK_FOR_INTERRUPTS();
}

// The gateway may first have to stop large works, and give freed memory back.
void AwaitGrant() {
  const std::uint64_t wanted = ledger->drawn_bytes;
  while (ledger->granted_bytes < std::min(wanted, ledger->drawn_bytes.load())) {
    sem_post(&ledger->changed);
    Pause(std::chrono::milliseconds(1));
  }
}

bool TryTake(std::uint64_t bytes, std::uint64_t limit) {
  static bool releases_at_exit = false;
  if (!std::exchange(releases_at_exit, true)) {
    before_shmem_exit([](int /*code*/, Datum /*argument*/) { Release(held); }, 0);
  }
  std::atomic<std::uint64_t>& total = ledger->drawn_bytes;
  for (std::uint64_t seen = total; seen + bytes <= limit;) {
    if (total.compare_exchange_weak(seen, seen + bytes)) return true;
  }
  return false;
}

void Take(std::uint64_t bytes) {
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
    Pause(kBetweenLooks);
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

void InstallMemoryHook() { earlier_startup_hook = std::exchange(shmem_startup_hook, OnStartup); }

void DrawMemory(std::size_t bytes) {
  CHECK_FOR_INTERRUPTS();
  auto* holding = Own<Holding>();
  const std::uint64_t more = Drawn(held + bytes) - Drawn(held);
  if (more > 0) Take(more);
  held += holding->bytes = bytes;
  if (more > 0) AwaitGrant();
}

}  // namespace shellcube::postgres
