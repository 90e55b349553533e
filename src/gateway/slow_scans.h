// Logs what the slowest scans waited for: see docs/internals/queries.md.
#pragma once

#include <atomic>
#include <cstdint>

#include "cluster/gather/dispatcher.h"
#include "proto/state.pb.h"

namespace shellcube::gateway {

// Thread-safety: any thread.
class SlowScans {
 public:
  void Note(const pb::State& state, const cluster::Gathered& gathered);

 private:
  std::atomic<double> usual_us_ = 0;
  std::atomic<cluster::Time> next_line_;
};

}  // namespace shellcube::gateway
