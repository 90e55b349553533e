// Where a statement's scans stand in the nodes' queues. Nodes serve the oldest first, and these
// rules aim to end every statement at about the same age: see journal/even-waits.md.
#pragma once

#include <chrono>
#include <cstdint>

namespace shellcube::gateway {

// Of one session. It uses no clock. Thread-safety: one thread.
class Seniority {
 public:
  using Clock = std::chrono::steady_clock;

  // More than a statement's look-ups and stages. A loop or an extract then goes to the back again.
  static constexpr int kRequestsPerTurn = 16;

  // Call it once for each request. Gives the time as of which that queues.
  Clock::time_point TurnOf(std::uint64_t statement, Clock::time_point now);

 private:
  std::uint64_t statement_ = 0;
  int requests_left_ = 0;
  Clock::time_point turn_;
};

// For a request whose replies could have so many rows. It has several scans, or much merging and
// sending, still to come when it leaves the queue.
Seniority::Clock::duration HeadStart(double reply_rows, Seniority::Clock::duration typical_latency);

}  // namespace shellcube::gateway
