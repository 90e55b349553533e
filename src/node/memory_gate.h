// Keeps the memory of all a node's builds within one budget.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <condition_variable>
#include <cstdint>
#include <mutex>

namespace shellcube::node {

// Admits work in order of arrival. Work larger than the budget runs alone. Thread-safety: any
// thread, but none may enter twice.
class MemoryGate {
 public:
  explicit MemoryGate(std::uint64_t budget_bytes) : budget_(budget_bytes) {}

  [[nodiscard]] std::uint64_t budget_bytes() const { return budget_; }

  // Waits for room, which is kept for as long as the result lives.
  [[nodiscard]] auto Enter(std::uint64_t bytes) {
    std::unique_lock lock(mutex_);
    const std::uint64_t ticket = tickets_++;
    changed_.wait(lock,
                  [&] { return ticket == admitted_ && (used_ == 0 || used_ + bytes <= budget_); });
    ++admitted_;
    used_ += bytes;
    changed_.notify_all();
    return absl::Cleanup([this, bytes] {
      const std::scoped_lock relock(mutex_);
      used_ -= bytes;
      changed_.notify_all();
    });
  }

 private:
  const std::uint64_t budget_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::uint64_t used_ = 0;
  std::uint64_t tickets_ = 0;
  std::uint64_t admitted_ = 0;
};

}  // namespace shellcube::node
