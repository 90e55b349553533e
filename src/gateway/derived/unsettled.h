// A transaction commits in the cluster first, and then in its gateway's PostgreSQL. In between the
// two disagree about its tables, and the mirror must leave those alone.
#pragma once

#include <cstdint>
#include <mutex>
#include <set>

namespace shellcube::gateway {

// Thread-safety: any thread.
class Unsettled {
 public:
  void Add(std::uint32_t table) {
    const std::scoped_lock lock(mutex_);
    now_.insert(table);
    lately_.insert(table);
  }

  void Remove(std::uint32_t table) {
    const std::scoped_lock lock(mutex_);
    now_.extract(table);
  }

  // For the one mirror, which calls the first before it reads either side, and the second after.
  void StartLook() {
    const std::scoped_lock lock(mutex_);
    lately_ = {now_.begin(), now_.end()};
  }
  std::set<std::uint32_t> DuringLook() const {
    const std::scoped_lock lock(mutex_);
    return lately_;
  }

 private:
  mutable std::mutex mutex_;
  std::multiset<std::uint32_t> now_;
  std::set<std::uint32_t> lately_;
};

}  // namespace shellcube::gateway
