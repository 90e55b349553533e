// Scans read a few lines of many arrays, so with small pages most of those reads also miss the
// processor's table of pages. See journal/one-store.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <chrono>
#include <cstdint>
#include <span>

namespace shellcube {

// It allocates nothing. Requires: the range begins with a page.
std::size_t ResidentBytesOf(std::span<char> mapped);

// Gives the heap huge pages. With none to spare it changes nothing. Thread-safety: one owner.
class PageJoiner {
 public:
  // While so, the heap's new memory begins as huge pages, which is far cheaper than joining it. But
  // the kernel then also brings back what was freed, at a few megabytes a second.
  void SetGrowing(bool is_growing);
  // Turns into huge pages those parts that are mostly in memory anyway, from Linux 6.1 on. It
  // returns after about that long, and the next call goes on.
  void Join(std::chrono::milliseconds time);

 private:
  absl::flat_hash_set<std::uintptr_t> joined_;
  std::uintptr_t turn_ = 0;
  bool is_growing_ = false;
};

}  // namespace shellcube
