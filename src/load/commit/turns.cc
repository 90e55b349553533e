#include "load/commit/turns.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <thread>

#include "base/pace.h"

namespace shellcube::load {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

// For each part. They spread the parts' demands on any one node, and lengthen the load by as much:
// see journal/pacing.md.
constexpr milliseconds kBetweenStarts = 20ms;
constexpr milliseconds kBetweenFeeds = 125ms;
constexpr milliseconds kLookEvery = 50ms;
// Beyond this many, parts come closer together instead of later.
constexpr std::uint32_t kMostTurns = 1000;

// Parts with close numbers tend to run beside neighbouring nodes, which back each other up.
// Multiples of the golden ratio keep them apart, and cover the whole span evenly.
milliseconds Turn(std::uint32_t part, std::uint32_t parts, milliseconds gap, double scale) {
  const double place = std::fmod((part - 1) * std::numbers::phi, 1.0);
  return std::chrono::duration_cast<milliseconds>(gap * std::min(parts, kMostTurns) * place *
                                                  scale);
}

}  // namespace

milliseconds DelayToStart(std::uint32_t part, std::uint32_t parts) {
  return Turn(part, parts, kBetweenStarts, 1);
}

milliseconds DelayToFeed(std::uint32_t part, std::uint32_t parts, double share) {
  return Turn(part, parts, kBetweenFeeds, 1 - share);
}

void AwaitTurnToFeed(std::uint32_t part, std::uint32_t parts) {
  const auto began = std::chrono::steady_clock::now();
  while (std::chrono::steady_clock::now() < began + DelayToFeed(part, parts, BackgroundShare())) {
    std::this_thread::sleep_for(kLookEvery);
  }
}

}  // namespace shellcube::load
