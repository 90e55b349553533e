// Holds background work to a share of its time while queries want the machine.
//
// Niceness can't do that between processes: Linux first divides a core equally between sessions or
// control groups, and only then looks at niceness inside each. Nor does it cover the kernel's own
// work of moving bytes. So background work rests instead. All of it in one process draws on one
// budget of CPU time.
#pragma once

#include <chrono>
#include <cstddef>
#include <ctime>
#include <optional>

namespace shellcube {

// What background work keeps of a machine that queries saturate.
inline constexpr double kLeastBackgroundShare = 1.0 / 7;

// The share that leaves room for queries, when they keep a node busy for `busy` of the time.
double BackgroundShareBeside(double busy);

// Follows the share of the time that a node has queries, from evenly spaced samples.
class BusyGauge {
 public:
  // Returns the background share that now suits it.
  double Add(bool has_queries);

 private:
  int samples_ = 0;
  double busy_ = 0;
};

// The rest that makes `work` a `share` of the whole.
std::chrono::nanoseconds RestAfter(std::chrono::nanoseconds work, double share);

// About the CPU time that one end spends on sending or storing bytes, the kernel's included.
constexpr std::chrono::nanoseconds WorkOfMoving(std::size_t bytes) {
  return std::chrono::nanoseconds(4) * bytes;
}

// Makes the process's budget `share` of `cores`. It starts at 1, where nothing rests. Call it often
// while work goes on, since it also measures the cost of a byte. Thread-safety: any thread.
void SetBackgroundShare(double share, std::size_t cores = 1);
double BackgroundShare();

// By the cost of a byte, as last measured. A sender pays for both, since in a load or an exchange
// every machine receives as much as it sends.
std::chrono::nanoseconds WorkOfBothEnds(std::size_t bytes);

// Charges the budget for both ends, and sleeps until that is repaid. Requires: the caller holds no
// lock.
void RestAfterMoving(std::size_t bytes);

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
