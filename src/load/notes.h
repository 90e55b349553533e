// What the user should be told of files that were read all the same.
#pragma once

#include <mutex>
#include <set>
#include <string>
#include <vector>

namespace shellcube::load {

// Each is a sentence, and is kept once. Thread-safety: any number of threads may use one at once.
class Notes {
 public:
  void Add(std::string note) {
    const std::scoped_lock lock(mutex_);
    notes_.insert(std::move(note));
  }

  [[nodiscard]] std::vector<std::string> Sorted() const {
    const std::scoped_lock lock(mutex_);
    return {notes_.begin(), notes_.end()};
  }

 private:
  mutable std::mutex mutex_;
  std::set<std::string> notes_;
};

}  // namespace shellcube::load
