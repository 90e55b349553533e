#include "net/turns.h"

#include <algorithm>
#include <asio/post.hpp>

namespace shellcube::net {
namespace {

using Clock = std::chrono::steady_clock;

// Well within the least time that a probe is given.
constexpr Clock::duration kLongestTurn = std::chrono::milliseconds(10);

}  // namespace

void Turns::Begin(std::function<void()> task) {
  beginning_.push_back(std::move(task));
  if (!std::exchange(is_due_, true)) Yield();
}

void Turns::Continue(std::function<void()> task) {
  continuing_.push_back(std::move(task));
  if (!std::exchange(is_due_, true)) Yield();
}

void Turns::Yield() {
  asio::post(io_, [this, now = Clock::now()] { Run(now); });
}

void Turns::Run(Clock::time_point yielded) {
  const Clock::time_point began = Clock::now();
  const Clock::time_point until = began + std::min(began - yielded, kLongestTurn);
  do {
    Queue& queue = continuing_.empty() ? beginning_ : continuing_;
    const std::function<void()> task = std::move(queue.front());
    queue.pop_front();
    task();
    is_due_ = !continuing_.empty() || !beginning_.empty();
  } while (is_due_ && Clock::now() < until);
  if (is_due_) Yield();
}

}  // namespace shellcube::net
