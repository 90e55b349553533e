#include "net/timers.h"

namespace shellcube::net {

std::function<void()> Timers::Add(Clock::time_point time, std::function<void()> task) {
  std::unique_lock lock(mutex_);
  if (stopped_) return [] {};
  const Key key(time, ++added_);
  tasks_.emplace(key, std::move(task));
  const bool is_sooner = time < looks_by_;
  if (is_sooner) looks_by_ = time;
  lock.unlock();
  if (is_sooner) loop_->Post([self = shared_from_this()] { self->RunDue(); });
  return [self = shared_from_this(), key] { self->Take(key); };
}

// A task is destroyed outside the lock, since it may own anything.
std::function<void()> Timers::Take(const Key& key) {
  const std::scoped_lock lock(mutex_);
  auto entry = tasks_.extract(key);
  return entry ? std::move(entry.mapped()) : nullptr;
}

void Timers::RunDue() {
  const auto now = Clock::now();
  std::unique_lock lock(mutex_);
  while (!tasks_.empty() && tasks_.begin()->first.first <= now) {
    const Key due = tasks_.begin()->first;
    lock.unlock();
    if (const auto task = Take(due)) task();
    lock.lock();
  }
  looks_by_ = tasks_.empty() ? Clock::time_point::max() : tasks_.begin()->first.first;
  if (tasks_.empty()) return;
  alarm_.expires_at(looks_by_);
  alarm_.async_wait([self = shared_from_this()](std::error_code error) {
    if (!error) self->RunDue();
  });
}

void Timers::Stop() {
  alarm_.cancel();
  std::unique_lock lock(mutex_);
  stopped_ = true;
  const auto dropped = std::exchange(tasks_, {});
  lock.unlock();
}

}  // namespace shellcube::net
