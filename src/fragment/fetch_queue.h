// Brings memory into the cache a few lines at a time, from inside other work.
//
// A core has only so many reads in flight. Asking for a block's worth at once stops it until they
// have all arrived, whereas a trickle arrives while it computes.
#pragma once

#include <algorithm>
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

void FetchNow(const ChosenLines& lines);

// Queues them for this thread. Their lists must last until FetchRest or ForgetFetches.
void FetchLater(const ChosenLines& lines);

// Kernels call this about every tenth of a microsecond.
void FetchSome();

// Fetches all that is queued, and paces the calls that follow by those since it was last called.
void FetchRest();
void ForgetFetches();

// Calls step(0) to step(count - 1), each of which takes about a cycle.
template <class Step>
[[gnu::always_inline]] inline void WhileFetching(std::size_t count, const Step step) {
  constexpr std::size_t kSteps = 256;
  for (std::size_t begin = 0; begin < count; begin += kSteps) {
    FetchSome();
    const std::size_t end = std::min(count, begin + kSteps);
#pragma GCC unroll 8
    for (std::size_t i = begin; i < end; ++i) step(i);
  }
}

}  // namespace shellcube::fragment
