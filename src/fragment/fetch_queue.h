// Brings memory into the cache a few lines at a time, from inside other work.
//
// A core has only so many reads in flight. Asking for a block's worth at once stops it until they
// have all arrived, whereas a trickle arrives while it computes.
#pragma once

#include <cstddef>

namespace shellcube::fragment {

// Queues the bytes for this thread. They are never read, so they needn't stay mapped.
void FetchLater(const void* begin, std::size_t bytes);

// Kernels call this about every quarter of a microsecond.
void FetchSome();

// Fetches all that is queued, and paces the calls that follow by those since it was last called.
void FetchRest();

void FetchNow(const void* begin, std::size_t bytes);

}  // namespace shellcube::fragment
