#include "base/work.h"

#include <algorithm>
#include <ctime>
#include <exception>
#include <semaphore>

#include "base/cpu_shares.h"
#include "base/memory_account.h"
#include "base/memory_shares.h"
#include "base/pace.h"

namespace shellcube {
namespace {

using namespace std::chrono_literals;
using Clock = Work::Clock;

// How long a thread runs before it looks for a cancel, and for work that should go first. Looking
// takes two system calls.
constexpr auto kStint = 1ms;
// A shorter stay in a work is timed by the wall clock, which needs no system call. The thread can
// hardly have waited for a core in it.
constexpr auto kShortStay = 200us;
// The thread that has the overdraft may need a lock that a waiting one holds.
constexpr auto kLongestWaitForOverdraft = 2s;

std::binary_semaphore overdraft(1);

// The thread's present stay in its work.
struct Stint {
  Clock::time_point began;
  Clock::time_point looked;  // When a checkpoint last read the clock.
  int looks_to_skip = 0;
  bool has_turn = false;     // Of heavy work.
  bool is_ordinary = false;  // CpuShares counts it as running ordinary work.
  bool was_refused = false;  // This and the next two are since its last checkpoint.
  bool awaited_overdraft = false;
  bool has_overdraft = false;
  Clock::duration cpu_counted{};  // The thread's CPU time that works have been charged or spared.
};
constinit thread_local Stint stint;

// Most checkpoints are microseconds apart, and reading the clock at each took 1% of the CPU time.
bool HasStintEnded() {
  constexpr auto kSoon = kStint / 16;
  constexpr int kSkipped = 3;  // The next checkpoints may be a millisecond apart again.
  if (stint.looks_to_skip-- > 0) return false;
  const Clock::time_point now = Clock::now();
  stint.looks_to_skip = now - std::exchange(stint.looked, now) < kSoon ? kSkipped : 0;
  return now - stint.began >= kStint;
}

void EndOverdraft() {
  stint.was_refused = stint.awaited_overdraft = false;
  if (std::exchange(stint.has_overdraft, false)) overdraft.release();
}

// No more than the thread can have used since the stint began.
Clock::duration CpuOfStint(Clock::time_point now) {
  const Clock::duration wall = now - std::exchange(stint.began, now);
  if (wall < kShortStay) {
    stint.cpu_counted += wall;
    return wall;
  }
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  const Clock::duration total = std::chrono::seconds(used.tv_sec) + (used.tv_nsec * 1ns);
  return std::clamp<Clock::duration>(total - std::exchange(stint.cpu_counted, total), 0ns, wall);
}

}  // namespace

Work::Inside::Inside(Work* work) : before_(current_) { Switch(work); }

Work::Inside::~Inside() { Switch(before_); }

void Work::Switch(Work* to) {
  Work* const from = current_;
  if (from == to) return;
  memory::Settle();
  current_ = nullptr;
  const Clock::time_point now = Clock::now();
  if (from != nullptr) from->EndStint(now);
  EndOverdraft();
  if (std::exchange(stint.has_turn, false)) CpuShares::OfProcess().EndTurn();
  if (std::exchange(stint.is_ordinary, false)) CpuShares::OfProcess().LeaveOrdinary(now);
  stint.began = now;
  // What follows heavy work in its session is seldom light, so others don't give way to it.
  if (to != nullptr && !to->is_heavy() && to->allowance_ > CpuShares::kProbation) {
    stint.is_ordinary = true;
    CpuShares::OfProcess().EnterOrdinary();
  }
  current_ = to;
}

Work::Work(const Owner& owner, Hooks hooks)
    : owner_(owner),
      hooks_(std::move(hooks)),
      allowance_(CpuShares::OfProcess().AllowanceOf(owner)) {}

Work::~Work() {
  if (!is_heavy_) Record();
  memory::CountInWorks(-static_cast<std::int64_t>(memory_bytes()));
  if (is_large_) MemoryShares::OfProcess().Remove(*this);
}

Status Work::status() const { return is_stopped_ ? std::unexpected(why_stopped_) : Status(); }

std::uint64_t Work::memory_bytes() const {
  return std::max<std::int64_t>(memory_bytes_.load(std::memory_order_relaxed), 0);
}

void Work::CountMemory(std::int64_t bytes) {
  const std::int64_t held = memory_bytes_.fetch_add(bytes, std::memory_order_relaxed) + bytes;
  memory::CountInWorks(std::max<std::int64_t>(held, 0) - std::max<std::int64_t>(held - bytes, 0));
  if (held > peak_bytes_.load(std::memory_order_relaxed)) peak_bytes_ = held;
}

void Work::SetProgress(double begun) {
  // The first steps also set up tables, and fault their pages in.
  constexpr double kMargin = 3;
  constexpr double kLeastPart = 1.0 / 16;
  const double part = std::clamp(kMargin * begun, kLeastPart, 1.0);
  allowed_so_far_ = std::chrono::duration_cast<Clock::duration>(allowance_ * part);
}

void Work::CountCpu(Clock::duration time) {
  cpu_ += time.count();
  if (is_heavy_) CpuShares::OfProcess().Charge(owner_, time);
}

void Work::Stop(Error why) {
  std::call_once(stopping_, [&] {
    why_stopped_ = std::move(why);
    is_stopped_ = true;
  });
}

void Work::Cancel() { Stop(Fail(code::kCancelled, "the query was cancelled").error()); }

void Work::Record() const {
  CpuShares::OfProcess().Record(owner_, Clock::duration(cpu_), allowance_, Clock::now() - began_);
}

void Work::EndStint(Clock::time_point now) {
  const Clock::duration running = now - stint.began;
  const Clock::duration cpu = CpuOfStint(now);
  if (stint.is_ordinary) NoteOrdinaryWork(running, cpu, now);
  CountCpu(cpu);
}

void Work::AwaitTurn() {
  CpuShares& shares = CpuShares::OfProcess();
  if (std::exchange(stint.is_ordinary, false)) shares.LeaveOrdinary({});
  shares.AwaitTurn(owner_, std::exchange(stint.has_turn, true), [this] {
    return is_stopped_ || (hooks_.is_cancelled && hooks_.is_cancelled());
  });
  stint.began = Clock::now();
}

void Work::Check(std::size_t bytes) {
  if (Status admitted = Admit(bytes); !admitted) throw Stopped(std::move(admitted).error());
}

void Work::AwaitOverdraft(std::size_t bytes) {
  stint.was_refused = true;
  if (!MemoryShares::IsShort(bytes) || std::exchange(stint.awaited_overdraft, true)) return;
  stint.has_overdraft = overdraft.try_acquire_for(kLongestWaitForOverdraft);
}

bool Work::WasRefused() { return stint.was_refused; }

Status Work::Admit(std::size_t bytes) {
  if (stint.was_refused) [[unlikely]] {
    // It keeps the overdraft while it unwinds.
    if (is_stopped_ && std::uncaught_exceptions() == 0) return status();
    if (!MemoryShares::IsTight(*this, bytes)) EndOverdraft();
  }
  const bool is_due =
      HasStintEnded() ||
      (is_heavy_ ? !stint.has_turn : Clock::duration(cpu_) > allowed_so_far_.load());
  const bool is_tight = MemoryShares::IsTight(*this, bytes);
  if ((!is_due && !is_tight && !is_stopped_) || std::uncaught_exceptions() > 0) return {};

  // What follows may allocate, and must not come back here.
  current_ = nullptr;
  if (is_due) {
    EndStint(Clock::now());
    // It will be waiting for memory, and mustn't keep a thread from ordinary work meanwhile.
    const bool is_crowding =
        memory_bytes() > MemoryShares::GreedyBytes() && memory::Held() > memory::Limit() / 2;
    if ((is_crowding || Clock::duration(cpu_) > allowed_so_far_.load()) &&
        !is_heavy_.exchange(true)) {
      Record();
      if (hooks_.on_heavy) hooks_.on_heavy();
    }
    if (is_heavy_ && !stint.has_overdraft) AwaitTurn();
    if (hooks_.is_cancelled && hooks_.is_cancelled()) Cancel();
  }
  Status outcome = status();
  if (outcome && MemoryShares::IsTight(*this, bytes)) {
    outcome = MemoryShares::OfProcess().Grant(*this, bytes);
  }
  current_ = this;
  if (outcome) EndOverdraft();
  return outcome;
}

bool MakeRoom(std::uint64_t bytes) { return MemoryShares::OfProcess().MakeRoom(bytes); }

}  // namespace shellcube
