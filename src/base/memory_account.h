// One account of all that a process has allocated, against its member's `memory_mib`.
//
// src/allocator draws on it before every `new`, so no caller has to. It refuses only allocations
// that are made inside a Work (base/work.h). A program without that allocator holds nothing as far
// as the account knows. Thread-safety: any thread.
#pragma once

#include <cstddef>
#include <cstdint>

namespace shellcube::memory {

// An allocation of this size is a checkpoint of its Work. Smaller ones are only counted, since
// libraries that can't be unwound make them. Filling one takes far longer than the checkpoint.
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

// The rest is for the allocator and for Work.

// What the thread has allocated and not yet told the account, plus kSizeableBytes. It starts out of
// range, so that a thread's first use arranges for its last to be told.
inline constexpr std::uint64_t kNewThread = std::uint64_t{1} << 62;
inline constinit thread_local std::uint64_t unsettled = kNewThread;

// The smallest allocation that calls Draw. It is 0 once small ones have taken a Work well past what
// it may have: unwinding a library is then the lesser risk.
inline constinit thread_local std::size_t least_drawn_bytes = kSizeableBytes;

// A change in what all Works hold.
void CountInWorks(std::int64_t bytes);
// Tells the account, and the thread's Work.
void Settle();
// Before an allocation, which it enters in the account. It may wait, or unwind the thread's Work.
void Draw(std::size_t bytes);

// After any allocation, for what wasn't drawn, and with a negative number after freeing.
inline void Count(std::int64_t bytes) {
  unsettled += static_cast<std::uint64_t>(bytes);
  if (unsettled > 2 * kSizeableBytes) [[unlikely]] {
    Settle();
  }
}

}  // namespace shellcube::memory
