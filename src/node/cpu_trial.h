// Finds out whether the process is starved of CPU, as by a quota or a busy neighbour.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <thread>

namespace shellcube::node {

// Now and then it spins until the whole process has had 10 ms of CPU time. So its own work doesn't
// make a node look slow, and a busy node hardly spins. Thread-safety: any thread.
class CpuTrial {
 public:
  using Question = std::function<bool()>;

  // Trials are more frequent while either holds, or the last was slow.
  CpuTrial(Question is_staging, Question is_slow);

  // How long the last took, from when it was due.
  [[nodiscard]] std::chrono::microseconds last() const { return last_; }

 private:
  void Run(const std::stop_token& stop);

  const Question is_staging_;
  const Question is_slow_;
  std::atomic<std::chrono::microseconds> last_;
  std::jthread thread_;
};

}  // namespace shellcube::node
