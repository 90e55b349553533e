#include "node/cpu_trial.h"

#include <pthread.h>

#include <algorithm>
#include <ctime>

#include "cluster/waiting.h"

namespace shellcube::node {
namespace {

using namespace std::chrono_literals;

// More than a scheduler's tick, or a quota might not show.
constexpr auto kWork = 10ms;
// A tick that comes late is the first sign, and costs only a timer.
constexpr auto kTick = 100ms;
// Between trials. An idle node then spends a thousandth of a core.
constexpr auto kIdleRest = 10s;
constexpr auto kBusyRest = 2s;
constexpr auto kLeastRest = 500ms;
constexpr auto kDoubtful = 10 * kWork;
// In doubt trials have the least rest, for as long as a verdict takes. If none comes, all the
// nodes are short of CPU, and more trials would only make that worse.
constexpr int kTrialsInDoubt = 8;

std::chrono::nanoseconds CpuTime() {
  timespec now{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

}  // namespace

CpuTrial::CpuTrial(const StorageService& storage)
    : storage_(storage), thread_([this](const std::stop_token& stop) { Run(stop); }) {}

void CpuTrial::Describe(pb::NodeStatus& status) const {
  status.set_cpu_trial_us(last_.load().count());
  if (const Clock::time_point since = starved_since_; since != kNever) {
    status.set_starved_ms((Clock::now() - since) / 1ms);
  }
}

void CpuTrial::Run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "trial");
  int spare_trials = kTrialsInDoubt;
  for (Clock::time_point ended = Clock::now();;) {
    const Clock::time_point due = Clock::now() + kTick;
    if (!cluster::Sleep(stop, kTick)) return;
    const Clock::time_point now = Clock::now();
    if (now - ended < kLeastRest) continue;
    const bool is_doubtful = last_.load() > kDoubtful || now - due > kDoubtful / 2;
    if (now - ended >= (storage_.is_staging() ? kBusyRest : kIdleRest)) {
      spare_trials = std::min(spare_trials + 1, kTrialsInDoubt);
    } else if (!storage_.is_slow() && starved_since_.load() == kNever) {
      if (!is_doubtful || spare_trials == 0) continue;
      --spare_trials;
    }
    Try(due, is_doubtful);
    ended = Clock::now();
  }
}

// One pause gives either the doubt or the long spin, so it takes both to be starved.
void CpuTrial::Try(Clock::time_point due, bool is_doubtful) {
  const std::chrono::microseconds limit = storage_.trial_limit();
  const Clock::time_point overdue = is_doubtful && limit > 0s ? Clock::now() + 2 * limit : kNever;
  for (const auto until = CpuTime() + kWork; CpuTime() < until;) {
    if (Clock::now() > overdue) starved_since_ = std::min(starved_since_.load(), due);
  }
  last_ = std::chrono::duration_cast<std::chrono::microseconds>(Clock::now() - due);
  if (last_.load() <= limit || limit == 0s) starved_since_ = kNever;
}

}  // namespace shellcube::node
