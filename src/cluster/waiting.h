// Waiting, and trying again.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>
#include <thread>

#include "base/error.h"

#if defined(__GLIBCXX__) && !defined(_GLIBCXX_USE_PTHREAD_COND_CLOCKWAIT)
#error "Timed waits would follow the calendar: setting it back would stop leases and heartbeats."
#endif

namespace shellcube::cluster {

// Returns false, early, if a stop is requested.
inline bool Sleep(const std::stop_token& stop, std::chrono::milliseconds time) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, time, [] { return false; });
  return !stop.stop_requested();
}

// Calls start(callback), and waits for a result that is due within `patience`. A network that has
// stopped runs no timers, so the result may never come.
template <class T, class Start>
Result<T> Await(std::chrono::milliseconds patience, const Start& start) {
  auto promise = std::make_shared<std::promise<Result<T>>>();
  auto future = promise->get_future();
  start([promise](Result<T> result) { promise->set_value(std::move(result)); });
  if (future.wait_for(patience + std::chrono::milliseconds(300)) == std::future_status::timeout) {
    return Fail(code::kUnavailable, "the cluster did not answer in time");
  }
  return future.get();
}

// Repeats `attempt` while it fails with code::kUnavailable, for about `patience`. `on_wait` hears
// the first such failure.
template <class Attempt>
auto Persist(std::chrono::milliseconds patience, const Attempt& attempt,
             const std::function<void(const std::string&)>& on_wait = {}) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  for (bool first = true;; first = false) {
    auto result = attempt();
    if (result || !result.error().Is(code::kUnavailable) ||
        std::chrono::steady_clock::now() >= deadline) {
      return result;
    }
    if (first && on_wait) on_wait(result.error().cause);
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

}  // namespace shellcube::cluster
