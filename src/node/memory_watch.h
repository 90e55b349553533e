// Tells whether a node's files fit in memory, sizes its cache, and gives freed memory back to the
// system. The allocator keeps it for a while, and for ever unless it is being called.
#pragma once

#include <chrono>
#include <cstdint>
#include <ctime>

#include "base/huge_pages.h"

namespace shellcube::node {

// Whether the machine's nodes store more than it can cache, as of the last Review. It doesn't
// depend on what is being read, so reading less doesn't end it. Thread-safety: any thread.
bool IsShortOfMemory();
// For ScanReply, as of the last Review. Nor does this depend on what is read.
std::uint32_t StandInPrice();

struct MemoryBytes {
  std::uint64_t limit = 0;      // The node's, apart from the page cache.
  std::uint64_t cached = 0;     // In its own cache.
  std::uint64_t cacheable = 0;  // Its part of what programs have left of the machine's.
  std::uint64_t freed = 0;      // Resident in this process, and not allocated.
};
std::uint64_t CacheLimitFor(const MemoryBytes& bytes);

class MemoryWatch {
 public:
  struct Options {
    std::size_t nodes_on_machine = 1;
    std::uint64_t limit_bytes = 0;  // For this node, apart from the page cache.
  };

  explicit MemoryWatch(const Options& options);

  // Call it every few seconds. While `is_cold`, files are read as if they didn't fit.
  void Review(std::uint64_t stored_bytes, bool is_cold = false);

 private:
  const Options options_;
  std::clock_t cpu_time_ = 0;
  std::size_t cached_bytes_ = 0;
  PageJoiner pages_;
  std::chrono::steady_clock::time_point reviewed_ = std::chrono::steady_clock::now();
};

}  // namespace shellcube::node
