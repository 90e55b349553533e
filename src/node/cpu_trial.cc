#include "node/cpu_trial.h"

#include <pthread.h>

#include <ctime>
#include <utility>

#include "cluster/waiting.h"

namespace shellcube::node {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// More than a scheduler's tick, or a quota might not show.
constexpr auto kWork = 10ms;
// At least one trial for each of the controller's heartbeats, so that no figure counts twice.
constexpr auto kTick = 500ms;
// An idle node then spends a thousandth of a core.
constexpr int kIdleTicks = 20;
constexpr auto kDoubtful = 10 * kWork;

std::chrono::nanoseconds CpuTime() {
  timespec now{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

}  // namespace

CpuTrial::CpuTrial(std::function<bool()> has_work)
    : thread_([this, has_work = std::move(has_work)](const std::stop_token& stop) {
        Run(stop, has_work);
      }) {}

void CpuTrial::Run(const std::stop_token& stop, const std::function<bool()>& has_work) {
  pthread_setname_np(pthread_self(), "trial");
  for (int ticks = 1;; ++ticks) {
    const Clock::time_point due = Clock::now() + kTick;
    if (!cluster::Sleep(stop, kTick)) return;
    const bool is_doubtful = last() > kDoubtful || Clock::now() - due > kWork;
    if (!is_doubtful && ticks < kIdleTicks && !has_work()) continue;
    ticks = 0;
    for (const auto until = CpuTime() + kWork; CpuTime() < until;) {
    }
    last_ = std::chrono::duration_cast<std::chrono::microseconds>(Clock::now() - due);
  }
}

}  // namespace shellcube::node
