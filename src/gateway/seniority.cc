#include "gateway/seniority.h"

#include <algorithm>

namespace shellcube::gateway {
namespace {

// Of the typical latency. Wide statements took 0.1 to 0.4 of it longer than the others, who pay for
// any more than that.
constexpr double kLongestHeadStart = 0.25;
constexpr double kRowsOfTheLongest = 30'000;

}  // namespace

Seniority::Clock::time_point Seniority::TurnOf(std::uint64_t statement, Clock::time_point now) {
  if (statement != statement_ || requests_left_ == 0) {
    statement_ = statement;
    requests_left_ = kRequestsPerTurn;
    turn_ = now;
  }
  --requests_left_;
  return turn_;
}

Seniority::Clock::duration HeadStart(double reply_rows,
                                     Seniority::Clock::duration typical_latency) {
  return std::chrono::duration_cast<Seniority::Clock::duration>(
      typical_latency * kLongestHeadStart * std::min(reply_rows / kRowsOfTheLongest, 1.0));
}

}  // namespace shellcube::gateway
