// One account of all that a process has allocated, against its member's `memory_mib`.
//
// src/allocator draws on it before every `new`, so no caller has to. It never refuses one, since
// libraries can't be unwound. It refuses only a WorkVector, inside a Work (base/work.h). A program
// without that allocator holds nothing as far as the account knows. Thread-safety: any thread.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/error.h"

namespace shellcube::memory {

// An allocation of this size is drawn before it is made, and smaller ones are only counted. Filling
// one takes far longer than drawing it.
inline constexpr std::size_t kSizeableBytes = 32 << 10;

// There is none until it is set.
void SetLimit(std::uint64_t bytes);
std::uint64_t Limit();

// What is allocated, to within kSizeableBytes a thread. Near the limit it also has whatever else
// was last found to be resident: stacks, C libraries' memory, and the allocator's waste.
std::uint64_t Held();

// What other processes of the member hold, which counts as held and as resident. It may give memory
// back. One thread at a time.
void SetHeldElsewhere(std::uint64_t bytes);

// Gives freed memory back to the system, and finds what else is resident. It takes milliseconds.
// The account does so itself before the process could come near its limit.
void GiveBack();
// Gives it back too, and drops what was last found to be resident if that is gone or the process is
// no longer near its limit. The account looks only as memory is allocated, so never while idle.
void Rest();
// For a process that is well within its limit. Most waste is gaps that only new allocations can
// fill, and while it is counted the cache makes none. It is measured again near the limit.
void ForgetSomeWaste();

// A change in what the builds that are running expect to take. They allocate outside any Work.
void CountInBuilds(std::int64_t bytes);

// The rest is for the allocator and for Work.

// What the thread has allocated and not yet told the account, plus kSizeableBytes. It starts out of
// range, so that a thread's first use arranges for its last to be told.
inline constexpr std::uint64_t kNewThread = std::uint64_t{1} << 62;
inline constinit thread_local std::uint64_t unsettled = kNewThread;

// The smallest allocation that is drawn. It is 0 once small ones have taken a Work well past what
// it may have.
inline constinit thread_local std::size_t least_drawn_bytes = kSizeableBytes;

// A change in what all Works hold.
void CountInWorks(std::int64_t bytes);
// Tells the account, and the thread's Work.
void Settle();
// Before an allocation, which it enters in the account. It may wait, and it fails as Work::Run
// describes, with nothing entered.
Status TryDraw(std::size_t bytes);
// The same for one that can't be refused. The Work's next checkpoint then stops it.
void Draw(std::size_t bytes);

// After any allocation, for what wasn't drawn, and with a negative number after freeing.
inline void Count(std::int64_t bytes) {
  unsettled += static_cast<std::uint64_t>(bytes);
  if (unsettled > 2 * kSizeableBytes) [[unlikely]] {
    Settle();
  }
}

}  // namespace shellcube::memory
