// What one process does for one statement. It is charged for the memory and the CPU time of the
// threads that run inside it, and it can be paused or stopped in any stage:
// docs/internals/fairness.md.
//
// Both happen at checkpoints: each call of Checkpoint, and each sizeable allocation of a
// WorkVector. Stopping unwinds the stack as far as Work::Run or Attempt, which return the error. So
// code inside a Work owns what it allocates, and changes what it shares with others only inside a
// Work::Outside. Any other sizeable allocation may pause it, and never stops it.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <new>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/error.h"

namespace shellcube {

// Other work has the memory, so the same work may succeed later. It never reaches a user.
inline constexpr std::string_view kCrowded = "53202";

// Whom work is for. The numbers mean nothing but sameness.
struct Owner {
  std::uint64_t user = 0;
  std::uint64_t session = 0;
  std::uint64_t statement = 0;
  bool is_heavy = false;  // The statement is known to be, so it has no allowance.
};

// Thread-safety: any thread, and several may be inside it at once.
class Work {
 public:
  using Clock = std::chrono::steady_clock;

  // All are optional, and none may block.
  struct Hooks {
    std::function<bool()> is_cancelled;  // Its threads ask about once a millisecond.
    std::function<void()> on_stop;       // From any thread, if the work has to give up its memory.
    std::function<void()> on_heavy;      // Once, from one of its threads, before that first waits.
  };
  // What checkpoints throw.
  struct Stopped : std::bad_alloc {
    explicit Stopped(Error why) : error(std::move(why)) {}
    Error error;
  };

  // While this lives, the thread works for `work`, or for nobody if that is null.
  class Inside {
   public:
    explicit Inside(Work* work);
    Inside(const Inside&) = delete;
    Inside& operator=(const Inside&) = delete;
    ~Inside();

   private:
    Work* const before_;
  };
  // For waiting, and for holding locks.
  struct Outside : Inside {
    Outside() : Inside(nullptr) {}
  };

  explicit Work(const Owner& owner, Hooks hooks = {});
  Work(const Work&) = delete;
  Work& operator=(const Work&) = delete;
  // Requires: no thread is inside it.
  ~Work();

  [[nodiscard]] static Work* Current() { return current_; }

  // Gives the Result of `task`, which runs inside the work, or why that was stopped:
  //   code::kCancelled    for good;
  //   kCrowded            for good, since it had to give up its memory to others;
  //   code::kOutOfMemory  since it needs more than one statement may have. A smaller task may fit.
  template <class Task>
  std::invoke_result_t<Task> Run(Task&& task);

  // Stops it for good.
  void Cancel();
  // Fails once it is stopped for good.
  [[nodiscard]] Status status() const;
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  // Heavy work has used far more CPU time than is usual. It takes turns, and gives way to the rest.
  [[nodiscard]] bool is_heavy() const { return is_heavy_; }
  [[nodiscard]] const Owner& owner() const { return owner_; }
  [[nodiscard]] Clock::time_point began() const { return began_; }
  // What its threads have allocated, less what they have freed.
  [[nodiscard]] std::uint64_t memory_bytes() const;

  // For the works that this one asks of other members from now on.
  // Requires: no other thread is inside it.
  void DeclareHeavy() { owner_.is_heavy = true; }
  // Says what part of it has begun, so that it is found to be heavy before it has done much harm.
  void SetProgress(double begun);

  // A checkpoint, before allocating so much. Requires: the thread is inside the work.
  void Check(std::size_t bytes);
  // The same, but it returns what that would throw.
  Status Admit(std::size_t bytes);
  // Before allocating what Admit refused. Where memory is short, the threads that do so go on to
  // their checkpoints one at a time, so that the account's spare quarter is enough.
  static void AwaitOverdraft(std::size_t bytes);
  // Whether the thread has called that since its last checkpoint. Asking again would only wait.
  [[nodiscard]] static bool WasRefused();
  void CountMemory(std::int64_t bytes);
  // For time that other threads will spend on it, such as in sending its answer.
  void CountCpu(Clock::duration time);

 private:
  friend class MemoryShares;

  static void Switch(Work* to);
  void Stop(Error why);
  void Record() const;
  void EndStint(Clock::time_point now);
  void AwaitTurn();

  static inline constinit thread_local Work* current_ = nullptr;

  Owner owner_;
  const Hooks hooks_;
  const Clock::time_point began_ = Clock::now();
  const Clock::duration allowance_;  // The CPU time that makes it heavy.
  std::atomic<Clock::duration> allowed_so_far_ = allowance_;
  std::atomic<Clock::duration::rep> cpu_ = 0;
  std::atomic<std::int64_t> memory_bytes_ = 0;
  std::atomic<std::int64_t> peak_bytes_ = 0;
  std::atomic<bool> is_large_ = false;  // MemoryShares knows of it.
  std::atomic<bool> is_heavy_ = false;
  std::atomic<bool> is_stopped_ = false;
  std::once_flag stopping_;
  Error why_stopped_;
};

// Call it about once a millisecond in a long loop that grows no WorkVector. It takes about 25 ns,
// and does nothing outside a Work.
// Before a library allocates much, say how much.
inline void Checkpoint(std::size_t coming_bytes = 0) {
  if (Work* work = Work::Current()) work->Check(coming_bytes);
}

// For a loop whose turns take microseconds at most. It takes about 1 ns.
inline void CheckpointNowAndThen() {
  constexpr unsigned kCallsPerCheckpoint = 256;
  static constinit thread_local unsigned calls = 0;
  if (++calls % kCallsPerCheckpoint == 0) Checkpoint();
}

// Calls step(0) to step(count - 1), in a loop that the compiler sees whole, with checkpoints.
template <class Step>
void InStretches(std::size_t count, Step step) {
  constexpr std::size_t kStretch = 1 << 14;  // About a millisecond, if each misses the cache.
  for (std::size_t begin = 0; begin < count; begin += kStretch) {
    if (begin != 0) Checkpoint();
    for (std::size_t i = begin, end = std::min(count, begin + kStretch); i < end; ++i) step(i);
  }
}

// Gives the Result of `task`, or the error of a checkpoint in it.
template <class Task>
std::invoke_result_t<Task> Attempt(Task&& task) {
  try {
    return std::forward<Task>(task)();
  } catch (Work::Stopped& stopped) {
    return std::unexpected(std::move(stopped.error));
  }
}

template <class Task>
std::invoke_result_t<Task> Work::Run(Task&& task) {
  const Inside inside(this);
  return Attempt([&] {
    Check(0);
    return std::forward<Task>(task)();
  });
}

// For what is about to allocate so much outside any Work, as a build does. Large works are stopped
// until it fits, and it waits a moment for them to go. Returns whether it fits.
bool MakeRoom(std::uint64_t bytes);

}  // namespace shellcube
