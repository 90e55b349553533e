#include "postgres/pure/shared_sync.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <ctime>

namespace shellcube::postgres {
namespace {

// A few of a spinning disk's syncs. Whoever takes longer may be stopped or dead.
constexpr timespec kPatience{.tv_nsec = 50'000'000};

// std::atomic's own waits don't reach other processes.
bool WaitsInVain(std::atomic<std::uint32_t>& word, std::uint32_t value) {
  return syscall(SYS_futex, &word, FUTEX_WAIT, value, &kPatience) != 0 && errno == ETIMEDOUT;
}

void WakeAll(std::atomic<std::uint32_t>& word) {
  const int kept = errno;
  syscall(SYS_futex, &word, FUTEX_WAKE, INT_MAX);
  errno = kept;
}

}  // namespace

bool SharedSync::Await(std::uint64_t inode, absl::FunctionRef<bool()> sync) {
  const auto file = static_cast<std::uint32_t>(inode);
  const std::uint32_t too_early = begun_;
  while (true) {
    std::uint32_t round = begun_;
    const std::uint32_t ended = ended_;
    const std::uint64_t success = last_success_;
    if (has_failed_) return sync();
    if (static_cast<std::uint32_t>(success) == file &&
        static_cast<std::int32_t>((success >> 32) - too_early) > 0) {
      return true;
    }
    if (round != ended && !WaitsInVain(ended_, ended)) continue;
    if (!begun_.compare_exchange_strong(round, round + 1)) continue;
    const bool is_synced = sync();
    if (is_synced) {
      last_success_ = (std::uint64_t{round + 1} << 32) | file;
    } else {
      has_failed_ = true;
    }
    if (begun_ == round + 1) ended_ = round + 1;
    WakeAll(ended_);
    return is_synced;
  }
}

}  // namespace shellcube::postgres
