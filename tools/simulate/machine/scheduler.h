// Threads that take turns on one real thread, in virtual time. A seed decides everything.
//
// Computing takes no time. The clock leaps to the next deadline whenever no thread can run.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <limits>
#include <ranges>
#include <string>
#include <vector>

namespace shellcube::simulate {

using namespace std::chrono_literals;
using Time = std::chrono::nanoseconds;  // A length, or a reading of the steady clock.
inline constexpr Time kStart = 1000h;
inline constexpr Time kNever = Time::max();

class Disk;
struct Thread;

struct Host {
  std::string name;
  Disk* disk = nullptr;
  bool is_off = false;  // Its ports are then silent. Otherwise those with no process refuse.
};

// Processes share the program's static variables, and nothing else. None is ever destroyed.
class Process {
 public:
  // `main` runs on its first thread. The process ends when that returns.
  static Process& Start(Host& host, std::function<void()> main);
  static Process& Current();

  // Its threads never run again, and no destructor does.
  void Kill();
  void OnDeath(std::function<void()> task) { on_death_.push_back(std::move(task)); }
  void AwaitDeath();
  void Pause() { ++pauses_; }
  void Resume();

  [[nodiscard]] Host& host() const { return host_; }
  [[nodiscard]] bool is_dead() const { return is_dead_; }
  [[nodiscard]] bool is_running() const { return !is_dead_ && pauses_ == 0; }

 private:
  friend class Scheduler;
  explicit Process(Host& host) : host_(host) {}

  Host& host_;
  bool is_dead_ = false;
  int pauses_ = 0;
  std::vector<Thread*> held_;  // They would run but for the pause.
  std::vector<std::function<void()>> on_death_;
};

// Runs `main` as the first process, until it returns. Once in a program's life.
// Gives a hash of all that happened.
std::uint64_t Simulate(std::uint64_t seed, std::function<void()> main);
// Whether the caller is a simulated thread. All that follows requires it.
bool IsSimulated();
void AddToHash(std::uint64_t event);

std::uint64_t Random();
inline int Below(std::size_t limit) { return static_cast<int>(Random() % limit); }
inline bool OneIn(std::size_t odds) { return Below(odds) == 0; }
// Each order of magnitude is as likely as any other.
Time Between(Time least, Time most);
template <class Range>
auto& AnyOf(Range& range) {
  return *std::ranges::next(std::ranges::begin(range), Below(std::ranges::size(range)));
}

Time Now();
void Sleep(Time time);
// As with a futex. False if the deadline came first.
bool Wait(const void* address, Time deadline = kNever);
void Wake(const void* address, int most = std::numeric_limits<int>::max());
// Brings forward the deadlines of those who wait there.
void WakeBy(const void* address, Time deadline);
// Now and then lets others run, as a kernel would, and seldom for a long time.
void MaybePreempt();

// In the caller's process. The thread must be joined or detached.
Thread* Spawn(std::function<void()> body);
void Join(Thread* thread);
void Detach(Thread* thread);
Thread* CurrentThread();
void AtThreadExit(std::function<void()> task);
// A thread that holds a lock is not preempted, since the lock may be a static one. Pausing or
// killing its process would then stop all the others.
void CountLocks(int more);

}  // namespace shellcube::simulate
