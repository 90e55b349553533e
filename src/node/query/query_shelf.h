// Lets many nodes each ask for one piece of the same partial answer, which is worked out once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "node/query/query_asker.h"

namespace shellcube::node {

// Pieces wait here until they are asked for. It is only a cache: a piece that has been taken or
// dropped is worked out again, with all the others. Thread-safety: any thread.
class PieceShelf {
 public:
  using Clock = std::chrono::steady_clock;

  // Requires: it outlives the askers that it gives, and the calls' network.
  explicit PieceShelf(std::uint64_t most_bytes) : most_bytes_(most_bytes) {}

  // Answers the call, now or later, with the piece that its last cut names. Gives null, unless the
  // whole partial has yet to be started for the asker that it gives. That asker is cancelled once
  // all the calls are.
  [[nodiscard]] AskerPtr Take(const pb::Piece& piece, const cluster::Payload& cuboid,
                              const std::shared_ptr<net::Call>& call);

  // Drops the pieces that have been ready since before `time`.
  void DropOlderThan(Clock::time_point time);
  [[nodiscard]] std::uint64_t bytes() const;

 private:
  class Whole;

  struct Waiting {
    std::uint32_t index = 0;
    std::shared_ptr<net::Call> call;
  };
  struct Entry {
    std::shared_ptr<Whole> whole;  // Until it is ready.
    std::vector<Waiting> waiting;
    absl::flat_hash_map<std::uint32_t, net::Reply<pb::ScanReply>> pieces;
    Clock::time_point ready;

    [[nodiscard]] std::uint64_t bytes() const;
  };

  void Forget(const Digest& key, const net::Call* call);
  // Gives the calls that wait for `whole`. The other pieces stay, if they fit.
  std::vector<Waiting> Settle(const Digest& key, const Whole* whole,
                              const std::vector<net::Reply<pb::ScanReply>>& pieces);

  const std::uint64_t most_bytes_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<Digest, Entry> entries_;
};

}  // namespace shellcube::node
