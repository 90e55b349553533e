// Reads just the needed parts of mapped files, for when they don't all fit in memory.
//
// A fault on a mapped file reads megabytes around the page, as the device's read-ahead says. That
// warms a cache that can hold everything. In one that can't, it reads most of a run for the sake of
// one column, and evicts the columns that are in use.
//
// Thread-safety: any thread.
#pragma once

#include <atomic>
#include <string_view>
#include <vector>

namespace shellcube {

namespace internal {
inline constinit std::atomic<bool> is_paging = false;
void StartReading(std::string_view bytes);
}  // namespace internal

// Says whether the process's files outgrow the memory that can cache them. At first they don't.
void SetPaging(bool is_paging);
inline bool IsPaging() { return internal::is_paging.load(std::memory_order_relaxed); }

// Announces that `bytes` are about to be read. It is cheap, unless the process is paging.
inline void WillRead(std::string_view bytes) {
  if (IsPaging()) internal::StartReading(bytes);
}

// These take parts of mapped files, in any order.
// Those that have a page which isn't in memory, ascending. It never waits for a disk. It counts as
// a use of the others.
std::vector<std::string_view> Absent(std::vector<std::string_view> ranges);
// Reads them all at once, and waits. Neighbours become one read, with any short gap between them.
// A page that can't be read raises SIGBUS. Requires: they are of one mapping.
void ReadIn(std::vector<std::string_view> ranges);

// Marks a mapping whose readers announce what they read. While the process is paging, a fault on it
// reads only its own page. Requires: `mapping` starts on a page, and outlives this object.
class SparselyRead {
 public:
  explicit SparselyRead(std::string_view mapping);
  SparselyRead(const SparselyRead&) = delete;
  SparselyRead& operator=(const SparselyRead&) = delete;
  ~SparselyRead();
};

}  // namespace shellcube
