// Counts what this process does for queries, so that a slow request can say what it waited for.
// Thread-safety: any thread.
#pragma once

#include <chrono>
#include <cstdint>

#include "proto/query.pb.h"

namespace shellcube::node {

// The totals at the moment when it is made.
class Effort {
 public:
  Effort();

  static void CountScanning(std::chrono::nanoseconds time);
  static void CountMerging(std::chrono::nanoseconds time, std::uint64_t bytes);

  [[nodiscard]] pb::Stay Since() const;

 private:
  std::chrono::steady_clock::time_point time_ = std::chrono::steady_clock::now();
  std::chrono::microseconds cpu_;
  std::chrono::nanoseconds scanning_;
  std::chrono::nanoseconds merging_;
  std::uint64_t merged_bytes_;
};

}  // namespace shellcube::node
