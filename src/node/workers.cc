#include "node/workers.h"

#include <pthread.h>

#include <thread>

#include "base/pace.h"

namespace shellcube::node {
namespace {

// Keeps a thread through a burst of tasks, and leaves an idle node none.
constexpr std::chrono::seconds kIdleLifetime{1};

}  // namespace

Workers::Workers(std::string name, std::size_t max_threads, Priority priority,
                 std::uint64_t max_attached_bytes)
    : name_(std::move(name)),
      max_threads_(max_threads),
      priority_(priority),
      max_attached_bytes_(max_attached_bytes) {}

Workers::~Workers() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  posted_.notify_all();
  ended_.wait(lock, [this] { return threads_ == 0; });
}

void Workers::Post(std::move_only_function<void()> task) {
  const std::scoped_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  if (tasks_.size() > idle_ && threads_ < max_threads_) {
    ++threads_;
    std::thread(&Workers::Work, this).detach();
  } else {
    posted_.notify_one();
  }
}

void Workers::Work() {
  pthread_setname_np(pthread_self(), name_.c_str());
  if (priority_ == Priority::kBackground) YieldToQueries();
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_;
    posted_.wait_for(lock, kIdleLifetime, [this] { return stopping_ || !tasks_.empty(); });
    --idle_;
    if (stopping_ || tasks_.empty()) break;
    auto task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
  }
  --threads_;
  ended_.notify_all();
}

}  // namespace shellcube::node
