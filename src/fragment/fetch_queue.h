// Brings memory into the cache a line at a time, from inside other work.
//
// A core has only a few dozen reads in flight, and waits or drops any more that it is asked for. A
// trickle of one line in about 3 ns arrives while it computes.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "fragment/bits.h"

namespace shellcube::fragment {

// The cache lines that have some rows of an array.
struct ChosenLines {
  const void* data = nullptr;  // It is never read, so it needn't stay mapped.
  std::size_t width = 1;
  const std::uint32_t* words = nullptr;  // Of 64 rows.
  const Word* masks = nullptr;           // If null, all of each word is wanted.
  std::size_t size = 0;
};

// Each fetches a few lines at once, unless that is null. It is never read, so it may have been
// freed. The second is for one from std::make_shared, whose counts lie just before it.
inline void FetchBytes(const void* object, std::size_t bytes) {
  const auto begin = reinterpret_cast<std::uintptr_t>(object);
  for (std::uintptr_t line = begin - (begin % 64); begin != 0 && line < begin + bytes; line += 64) {
    __builtin_prefetch(reinterpret_cast<const void*>(line));
    asm("");  // The compiler would drop a loop that only prefetches.
  }
}
inline void FetchShared(const void* object, std::size_t bytes) {
  constexpr std::size_t kCountBytes = 16;
  if (object == nullptr) return;
  FetchBytes(static_cast<const char*>(object) - kCountBytes, kCountBytes + bytes);
}

// Fetches the first few.
void FetchNow(const ChosenLines& lines);
// Queues them for this thread, as far as there is room.
void FetchLater(const ChosenLines& lines);
void ForgetFetches();

// A kernel has one while it runs, which keeps the thread's place in its queue in registers.
class Trickle {
 public:
  struct Queued {
    const char** next;
    const char** end;
  };

  Trickle() : own_(queued) {}
  Trickle(const Trickle&) = delete;
  Trickle& operator=(const Trickle&) = delete;
  ~Trickle() { queued.next = own_.next; }

  template <std::size_t kLines = 1>
  [[gnu::always_inline]] void Fetch() {
    static_assert(kLines <= kMostLines);
    if (own_.next >= own_.end) return;
#pragma GCC unroll 16
    for (std::size_t line = 0; line < kLines; ++line) __builtin_prefetch(own_.next[line]);
    own_.next += kLines;
  }

  static constexpr std::size_t kMostLines = 16;
  static inline constinit thread_local Queued queued{};

 private:
  Queued own_;
};

// For other kernels, about every twentieth of a microsecond.
inline void FetchSome() { Trickle().Fetch<Trickle::kMostLines>(); }

// Calls step(0) to step(count - 1), each of which takes a cycle or two.
template <class Step>
[[gnu::always_inline]] inline void WhileFetching(std::size_t count, const Step step) {
  Trickle trickle;
  std::size_t done = 0;
  for (; done + 8 <= count; done += 8) {
    trickle.Fetch();
#pragma GCC unroll 8
    for (std::size_t i = 0; i < 8; ++i) step(done + i);
  }
#pragma GCC unroll 1
  for (; done < count; ++done) step(done);
}

}  // namespace shellcube::fragment
