#include "node/cpu_trial.h"

#include <pthread.h>

#include <algorithm>
#include <ctime>
#include <utility>

#include "cluster/waiting.h"

namespace shellcube::node {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// More than a scheduler's tick, or a quota might not show.
constexpr auto kWork = 10ms;
constexpr auto kTick = 500ms;
// Between trials. An idle node then spends a thousandth of a core.
constexpr int kIdleTicks = 20;
constexpr int kBusyTicks = 4;
constexpr auto kDoubtful = 10 * kWork;
// In doubt there is a trial at each tick, for as long as a verdict takes. If none comes, all the
// nodes are short of CPU, and more trials would only make that worse.
constexpr int kTrialsInDoubt = 8;

std::chrono::nanoseconds CpuTime() {
  timespec now{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

}  // namespace

CpuTrial::CpuTrial(Question is_staging, Question is_slow)
    : is_staging_(std::move(is_staging)),
      is_slow_(std::move(is_slow)),
      thread_([this](const std::stop_token& stop) { Run(stop); }) {}

void CpuTrial::Run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "trial");
  int spare_trials = kTrialsInDoubt;
  for (int ticks = 1;; ++ticks) {
    const Clock::time_point due = Clock::now() + kTick;
    if (!cluster::Sleep(stop, kTick)) return;
    const bool is_doubtful = last() > kDoubtful || Clock::now() - due > kDoubtful / 2;
    if (ticks >= (is_staging_() ? kBusyTicks : kIdleTicks)) {
      spare_trials = std::min(spare_trials + 1, kTrialsInDoubt);
    } else if (!is_slow_()) {
      if (!is_doubtful || spare_trials == 0) continue;
      --spare_trials;
    }
    ticks = 0;
    for (const auto until = CpuTime() + kWork; CpuTime() < until;) {
    }
    last_ = std::chrono::duration_cast<std::chrono::microseconds>(Clock::now() - due);
  }
}

}  // namespace shellcube::node
