// The C library's threads, locks, clocks and randomness, as simulated threads see them. The C++
// library's are built on these, so the product's code needs no change.
#include <absl/cleanup/cleanup.h>
#include <linux/futex.h>
#include <netdb.h>
#include <pthread.h>
#include <sched.h>
#include <sys/syscall.h>

#include <cerrno>
#include <cstring>
#include <ctime>
#include <random>

#include "base/error.h"
#include "simulate/machine/replace.h"

namespace shellcube::simulate {
namespace {

constexpr Time kCalendarOffset = 1'800'000'000s;
constexpr int kCores = 2;

Time LengthOf(const timespec& time) {
  constexpr std::chrono::seconds kCentury = std::chrono::years(100);
  return std::min(std::chrono::seconds(time.tv_sec), kCentury) + Time(time.tv_nsec);
}

// A kernel's timers are a little late, and loops that wait for a time to have passed rely on it.
Time Deadline(clockid_t clock, const timespec* time, bool is_absolute = true) {
  if (time == nullptr) return kNever;
  const Time from = !is_absolute ? Now() : clock == CLOCK_REALTIME ? -kCalendarOffset : 0s;
  return std::max(from + LengthOf(*time), Now()) + 1us + Time(Below(100'000));
}

Time Read(clockid_t clock) {
  static Time process_time;  // A node spins until this has grown.
  if (clock == CLOCK_PROCESS_CPUTIME_ID) return process_time += 10ms;
  if (clock == CLOCK_THREAD_CPUTIME_ID) return 0s;
  return Now() + (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE ? kCalendarOffset : 0s);
}

bool TryLock(pthread_mutex_t* mutex) {
  auto& state = mutex->__data;
  auto* const self = reinterpret_cast<decltype(state.__list.__next)>(CurrentThread());
  const bool is_again = state.__kind == PTHREAD_MUTEX_RECURSIVE && state.__list.__next == self;
  if (state.__count > 0 && !is_again) return false;
  ++state.__count;
  state.__list.__next = self;
  CountLocks(1);
  return true;
}

void Lock(pthread_mutex_t* mutex) {
  while (!TryLock(mutex)) {
    mutex->__data.__lock = 1;
    Wait(mutex);
  }
}

void Unlock(pthread_mutex_t* mutex) {
  CountLocks(-1);
  if (--mutex->__data.__count == 0 && std::exchange(mutex->__data.__lock, 0) != 0) Wake(mutex);
}

int AwaitSignal(pthread_cond_t* condition, pthread_mutex_t* mutex, Time deadline) {
  Unlock(mutex);
  const bool was_signalled = Wait(condition, deadline);
  Lock(mutex);
  return was_signalled ? 0 : ETIMEDOUT;
}

// The number of readers, or -1 for a writer.
int& HoldersOf(pthread_rwlock_t* lock) { return *reinterpret_cast<int*>(lock); }

long Futex(const int* word, int operation, int value, const timespec* time) {
  const int command = operation & FUTEX_CMD_MASK;
  if (command == FUTEX_WAKE) return Wake(word, value), 0;
  SC_CHECK(command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET);
  if (*word != value) return Refuse(EAGAIN);
  const clockid_t clock =
      (operation & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  return Wait(word, Deadline(clock, time, command == FUTEX_WAIT_BITSET)) ? 0 : Refuse(ETIMEDOUT);
}

}  // namespace

// Threads.

SC_REPLACE(int, pthread_create, (Thread * *thread, void* options, void* (*body)(void*), void* data),
           (thread, options, body, data)) {
  *thread = Spawn([=] { body(data); });
  MaybePreempt();
  return 0;
}
SC_REPLACE(int, pthread_join, (Thread * thread, void** result), (thread, result)) {
  return Join(thread), 0;
}
SC_REPLACE(int, pthread_detach, (Thread * thread), (thread)) { return Detach(thread), 0; }
SC_REPLACE(Thread*, pthread_self, (), ()) { return CurrentThread(); }
SC_REPLACE(int, __cxa_thread_atexit, (void (*destroy)(void*), void* object, void* library),
           (destroy, object, library)) {
  return AtThreadExit([=] { destroy(object); }), 0;
}
SC_REPLACE(int, sched_yield, (), ()) { return Sleep(1us), 0; }
SC_REPLACE(int, sched_getaffinity, (pid_t id, size_t bytes, cpu_set_t* cores), (id, bytes, cores)) {
  std::memset(cores, 0, bytes);
  for (int core = 0; core < kCores; ++core) CPU_SET(core, cores);
  return 0;
}
SC_REPLACE(pid_t, gettid, (), ()) { return 1; }

// Locks and waits.

SC_REPLACE(int, pthread_mutex_lock, (pthread_mutex_t * mutex), (mutex)) {
  MaybePreempt();
  return Lock(mutex), 0;
}
SC_REPLACE(int, pthread_mutex_trylock, (pthread_mutex_t * mutex), (mutex)) {
  return TryLock(mutex) ? 0 : EBUSY;
}
SC_REPLACE(int, pthread_mutex_unlock, (pthread_mutex_t * mutex), (mutex)) {
  return Unlock(mutex), 0;
}

SC_REPLACE(int, pthread_cond_wait, (pthread_cond_t * condition, pthread_mutex_t* mutex),
           (condition, mutex)) {
  return AwaitSignal(condition, mutex, kNever);
}
SC_REPLACE(int, pthread_cond_clockwait,
           (pthread_cond_t * condition, pthread_mutex_t* mutex, clockid_t clock,
            const timespec* time),
           (condition, mutex, clock, time)) {
  return AwaitSignal(condition, mutex, Deadline(clock, time));
}
SC_REPLACE(int, pthread_cond_timedwait,
           (pthread_cond_t * condition, pthread_mutex_t* mutex, const timespec* time),
           (condition, mutex, time)) {
  const clockid_t clock = LengthOf(*time) > kCalendarOffset ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  return AwaitSignal(condition, mutex, Deadline(clock, time));
}
SC_REPLACE(int, pthread_cond_signal, (pthread_cond_t * condition), (condition)) {
  return Wake(condition, 1), 0;
}
SC_REPLACE(int, pthread_cond_broadcast, (pthread_cond_t * condition), (condition)) {
  return Wake(condition), 0;
}

SC_REPLACE(int, pthread_rwlock_rdlock, (pthread_rwlock_t * lock), (lock)) {
  while (HoldersOf(lock) < 0) Wait(lock);
  ++HoldersOf(lock);
  return CountLocks(1), 0;
}
SC_REPLACE(int, pthread_rwlock_wrlock, (pthread_rwlock_t * lock), (lock)) {
  while (HoldersOf(lock) != 0) Wait(lock);
  HoldersOf(lock) = -1;
  return CountLocks(1), 0;
}
SC_REPLACE(int, pthread_rwlock_unlock, (pthread_rwlock_t * lock), (lock)) {
  HoldersOf(lock) = std::max(HoldersOf(lock) - 1, 0);
  Wake(lock);
  return CountLocks(-1), 0;
}

SC_REPLACE(int, pthread_once, (pthread_once_t * once, void (*task)()), (once, task)) {
  enum : std::uint8_t { kNotRun, kRunning, kDone };  // As in the C library.
  while (*once == kRunning) Wait(once);
  if (*once == kDone) return 0;
  *once = kRunning;
  CountLocks(1);
  const absl::Cleanup end = [once] {
    if (*once == kRunning) *once = kNotRun;
    CountLocks(-1);
    Wake(once);
  };
  task();
  *once = kDone;
  return 0;
}

// Clocks.

SC_REPLACE(int, clock_gettime, (clockid_t clock, timespec* time), (clock, time)) {
  const Time now = Read(clock);
  *time = {.tv_sec = now / 1s, .tv_nsec = (now % 1s).count()};
  return 0;
}
SC_REPLACE(time_t, time, (time_t* copy), (copy)) {
  const time_t now = Read(CLOCK_REALTIME) / 1s;
  return copy == nullptr ? now : *copy = now;
}
SC_REPLACE(clock_t, clock, (), ()) { return 0; }
SC_REPLACE(int, clock_nanosleep, (clockid_t clock, int flags, const timespec* time, timespec* left),
           (clock, flags, time, left)) {
  return Wait(nullptr, Deadline(clock, time, flags == TIMER_ABSTIME)), 0;
}
SC_REPLACE(int, nanosleep, (const timespec* time, timespec* left), (time, left)) {
  return Simulated_clock_nanosleep(CLOCK_MONOTONIC, 0, time, left);
}

// Futures, latches and semaphores wait this way, and the C++ library may read clocks so.
SC_REPLACE(long, syscall, (long number, long a, long b, long c, long d, long e, long f),
           (number, a, b, c, d, e, f)) {
  switch (number) {
    case SYS_futex:
      return Futex(reinterpret_cast<int*>(a), static_cast<int>(b), static_cast<int>(c),
                   reinterpret_cast<timespec*>(d));
    case SYS_clock_gettime:
      return Simulated_clock_gettime(static_cast<clockid_t>(a), reinterpret_cast<timespec*>(b));
    case SYS_gettid:
      return Simulated_gettid();
    default:
      return Refuse(ENOSYS);
  }
}

// What would reach the real thread, or the real network.

SC_REPLACE(int, pthread_setname_np, (Thread * thread, const char* name), (thread, name)) {
  return 0;
}
SC_REPLACE(int, setpriority, (int kind, id_t id, int niceness), (kind, id, niceness)) { return 0; }
SC_REPLACE(int, sched_setscheduler, (pid_t id, int policy, void* options), (id, policy, options)) {
  return 0;
}
SC_REPLACE(int, madvise, (void* address, size_t bytes, int advice), (address, bytes, advice)) {
  return 0;
}
SC_REPLACE(int, timer_create, (clockid_t clock, void* event, void* timer), (clock, event, timer)) {
  return Refuse(EAGAIN);
}
SC_REPLACE(int, socket, (int domain, int type, int protocol), (domain, type, protocol)) {
  return Refuse(EACCES);
}
SC_REPLACE(int, getaddrinfo, (const char* host, const char* port, void* hints, void* found),
           (host, port, hints, found)) {
  return EAI_NONAME;
}

}  // namespace shellcube::simulate

void std::random_device::_M_init(const std::string& /*token*/) {}
void std::random_device::_M_fini() {}
std::random_device::result_type std::random_device::_M_getval() {
  return static_cast<result_type>(shellcube::simulate::Random());
}
