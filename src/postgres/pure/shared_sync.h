// Lets processes that append to one file share their syncs: see journal/even-waits.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>

namespace shellcube::postgres {

// Put it in memory that the processes share. It holds no lock, so any of them may stop or die at
// any time. Thread-safety: any thread of any process.
class SharedSync {
 public:
  // Returns true once a sync of the file, which began after this call, has succeeded. That is
  // another's or `sync`, whose failure gives false and keeps its errno.
  // Requires: `inode` is of a file that the caller has open, and all its syncs go through here.
  bool Await(std::uint64_t inode, absl::FunctionRef<bool()> sync);

 private:
  // Rounds of syncing are numbered, and the numbers wrap.
  std::atomic<std::uint32_t> begun_ = 0;
  std::atomic<std::uint32_t> ended_ = 0;
  std::atomic<std::uint64_t> last_success_ = 0;  // Its round, and the low half of its inode.
  // Linux reports a lost write once to each descriptor, so another's success then proves nothing.
  std::atomic<bool> has_failed_ = false;
};

}  // namespace shellcube::postgres
