// Finds out whether the process is starved of CPU, as by a quota or a busy neighbour.
#pragma once

#include <atomic>
#include <chrono>
#include <thread>

#include "node/storage/storage_service.h"
#include "proto/node.pb.h"

namespace shellcube::node {

// Now and then it spins until the whole process has had 10 ms of CPU time. So its own work doesn't
// make a node look slow, and a busy node hardly spins. Thread-safety: any thread.
class CpuTrial {
 public:
  // Trials are more frequent while the node stages or is judged slow, or the last was slow.
  explicit CpuTrial(const StorageService& storage);

  void Describe(pb::NodeStatus& status) const;

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr Clock::time_point kNever = Clock::time_point::max();

  void Run(const std::stop_token& stop);
  void Try(Clock::time_point due, bool is_doubtful);

  const StorageService& storage_;
  std::atomic<std::chrono::microseconds> last_;  // From when it was due.
  std::atomic<Clock::time_point> starved_since_ = kNever;
  std::jthread thread_;
};

}  // namespace shellcube::node
