#include "base/free_memory.h"

#include <mimalloc.h>

#include <mutex>

#include "base/array_heap.h"
#include "base/restless_mutex.h"

#pragma weak mi_collect

namespace shellcube {

bool ReturnFreedMemory() {
  if (mi_collect == nullptr) return false;
  // The allocator would return at once, with nothing done, while another thread is at it.
  static constinit RestlessMutex mutex;
  const std::scoped_lock lock(mutex);
  mi_collect(true);
  ArrayHeap::OfProcess().ReturnFreed();
  return true;
}

}  // namespace shellcube
