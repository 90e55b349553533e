#include "base/byte_cost.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/file.h"

namespace shellcube {
namespace {

using namespace std::chrono_literals;

constexpr auto kLeastInterval = 100ms;  // The kernel's time comes in hundredths of a second.
constexpr auto kMostInterval = 2s;      // A longer gap is between two builds.
constexpr double kFading = 1 - (1.0 / 600);
// The assumed cost weighs as much as a sample whose traffic is 20 MB/s off the mean.
constexpr double kAssumedSquares = 0.02 * 0.02;

std::uint64_t SumOfFields(std::string_view line, std::initializer_list<std::size_t> places) {
  const std::vector<std::string_view> fields =
      absl::StrSplit(line, absl::ByAnyChar(" :"), absl::SkipEmpty());
  std::uint64_t sum = 0;
  for (const std::size_t place : places) {
    std::uint64_t number = 0;
    if (place < fields.size() && absl::SimpleAtoi(fields[place], &number)) sum += number;
  }
  return sum;
}

}  // namespace

MachineCounters MachineCounters::Parse(std::string_view stat, std::string_view interfaces) {
  constexpr std::size_t kSystem = 3;
  constexpr std::size_t kInterrupts = 6;
  constexpr std::size_t kSoftInterrupts = 7;
  constexpr std::size_t kStolen = 8;
  constexpr std::size_t kReceived = 1;
  constexpr std::size_t kSent = 9;
  const auto ticks = static_cast<std::int64_t>(SumOfFields(
      stat.substr(0, stat.find('\n')), {kSystem, kInterrupts, kSoftInterrupts, kStolen}));
  MachineCounters counters{.time = std::chrono::steady_clock::now(),
                           .kernel = std::chrono::nanoseconds(1s) / sysconf(_SC_CLK_TCK) * ticks};
  for (const std::string_view line : absl::StrSplit(interfaces, '\n')) {
    counters.network_bytes =
        std::max(counters.network_bytes, SumOfFields(line, {kReceived, kSent}));
  }
  return counters;
}

void ByteCost::Sample() {
  if (last_ && std::chrono::steady_clock::now() < last_->time + kLeastInterval) return;
  Add(MachineCounters::Parse(ReadFile("/proc/stat").value_or(""),
                             ReadFile("/proc/net/dev").value_or("")));
}

void ByteCost::Add(const MachineCounters& now) {
  const std::optional<MachineCounters> last = std::exchange(last_, now);
  if (!last || now.time > last->time + kMostInterval || now.network_bytes < last->network_bytes ||
      now.kernel == 0s || last->kernel == 0s) {
    return;
  }
  const std::chrono::duration<double, std::nano> span = now.time - last->time;
  const double traffic =
      static_cast<double>(now.network_bytes - last->network_bytes) / span.count();
  const double kernel = (now.kernel - last->kernel) / span;
  // Welford's update.
  const double deviation = traffic - mean_traffic_;
  weight_ = (weight_ * kFading) + 1;
  mean_traffic_ += deviation / weight_;
  mean_kernel_ += (kernel - mean_kernel_) / weight_;
  squares_ = (squares_ * kFading) + (deviation * (traffic - mean_traffic_));
  products_ = (products_ * kFading) + (deviation * (kernel - mean_kernel_));
}

double ByteCost::ns() const {
  const double slope =
      (products_ + (kAssumedSquares * (kAssumedNs - kLeastNs))) / (squares_ + kAssumedSquares);
  return std::clamp(kLeastNs + slope, kLeastNs, kMostNs);
}

}  // namespace shellcube
