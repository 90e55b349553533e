// A stamp tells a batch, column, release or removal from any other of the same name or epoch, and
// says which of two came later, in any histories and clusters.
//
// What a cluster does is later than all that it has done or restored, whatever the clocks say. Only
// the deeds of clusters that knew nothing of each other are ordered by their clocks.
#pragma once

#include <chrono>
#include <cstdint>

#include "base/random_id.h"
#include "proto/state.pb.h"

namespace shellcube::cluster {

inline std::uint64_t NextStamp(pb::State& state) {
  // Two clusters that count on from the same stamp must not agree.
  constexpr std::uint64_t kLongestStepNs = 1'000'000'000;
  const std::uint64_t now_ns =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
  const std::uint64_t last = state.last_stamp();
  state.set_last_stamp(now_ns > last ? now_ns : last + 1 + (RandomId() % kLongestStepNs));
  return state.last_stamp();
}

}  // namespace shellcube::cluster
