// Keeps a disk that hangs from taking the threads that use it.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/error.h"
#include "store/watchdog.h"

namespace shellcube::store {

// Work on a disk runs on another thread, and the caller waits until it ends or the tether is cut.
// Such a thread stays a moment for more, since starting one takes longer than most reads.
// Thread-safety: any thread.
class Tether {
 public:
  Tether() = default;
  Tether(const Tether&) = delete;
  Tether& operator=(const Tether&) = delete;
  // Waits for the work that was left behind.
  ~Tether();

  // The Result of `work`, or code::kIo if the tether is cut first.
  // Requires: `work` owns what it uses, but for what outlives the tether.
  template <class Work>
  std::invoke_result_t<Work> Await(Work work) {
    const auto outcome = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
    if (Run([outcome, work = std::move(work)] { *outcome = work(); })) return *std::move(*outcome);
    return Fail(code::kIo, "a disk hangs", "Check the disk.");
  }

  // Releases all who wait, and refuses new work until Mend.
  void Cut();
  void Mend();
  [[nodiscard]] bool is_cut() const;
  // All its work answers to this.
  Watchdog& watchdog() { return watchdog_; }

 private:
  struct Errand {
    std::move_only_function<void()> work;
    bool has_ended = false;
  };
  struct Idler {
    int niceness = 0;  // Its first caller's. It can't be lowered again, so it serves only the like.
    std::shared_ptr<Errand> errand;
    std::condition_variable wake;
  };

  // Whether it ended.
  bool Run(std::move_only_function<void()> work);
  void Serve(int niceness, std::shared_ptr<Errand> first);

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::size_t threads_ = 0;
  std::vector<Idler*> idlers_;  // The latest last.
  bool is_ending_ = false;
  bool is_cut_ = false;
  std::uint64_t cuts_ = 0;
  Watchdog watchdog_;
};

}  // namespace shellcube::store
