// Tasks that wait for a time. Only src/net includes this.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <utility>

#include "net/connection.h"

namespace shellcube::net {

// Most are cancelled soon after they are added, so they share one alarm, and the loop is woken only
// to bring it forward. Thread-safety: any thread, but Stop only on the loop's.
class Timers : public std::enable_shared_from_this<Timers> {
 public:
  explicit Timers(std::shared_ptr<Loop> loop) : loop_(std::move(loop)), alarm_(loop_->io) {}

  // `task` runs on the loop's thread. The returned function cancels it.
  std::function<void()> Add(Clock::time_point time, std::function<void()> task);
  // Drops the tasks, and any that come later.
  void Stop();

 private:
  using Key = std::pair<Clock::time_point, std::uint64_t>;

  void RunDue();
  std::function<void()> Take(const Key& key);

  const std::shared_ptr<Loop> loop_;
  asio::steady_timer alarm_;

  std::mutex mutex_;
  absl::btree_map<Key, std::function<void()>> tasks_;
  Clock::time_point looks_by_ = Clock::time_point::max();  // RunDue will have been called by then.
  std::uint64_t added_ = 0;
  bool stopped_ = false;
};

}  // namespace shellcube::net
