#include "base/pace.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdint>
#include <mutex>
#include <utility>

#include "base/budget_rule.h"
#include "base/restless_mutex.h"

namespace shellcube {
namespace {

using std::chrono::nanoseconds;

// The kernel then gives such a thread about a tenth of a core that a query wants too.
constexpr int kBackgroundNiceness = 10;
// Rests set a paced thread's share. This only lets a query that wakes go first.
constexpr int kPacedNiceness = 3;
constexpr nanoseconds kStint = std::chrono::milliseconds(5);
// After a long system call or a large file, the budget isn't repaid all that it took.
constexpr nanoseconds kLongestRest = std::chrono::seconds(1);
// The budget of this long is kept when it goes unused, as while work waits for a disk or a reply.
constexpr nanoseconds kMostSaved = std::chrono::milliseconds(500);
constexpr nanoseconds kPeriod = std::chrono::milliseconds(100);
// A thread that ran no more for this long was paused with its process, or waited for a disk.
constexpr nanoseconds kLongestRunning = std::chrono::milliseconds(100);

// A signal handler uses all of these. Times are by CLOCK_MONOTONIC, as the steady clock's are.
constinit std::atomic<std::int64_t> budget_cores = 1;
constinit std::atomic<double> own_share = 1;
constinit std::atomic<double> followed_share = 0;  // 0 unless it draws on another's budget.
constinit std::atomic<nanoseconds> repaid_at;      // When all that was charged will be repaid.
constinit std::atomic<nanoseconds> ahead_repaid_at;
constinit std::atomic<nanoseconds> hurried_until;
constinit std::atomic<std::int64_t> unreported_ns = 0;
// Of this period.
constinit std::atomic<nanoseconds> period_began;
constinit std::atomic<std::int64_t> running_ns = 0;
constinit std::atomic<std::int64_t> cpu_ns = 0;
constinit std::atomic<std::int64_t> charged_ns = 0;
constinit std::atomic<std::int64_t> wanted_ns = 0;
constinit std::atomic_flag is_ruling;  // Guards `rule`.
constinit BudgetRule rule;

constinit thread_local nanoseconds charged_cpu{};  // The thread's clock at its last charge.
constinit thread_local int thread_price = 0;

int PaceSignal() { return SIGRTMIN + 1; }  // The store has SIGRTMIN.

nanoseconds Read(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return std::chrono::seconds(now.tv_sec) + nanoseconds(now.tv_nsec);
}

// Whoever comes by ends a period, so an idle process needs no timer.
void EndPeriodIfDue(nanoseconds now) {
  if (now < period_began.load(std::memory_order_relaxed) + kPeriod || is_ruling.test_and_set())
    return;
  if (const nanoseconds began = period_began; now >= began + kPeriod) {
    period_began = now;
    const auto take = [](std::atomic<std::int64_t>& sum) {
      return static_cast<double>(sum.exchange(0)) * 1e-9 / static_cast<double>(budget_cores);
    };
    rule.Add({.seconds = std::chrono::duration<double>(now - began).count(),
              .running = take(running_ns),
              .cpu = take(cpu_ns),
              .charged = take(charged_ns),
              .wanted = take(wanted_ns)});
    own_share = rule.share();
  }
  is_ruling.clear();
}

// Puts `due` off by the time that `work` takes at that share, and gives the wait until then.
nanoseconds Repay(std::atomic<nanoseconds>& due, nanoseconds work, double share) {
  if (share >= 1) return {};
  const auto lasts =
      std::chrono::duration_cast<nanoseconds>(work / (share * static_cast<double>(budget_cores)));
  const nanoseconds now = Read(CLOCK_MONOTONIC);
  nanoseconds before = due;
  nanoseconds after{};
  do {
    after = std::min(std::max(before, now - kMostSaved) + lasts, now + kLongestRest);
  } while (!due.compare_exchange_weak(before, after));
  return std::max(after, now) - now;
}

// Time spent waiting for a core counts as rest, so where niceness works this adds little.
// A signal handler may call it.
void ChargeAndRest(nanoseconds work) {
  const nanoseconds rest = ChargeBackground(work * std::max(thread_price, 1));
  if (rest <= nanoseconds(0)) return;
  const auto seconds = std::chrono::floor<std::chrono::seconds>(rest);
  const timespec time{.tv_sec = seconds.count(), .tv_nsec = (rest - seconds).count()};
  clock_nanosleep(CLOCK_MONOTONIC, 0, &time, nullptr);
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

nanoseconds RestAfter(nanoseconds work, double share) {
  return std::chrono::duration_cast<nanoseconds>(work * ((1 / share) - 1));
}

void SetBudgetCores(std::size_t cores) { budget_cores = static_cast<std::int64_t>(cores); }

void NoteOrdinaryWork(nanoseconds running, nanoseconds cpu,
                      std::chrono::steady_clock::time_point now) {
  running_ns.fetch_add(std::min(running, cpu + kLongestRunning).count(), std::memory_order_relaxed);
  cpu_ns.fetch_add(cpu.count(), std::memory_order_relaxed);
  EndPeriodIfDue(now.time_since_epoch());
}

void NoteWantedTime(nanoseconds time) {
  wanted_ns.fetch_add(time.count(), std::memory_order_relaxed);
}

double BackgroundShare() {
  const nanoseconds now = Read(CLOCK_MONOTONIC);
  EndPeriodIfDue(now);
  const double followed = followed_share;
  const double share = followed > 0 ? followed : own_share.load();
  return now < hurried_until.load() ? std::max(share, kHurriedShare) : share;
}

void HurryBackground(nanoseconds lasts) { hurried_until = Read(CLOCK_MONOTONIC) + lasts; }

nanoseconds ChargeBackground(nanoseconds work) {
  const double share = BackgroundShare();
  charged_ns += work.count();
  unreported_ns += work.count();
  return Repay(repaid_at, work, share);
}

nanoseconds ChargeAhead(nanoseconds work) {
  ChargeBackground(work);
  return Repay(ahead_repaid_at, work, BackgroundShare());
}

void RestAfterMoving(std::size_t bytes) {
  const nanoseconds work = WorkOfMoving(bytes);
  // A stint at a time, so that other threads don't wait for the whole of a large file.
  for (nanoseconds paid{}; paid < work; paid += kStint)
    ChargeAndRest(std::min(work - paid, kStint));
}

nanoseconds TakeSpent() { return nanoseconds(unreported_ns.exchange(0) / budget_cores); }

void FollowBudget(std::optional<Grant> grant) {
  followed_share = grant ? grant->share : 0;
  if (grant && grant->rest > nanoseconds(0))
    repaid_at = std::max(repaid_at.load(), Read(CLOCK_MONOTONIC) + grant->rest);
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
