// What this machine spends on a byte that it sends or receives.
//
// That is about 1 ns on a real network and 30 in a virtual machine's tunnel. Most of it is the work
// of the kernel and the host, which no thread's clock shows. So it is measured from the whole
// machine's counters.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string_view>

namespace shellcube {

struct MachineCounters {
  std::chrono::steady_clock::time_point time;
  std::chrono::nanoseconds kernel{};  // On all cores, with interrupts and the host's time.
  // Both ways, on the busiest interface. A sum would count a tunnel's bytes twice.
  std::uint64_t network_bytes = 0;

  // From the contents of /proc/stat and /proc/net/dev. What they lack stays 0.
  static MachineCounters Parse(std::string_view stat, std::string_view interfaces);
};

// Fits a line to the last minute's kernel time and traffic. Its slope is the cost, and whatever
// else keeps the kernel busy is its intercept. Thread-safety: one owner at a time.
class ByteCost {
 public:
  // Encrypting and copying, which the kernel doesn't count.
  static constexpr double kLeastNs = 1;
  static constexpr double kAssumedNs = 10;  // Until the traffic has varied enough to tell.
  static constexpr double kMostNs = 40;

  // Reads the machine's counters, at most ten times a second.
  void Sample();
  void Add(const MachineCounters& now);

  [[nodiscard]] double ns() const;

 private:
  std::optional<MachineCounters> last_;
  // Of bytes and of the kernel's nanoseconds, each for one nanosecond. Older samples fade.
  double weight_ = 0;
  double mean_traffic_ = 0;
  double mean_kernel_ = 0;
  double squares_ = 0;
  double products_ = 0;
};

}  // namespace shellcube
