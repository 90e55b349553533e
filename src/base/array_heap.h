// Memory for the cache's arrays, which are long and of any length.
//
// The general allocator rounds those up, and can't give an evicted one's memory back while its
// neighbours live. Here each array takes the smallest gap that it fits, and any gap can be given
// back. See journal/cache-memory.md. Thread-safety: any thread.
#pragma once

#include <absl/base/thread_annotations.h>

#include <cstddef>
#include <ext/malloc_allocator.h>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/restless_mutex.h"

namespace shellcube {

class ArrayHeap {
 public:
  static ArrayHeap& OfProcess();
  ~ArrayHeap();

  // It starts on a cache line, and is in the account of memory. Requires: the heap outlives it, and
  // the thread is outside any Work. It throws only if the system has no memory.
  std::shared_ptr<char> Make(std::size_t wanted_bytes);
  // Gives the system the memory of the gaps, if that is much beside the arrays'.
  void ReturnFreed();

 private:
  // `new` may evict or give memory back, and so come here again.
  template <class T>
  using Uncounted = __gnu_cxx::malloc_allocator<T>;
  using Gaps =
      std::map<char*, std::size_t, std::less<>, Uncounted<std::pair<char* const, std::size_t>>>;
  using BySize = std::pair<std::size_t, char*>;

  char* Take(std::size_t bytes);
  void Free(char* array, std::size_t bytes);
  void AddGap(char* begin, std::size_t bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns its length.
  std::size_t RemoveGap(Gaps::iterator gap) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  RestlessMutex mutex_;
  std::vector<std::span<char>, Uncounted<std::span<char>>> mappings_ ABSL_GUARDED_BY(mutex_);
  std::size_t used_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  Gaps gaps_ ABSL_GUARDED_BY(mutex_);  // No two touch.
  std::set<BySize, std::less<>, Uncounted<BySize>> by_size_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace shellcube
