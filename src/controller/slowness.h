// Tells a node, disk or link that is far slower than its peers. No I/O.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "proto/node.pb.h"

namespace shellcube::controller {

// The verdicts on one node. Thread-safety: one owner at a time.
class Slowness {
 public:
  // What one heartbeat showed of a node that answered.
  struct Sample {
    Slowness& slowness;
    const pb::NodeStatus& status;
    std::chrono::microseconds round_trip;
  };
  // Call it once for each round of heartbeats. What slows most nodes alike is blamed on none.
  static void Judge(std::span<const Sample> round);

  [[nodiscard]] bool of_cpu() const { return cpu_.is_slow; }
  [[nodiscard]] bool of_link() const { return link_.is_slow; }
  [[nodiscard]] std::vector<std::string> disks() const;  // Their paths.
  [[nodiscard]] bool any() const { return of_cpu() || of_link() || !disks().empty(); }
  // Past which a trial was bad in its last round, or 0 before the first.
  [[nodiscard]] std::uint64_t trial_limit_us() const { return trial_limit_us_; }

 private:
  struct Rule;
  struct Record {
    // A bad measurement is one sample, however many heartbeats repeat its `id`.
    void Add(const Rule& rule, bool is_bad, std::uint64_t id);

    std::uint64_t bad_samples = 0;  // The latest in the lowest bit.
    std::uint64_t last_id = 0;
    bool is_slow = false;
  };

  Record cpu_;
  Record link_;
  std::map<std::string, Record> disks_;
  std::uint64_t heartbeats_ = 0;
  std::uint64_t trial_limit_us_ = 0;
};

}  // namespace shellcube::controller
