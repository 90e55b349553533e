#include "base/pace.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <mutex>
#include <utility>

#include "base/byte_cost.h"
#include "base/restless_mutex.h"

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
constexpr nanoseconds kStint = std::chrono::milliseconds(5);
// After a long system call, a thread doesn't repay all that it took.
constexpr nanoseconds kLongestRest = std::chrono::milliseconds(500);
// The budget of this long is kept when it goes unused, as while work waits for a disk or a reply.
constexpr nanoseconds kMostSaved = std::chrono::milliseconds(250);

constinit std::atomic<double> background_share = 1;
constinit std::atomic<double> budget_cores = 1;
constinit std::atomic<double> byte_ns = ByteCost::kAssumedNs;
// When the budget will have repaid all that was charged, by CLOCK_MONOTONIC.
constinit std::atomic<nanoseconds> repaid_at;

constinit thread_local nanoseconds charged_cpu{};  // The thread's clock at its last charge.
constinit thread_local int thread_price = 0;

int PaceSignal() { return SIGRTMIN + 1; }  // The store has SIGRTMIN.

nanoseconds Read(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return std::chrono::seconds(now.tv_sec) + nanoseconds(now.tv_nsec);
}

// Time spent waiting for a core counts as rest, so where niceness works this adds little.
// A signal handler may call it.
void ChargeAndRest(nanoseconds work) {
  const double share = background_share;
  if (share >= 1) return;
  work *= std::max(thread_price, 1);
  const auto lasts = std::chrono::duration_cast<nanoseconds>(work / (share * budget_cores));
  const nanoseconds now = Read(CLOCK_MONOTONIC);
  nanoseconds before = repaid_at;
  nanoseconds after{};
  do {
    after = std::min(std::max(before, now - kMostSaved) + lasts, now + kLongestRest);
  } while (!repaid_at.compare_exchange_weak(before, after));
  if (after <= now) return;
  const auto seconds = std::chrono::floor<std::chrono::seconds>(after);
  const timespec until{.tv_sec = seconds.count(), .tv_nsec = (after - seconds).count()};
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr);
}

void OnStintEnd(int /*number*/) {
  if (RestlessMutex::IsAnyHeldHere()) return;  // A later stint repays this one too.
  const int saved = errno;
  const nanoseconds cpu = Read(CLOCK_THREAD_CPUTIME_ID);
  ChargeAndRest(cpu - std::exchange(charged_cpu, cpu));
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

void SetBackgroundShare(double share, std::size_t cores) {
  budget_cores = static_cast<double>(cores);
  background_share = share;
  static std::mutex mutex;  // Guards `cost`.
  static ByteCost cost;
  const std::unique_lock lock(mutex, std::try_to_lock);  // Its holder may be resting.
  if (!lock) return;
  cost.Sample();
  byte_ns = cost.ns();
}

double BackgroundShare() { return background_share; }

nanoseconds WorkOfBothEnds(std::size_t bytes) {
  return nanoseconds(static_cast<std::int64_t>(2 * byte_ns * static_cast<double>(bytes)));
}

void RestAfterMoving(std::size_t bytes) {
  const nanoseconds work = WorkOfBothEnds(bytes);
  // A stint at a time, so that other threads don't wait for the whole of a large file.
  for (nanoseconds paid{}; paid < work; paid += kStint)
    ChargeAndRest(std::min(work - paid, kStint));
}

PacedThread::PacedThread(int price) {
  static std::once_flag installed;
  std::call_once(installed, InstallHandler);
  SetNiceness(kPacedNiceness);
  thread_price = price;
  charged_cpu = Read(CLOCK_THREAD_CPUTIME_ID);
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = PaceSignal();
  event._sigev_un._tid = gettid();
  timer_t timer{};
  // With no timer to be had, the thread is only niced.
  if (timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer) != 0) return;
  timer_ = timer;
  const timespec stint{.tv_nsec = kStint.count()};
  const itimerspec period{.it_interval = stint, .it_value = stint};
  timer_settime(timer, 0, &period, nullptr);
}

PacedThread::~PacedThread() {
  if (timer_) timer_delete(*timer_);
  // Helpers often end within one stint.
  ChargeAndRest(Read(CLOCK_THREAD_CPUTIME_ID) - charged_cpu);
  thread_price = 0;
}

int PacedThread::PriceHere() { return thread_price; }

void YieldToQueries() { SetNiceness(kBackgroundNiceness); }

}  // namespace shellcube
