#include "store/tether.h"

#include <thread>

namespace shellcube::store {

Tether::~Tether() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return running_ == 0; });
}

bool Tether::Run(std::move_only_function<void()> work) {
  const auto has_ended = std::make_shared<bool>(false);
  std::unique_lock lock(mutex_);
  if (is_cut_) return false;
  ++running_;
  const std::uint64_t cuts = cuts_;
  std::thread([this, has_ended, work = std::move(work)] mutable {
    {
      const Watchdog::Task watched(&watchdog_);
      work();
    }
    work = nullptr;
    const std::scoped_lock relock(mutex_);
    *has_ended = true;
    --running_;
    changed_.notify_all();
  }).detach();
  changed_.wait(lock, [&] { return *has_ended || cuts_ != cuts; });
  return *has_ended;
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
