// The one budget of all background work: loads, builds, copies and heavy statements.
//
// Niceness can't protect statements between processes: Linux first divides a core equally between
// sessions or control groups, and only then looks at niceness inside each. Nor does it cover the
// kernel's own work of moving bytes. So background work is charged to a budget, and rests until
// that is repaid. base/budget_rule.h sizes it. Thread-safety: any thread.
#pragma once

#include <chrono>
#include <cstddef>
#include <ctime>
#include <optional>

namespace shellcube {

// The rest that makes `work` a `share` of the whole.
std::chrono::nanoseconds RestAfter(std::chrono::nanoseconds work, double share);

// The charge for one end. A byte takes about 1 ns on a real network, and 30 in a virtual machine's
// tunnel. The budget follows the true cost.
constexpr std::chrono::nanoseconds WorkOfMoving(std::size_t bytes) {
  return std::chrono::nanoseconds(10) * bytes;
}

// The cores that the budget is a share of.
void SetBudgetCores(std::size_t cores);
// A thread was in an ordinary statement for `running`, until `now`, and got `cpu`.
void NoteOrdinaryWork(std::chrono::nanoseconds running, std::chrono::nanoseconds cpu,
                      std::chrono::steady_clock::time_point now);
// Ordinary statements have had a use for so much more of the cores' time, whether or not they ran.
void NoteWantedTime(std::chrono::nanoseconds time);

// At 1, nothing rests.
double BackgroundShare();

// For the last few machines that all the others wait for. Statements go round those, and the others
// have stopped spending, so the cluster loses less than while all worked.
inline constexpr double kHurriedShare = 0.2;
inline constexpr std::chrono::seconds kHurryLasts{5};
// The share is at least kHurriedShare for so long from now. It replaces the last call.
void HurryBackground(std::chrono::nanoseconds lasts = kHurryLasts);

// Gives how long its caller should now rest.
std::chrono::nanoseconds ChargeBackground(std::chrono::nanoseconds work);
// The same for work that goes first: others wait for its charges, and it waits only for its own.
std::chrono::nanoseconds ChargeAhead(std::chrono::nanoseconds work);

// Charges the budget for this end, and sleeps until that is repaid. Requires: the caller holds no
// lock.
void RestAfterMoving(std::size_t bytes);

// For a process that draws on the budget of another on its machine. What it spends is in the time
// of all its cores together.
struct Grant {
  double share = 1;
  std::chrono::nanoseconds rest{};
};
std::chrono::nanoseconds TakeSpent();
// With nothing, it has its own budget again.
void FollowBudget(std::optional<Grant> grant);

// While this lives, its thread is interrupted every few milliseconds of CPU time, charges them to
// the budget, and sleeps until they are repaid. It also lowers the thread's priority, for good.
// Requires: it is destroyed on that thread, which keeps no lease and answers no request.
class PacedThread {
 public:
  // Its time and its bytes are charged so many times over, so it takes that part of the budget.
  explicit PacedThread(int price = 1);
  PacedThread(const PacedThread&) = delete;
  PacedThread& operator=(const PacedThread&) = delete;
  ~PacedThread();

  // That of the calling thread's, or 0 if it has none. ParallelFor paces its helpers alike.
  static int PriceHere();

 private:
  std::optional<timer_t> timer_;
};

// Lowers the calling thread's priority for good, to about a tenth of a normal thread's share of a
// busy core. Threads that it starts inherit that.
void YieldToQueries();

}  // namespace shellcube
