// Scans read a few lines of many arrays, so with small pages most of those reads also miss the
// processor's table of pages. See journal/one-store.md.
#pragma once

#include <chrono>
#include <cstddef>

namespace shellcube {

// For about so long, turns into huge pages those parts of the heap that are nearly all in memory
// anyway, and returns how many there are. Advising the whole heap would instead keep what is freed.
// Before Linux 6.1, or with no huge page to spare, it changes nothing. Thread-safety: any thread.
std::size_t JoinPages(std::chrono::milliseconds time);

}  // namespace shellcube
