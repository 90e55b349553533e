#include "simulate/machine/scheduler.h"

#include <algorithm>
#include <cmath>
#include <queue>
#include <unordered_map>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"
#include "simulate/machine/context.h"

namespace shellcube::simulate {

struct Thread {
  Context context;
  Process* process = nullptr;
  std::uint64_t id = 0;
  std::function<void()> body;
  std::vector<std::function<void()>> at_exit;
  bool has_ended = false;
  bool is_detached = false;
  int locks = 0;

  // Of its present wait.
  const void* address = nullptr;
  Time deadline = kNever;
  std::uint64_t alarm = 0;
  bool was_woken = false;
};

namespace {

constinit Thread* current = nullptr;

}  // namespace

class Scheduler {
 public:
  struct Alarm {
    Time time;
    std::uint64_t number;  // It is stale unless that is still its thread's.
    Thread* thread;

    auto operator<=>(const Alarm&) const = default;
  };

  void RunUntilDeath(const Process& first) {
    while (!first.is_dead()) {
      while (ready.empty()) RingNextAlarm();
      std::swap(AnyOf(ready), ready.back());
      Thread* thread = ready.back();
      ready.pop_back();
      if (!thread->process->is_running()) {
        thread->process->held_.push_back(thread);
        continue;
      }
      AddToHash(thread->id + now.count());
      current = thread;
      thread->context.Resume();
      current = nullptr;
      if (thread->has_ended && thread->is_detached) spare.push_back(thread);
    }
  }

  Thread* NewThread(Process& process, std::function<void()> body) {
    if (spare.empty()) spare.push_back(new Thread{.context = Context(RunThreads)});
    Thread* thread = spare.back();
    spare.pop_back();
    thread->context.ResetLocals();
    thread->process = &process;
    thread->id = ++numbers;
    thread->body = std::move(body);
    thread->has_ended = thread->is_detached = false;
    ready.push_back(thread);
    return thread;
  }

  void SetAlarm(Thread* thread, Time deadline) {
    thread->deadline = deadline;
    if (deadline != kNever) alarms.emplace(deadline, thread->alarm = ++numbers, thread);
  }

  void EndWait(Thread* thread, bool was_woken) {
    if (thread->address != nullptr) std::erase(waiting[thread->address], thread);
    thread->alarm = 0;
    thread->was_woken = was_woken;
    ready.push_back(thread);
  }

  std::uint64_t random = 0;
  std::uint64_t hash = 0;
  std::uint64_t numbers = 0;
  Time now = kStart;
  std::vector<Thread*> ready;
  std::vector<Thread*> spare;
  std::priority_queue<Alarm, std::vector<Alarm>, std::greater<>> alarms;
  std::unordered_map<const void*, std::vector<Thread*>> waiting;

 private:
  // One context serves one thread after another.
  static void RunThreads() {
    for (Thread* const thread = current;; thread->context.Suspend()) {
      std::exchange(thread->body, nullptr)();
      while (!thread->at_exit.empty()) {
        const auto task = std::move(thread->at_exit.back());
        thread->at_exit.pop_back();
        task();
      }
      thread->has_ended = true;
      Wake(thread);
    }
  }

  void RingNextAlarm() {
    if (alarms.empty()) Panic("every simulated thread waits for ever");
    const Alarm alarm = alarms.top();
    alarms.pop();
    if (alarm.thread->alarm != alarm.number) return;
    now = std::max(now, alarm.time);
    EndWait(alarm.thread, false);
  }
};

namespace {

Scheduler scheduler;

}  // namespace

Process& Process::Start(Host& host, std::function<void()> main) {
  auto* process = new Process(host);
  Detach(scheduler.NewThread(*process, [process, main = std::move(main)] {
    main();
    process->Kill();
  }));
  return *process;
}

Process& Process::Current() { return *current->process; }

void Process::Kill() {
  is_dead_ = true;
  for (const auto& task : std::exchange(on_death_, {})) task();
  Wake(this);
}

void Process::AwaitDeath() {
  while (!is_dead_) Wait(this);
}

void Process::Resume() {
  if (--pauses_ > 0) return;
  for (Thread* thread : std::exchange(held_, {})) scheduler.ready.push_back(thread);
}

std::uint64_t Simulate(std::uint64_t seed, std::function<void()> main) {
  static Host host{.name = "simulator"};
  scheduler.random = Mix(seed);
  scheduler.RunUntilDeath(Process::Start(host, std::move(main)));
  return scheduler.hash;
}

bool IsSimulated() { return current != nullptr; }

void AddToHash(std::uint64_t event) { scheduler.hash = Mix(scheduler.hash + event); }

std::uint64_t Random() { return Mix(scheduler.random += 0x9e3779b97f4a7c15); }

Time Between(Time least, Time most) {
  const double ratio = static_cast<double>(most.count()) / static_cast<double>(least.count());
  return std::chrono::duration_cast<Time>(least * std::pow(ratio, Below(1 << 20) * 0x1p-20));
}

Time Now() { return scheduler.now; }

void Sleep(Time time) { Wait(nullptr, Now() + time); }

bool Wait(const void* address, Time deadline) {
  Thread* const thread = current;
  thread->address = address;
  if (address != nullptr) scheduler.waiting[address].push_back(thread);
  scheduler.SetAlarm(thread, deadline);
  thread->context.Suspend();
  return thread->was_woken;
}

void Wake(const void* address, int most) {
  const auto found = scheduler.waiting.find(address);
  if (found == scheduler.waiting.end()) return;
  while (most > 0 && !found->second.empty()) {
    Thread* thread = AnyOf(found->second);
    if (!thread->process->is_dead()) --most;
    scheduler.EndWait(thread, true);
  }
}

void WakeBy(const void* address, Time deadline) {
  for (Thread* thread : scheduler.waiting[address]) {
    if (deadline < thread->deadline) scheduler.SetAlarm(thread, deadline);
  }
}

void MaybePreempt() {
  if (current->locks > 0 || !OneIn(8)) return;
  if (OneIn(200)) return Sleep(Between(10us, 20ms));
  if (scheduler.ready.empty()) return;
  scheduler.ready.push_back(current);
  current->context.Suspend();
}

Thread* Spawn(std::function<void()> body) {
  return scheduler.NewThread(Process::Current(), std::move(body));
}

void Join(Thread* thread) {
  while (!thread->has_ended) Wait(thread);
  Detach(thread);
}

void Detach(Thread* thread) {
  thread->is_detached = true;
  if (thread->has_ended) scheduler.spare.push_back(thread);
}

Thread* CurrentThread() { return current; }
void AtThreadExit(std::function<void()> task) { current->at_exit.push_back(std::move(task)); }
void CountLocks(int more) { current->locks += more; }

}  // namespace shellcube::simulate
