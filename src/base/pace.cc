#include "base/pace.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <mutex>
#include <thread>

namespace shellcube {
namespace {

using std::chrono::nanoseconds;

// The kernel then gives such a thread about a tenth of a core that a query wants too.
constexpr int kBackgroundNiceness = 10;
// Rests set a paced thread's share. This leaves it a third of a busy core, which it has when
// hurried.
constexpr int kPacedNiceness = 3;
// A second or two. When queries wait for one busy node the others fall idle, and must not take that
// as leave to send it more.
constexpr int kSamplesRemembered = 48;
// On virtual machines, whose networks are tunnels, each end spends about half of this.
constexpr nanoseconds kWorkOfAByteAtBothEnds{20};
constexpr timespec kStint{.tv_nsec = 5'000'000};
// After a long system call, or a machine's suspension, a thread doesn't repay all that it took.
constexpr nanoseconds kLongestRest = std::chrono::milliseconds(500);

constinit std::atomic<double> background_share = 1;

struct Clocks {
  nanoseconds cpu{};
  nanoseconds wall{};
};
constinit thread_local Clocks stint_began;
constinit thread_local bool is_paced = false;

int PaceSignal() { return SIGRTMIN + 1; }  // The store has SIGRTMIN.

nanoseconds Read(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return std::chrono::seconds(now.tv_sec) + nanoseconds(now.tv_nsec);
}

Clocks Now() { return {.cpu = Read(CLOCK_THREAD_CPUTIME_ID), .wall = Read(CLOCK_MONOTONIC)}; }

// Time spent waiting for a core counts as rest, so where niceness works this adds little.
void OnStintEnd(int /*number*/) {
  const int saved = errno;
  const Clocks now = Now();
  const nanoseconds work = now.cpu - stint_began.cpu;
  const nanoseconds rested = std::max(now.wall - stint_began.wall - work, nanoseconds());
  const nanoseconds rest = std::min(RestAfter(work, background_share) - rested, kLongestRest);
  if (rest > nanoseconds()) {
    const timespec time{.tv_nsec = rest.count()};
    nanosleep(&time, nullptr);
  }
  stint_began = Now();
  errno = saved;
}

// On Linux niceness is a thread's own.
void SetNiceness(int beyond_the_process) {
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + beyond_the_process);
}

void InstallHandler() {
  struct sigaction action = {};
  action.sa_flags = SA_RESTART;
  action.sa_handler = OnStintEnd;
  sigaction(PaceSignal(), &action, nullptr);
}

}  // namespace

// Queues grow quickly as a node nears saturation, so only half of the idle time is on offer.
double BackgroundShareBeside(double busy) {
  return std::clamp(1 - (2 * busy), kLeastBackgroundShare, 1.0);
}

double BusyGauge::Add(bool has_queries) {
  samples_ = std::min(samples_ + 1, kSamplesRemembered);
  busy_ += ((has_queries ? 1 : 0) - busy_) / samples_;
  return BackgroundShareBeside(busy_);
}

nanoseconds RestAfter(nanoseconds work, double share) {
  return std::chrono::duration_cast<nanoseconds>(work * ((1 / share) - 1));
}

void SetBackgroundShare(double share) { background_share = share; }

double BackgroundShare() { return background_share; }

void RestAfterMoving(std::size_t bytes) {
  std::this_thread::sleep_for(RestAfter(kWorkOfAByteAtBothEnds * bytes, background_share));
}

PacedThread::PacedThread() {
  static std::once_flag installed;
  std::call_once(installed, InstallHandler);
  SetNiceness(kPacedNiceness);
  is_paced = true;
  stint_began = Now();
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = PaceSignal();
  event._sigev_un._tid = gettid();
  timer_t timer{};
  // With no timer to be had, the thread is only niced.
  if (timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer) != 0) return;
  timer_ = timer;
  const itimerspec period{.it_interval = kStint, .it_value = kStint};
  timer_settime(timer, 0, &period, nullptr);
}

PacedThread::~PacedThread() {
  is_paced = false;
  if (timer_) timer_delete(*timer_);
}

bool PacedThread::IsHere() { return is_paced; }

void YieldToQueries() { SetNiceness(kBackgroundNiceness); }

}  // namespace shellcube
