// Keeps all a node's builds within its cores and one budget of memory.
#pragma once

#include <algorithm>
#include <cmath>
#include <condition_variable>
#include <cstdint>
#include <memory>
#include <mutex>

#include "base/free_memory.h"
#include "base/memory_account.h"
#include "base/memory_shares.h"
#include "base/pace.h"
#include "base/work.h"

namespace shellcube::node {

// Of so many. Work that rests keeps its memory from the cache, and so does each thread's allocator.
// So no more begins than the budget can drive. Half of it may be waiting for a disk or a peer.
inline std::size_t UsefulThreads(std::size_t cores) {
  const double driven = std::ceil(2 * BackgroundShare() * static_cast<double>(cores));
  return std::min(static_cast<std::size_t>(driven), cores);
}

// Admits work in order of arrival. Work runs alone if it is larger than the budget, or memory is
// short. More work at once than fills the cores would finish no sooner, and every fresh page that
// it touches costs a fault. Thread-safety: any thread, but none may hold two passes.
class BuildGate {
 public:
  // Gives its room back when it is reset or destroyed.
  using Pass = std::shared_ptr<void>;

  BuildGate(std::size_t cores, std::uint64_t budget_bytes) : cores_(cores), budget_(budget_bytes) {}

  [[nodiscard]] std::uint64_t budget_bytes() const { return budget_; }
  // What work that runs alone should keep within.
  [[nodiscard]] std::uint64_t most_bytes() const { return budget_ / 2 * 3; }

  // `cores` is how many the work keeps busy.
  [[nodiscard]] Pass Enter(std::uint64_t bytes, std::size_t cores = 1) {
    std::unique_lock lock(mutex_);
    const std::uint64_t ticket = tickets_++;
    changed_.wait(lock, [&] {
      if (ticket != admitted_) return false;
      // Those that are running may have allocated nothing yet. Asking evicts, so it comes last.
      return busy_ == 0 || (busy_ < UsefulThreads(cores_) && used_ + bytes <= budget_ &&
                            !MemoryShares::IsShort(used_ + bytes));
    });
    ++admitted_;
    busy_ += cores;
    used_ += bytes;
    changed_.notify_all();
    lock.unlock();
    memory::CountInBuilds(static_cast<std::int64_t>(bytes));
    // Large queries give way. The build goes ahead regardless, since it is within its own share.
    MakeRoom(bytes);
    return {this, [bytes, cores, passing = std::make_shared<MemoryShares::Passing>()](
                      BuildGate* gate) { gate->Leave(bytes, cores); }};
  }

 private:
  void Leave(std::uint64_t bytes, std::size_t cores) {
    memory::CountInBuilds(-static_cast<std::int64_t>(bytes));
    // Where one piece of work fills the budget, the allocator's reserve would double it.
    if (bytes > budget_ / 2) ReturnFreedMemory();
    const std::scoped_lock lock(mutex_);
    busy_ -= cores;
    used_ -= bytes;
    changed_.notify_all();
  }

  const std::size_t cores_;
  const std::uint64_t budget_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::size_t busy_ = 0;
  std::uint64_t used_ = 0;
  std::uint64_t tickets_ = 0;
  std::uint64_t admitted_ = 0;
};

}  // namespace shellcube::node
