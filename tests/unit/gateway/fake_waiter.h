#pragma once

#include <latch>
#include <thread>

#include "gateway/waiter.h"

namespace shellcube::gateway {

// Polls, and lets a test see that it is waiting.
class FakeWaiter final : public Waiter {
 public:
  [[nodiscard]] std::function<void()> Waker() const override {
    return [] {};
  }

  Status Wait(Clock::time_point /*deadline*/) override {
    if (!waiting.try_wait()) waiting.count_down();
    std::this_thread::sleep_for(std::chrono::microseconds(100));
    return cancelled ? Fail(code::kCancelled, "cancelled") : Status();
  }

  std::latch waiting{1};
  std::atomic<bool> cancelled = false;
};

}  // namespace shellcube::gateway
