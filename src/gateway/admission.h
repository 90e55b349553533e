// Limits how many of a gateway's queries scan at once. The rest wait in order of arrival.
#pragma once

#include <chrono>
#include <list>
#include <memory>
#include <mutex>

#include "gateway/waiter.h"

namespace shellcube::gateway {

// Thread-safety: any thread.
class Admission {
 public:
  struct Release {
    void operator()(Admission* admission) const { admission->Leave(); }
  };
  using Place = std::unique_ptr<Admission, Release>;

  Admission(std::size_t places, std::chrono::milliseconds patience)
      : places_(places), patience_(patience) {}

  // code::kOverloaded if no place comes free within the patience.
  Result<Place> Enter(Waiter& waiter);

  [[nodiscard]] std::size_t running() const { return running_; }
  [[nodiscard]] std::size_t waiting() const;

 private:
  void Leave();

  const std::size_t places_;
  const std::chrono::milliseconds patience_;
  mutable std::mutex mutex_;
  std::atomic<std::size_t> running_ = 0;
  std::list<Waiter::Slot<void>*> queue_;
};

}  // namespace shellcube::gateway
