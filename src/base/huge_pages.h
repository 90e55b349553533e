// Scans read a few lines of many arrays, so with small pages most of those reads also miss the
// processor's table of pages. See journal/one-store.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <chrono>
#include <cstdint>

namespace shellcube {

// Turns into huge pages those parts of the heap that are mostly in memory anyway. Advising the
// whole heap would instead have the kernel bring back what is freed. Before Linux 6.1, or with no
// huge page to spare, it changes nothing. Thread-safety: one owner.
class PageJoiner {
 public:
  // Returns after about that long, and the next call goes on.
  void Join(std::chrono::milliseconds time);

 private:
  absl::flat_hash_set<std::uintptr_t> joined_;
};

}  // namespace shellcube
