#include "store/tether.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

namespace shellcube::store {
namespace {

// A cold scan's reads follow each other far sooner, and an idle node keeps no such thread.
constexpr std::chrono::milliseconds kLongestIdle{250};

}  // namespace

Tether::~Tether() {
  std::unique_lock lock(mutex_);
  is_ending_ = true;
  for (Idler* idler : idlers_) idler->wake.notify_one();
  changed_.wait(lock, [this] { return threads_ == 0; });
}

bool Tether::Run(std::move_only_function<void()> work) {
  const auto errand = std::make_shared<Errand>(std::move(work));
  const int niceness = getpriority(PRIO_PROCESS, gettid());
  std::unique_lock lock(mutex_);
  if (is_cut_) return false;
  const std::uint64_t cuts = cuts_;
  if (const auto found = std::ranges::find_last(idlers_, niceness, &Idler::niceness)) {
    found.front()->errand = errand;
    found.front()->wake.notify_one();
    idlers_.erase(found.begin());
  } else {
    std::thread(&Tether::Serve, this, niceness, errand).detach();
    ++threads_;
  }
  changed_.wait(lock, [&] { return errand->has_ended || cuts_ != cuts; });
  return errand->has_ended;
}

void Tether::Serve(int niceness, std::shared_ptr<Errand> first) {
  Idler self{.niceness = niceness, .errand = std::move(first)};
  std::unique_lock lock(mutex_, std::defer_lock);
  while (true) {
    {
      const Watchdog::Task watched(&watchdog_);
      self.errand->work();
    }
    self.errand->work = nullptr;
    lock.lock();
    std::exchange(self.errand, nullptr)->has_ended = true;
    changed_.notify_all();
    idlers_.push_back(&self);
    self.wake.wait_for(lock, kLongestIdle, [&] { return self.errand || is_ending_; });
    if (!self.errand) break;
    lock.unlock();
  }
  std::erase(idlers_, &self);
  --threads_;
  changed_.notify_all();
}

void Tether::Cut() {
  const std::scoped_lock lock(mutex_);
  is_cut_ = true;
  ++cuts_;
  changed_.notify_all();
}

void Tether::Mend() {
  const std::scoped_lock lock(mutex_);
  is_cut_ = false;
}

bool Tether::is_cut() const {
  const std::scoped_lock lock(mutex_);
  return is_cut_;
}

}  // namespace shellcube::store
