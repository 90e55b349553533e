// Reads just the needed parts of mapped files, for when they aren't all in memory.
//
// A fault on a mapped file reads megabytes around the page, as the device's read-ahead says. That
// is most of a run for the sake of one column, and it evicts the columns that are in use.
#pragma once

#include <atomic>
#include <string_view>

namespace shellcube {

namespace internal {
inline constinit std::atomic<bool> is_paging = false;
void StartReading(std::string_view bytes);
}  // namespace internal

// Announces that `bytes` are about to be read. It costs one load, unless the process is paging.
inline void WillRead(std::string_view bytes) {
  if (internal::is_paging.load(std::memory_order_relaxed)) internal::StartReading(bytes);
}

// Decides whether the process is paging. Call it every second or two, from one thread.
void ReviewPaging();

}  // namespace shellcube
