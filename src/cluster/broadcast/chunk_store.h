// The chunks that one process can find by their names: those in use, and those used lately.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/linked_hash_map.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/bytes.h"

namespace shellcube::cluster {

// Thread-safety: one owner at a time.
class ChunkStore {
 public:
  using Time = std::chrono::steady_clock::time_point;

  // Beyond `most_kept_bytes`, it has only what is in use.
  explicit ChunkStore(std::uint64_t most_kept_bytes) : most_kept_bytes_(most_kept_bytes) {}

  std::optional<Bytes> Find(const Digest& name, Time now);
  // It can be found for as long as the result lives.
  [[nodiscard]] Bytes Lend(const Digest& name, const Bytes& chunk);
  // The same, and afterwards while there is room. Requires: the chunk's owner has little else.
  Bytes Keep(const Digest& name, const Bytes& chunk, Time now);

  // Stops keeping what was last used before `time`.
  void ForgetUnusedSince(Time time);
  [[nodiscard]] std::uint64_t kept_bytes() const { return kept_bytes_; }

 private:
  struct Lent {
    std::string_view view;
    std::weak_ptr<const void> owner;
  };
  struct Kept {
    Bytes chunk;
    Time used;
  };

  void ForgetOldest();

  const std::uint64_t most_kept_bytes_;
  absl::flat_hash_map<Digest, Lent> lent_;
  std::size_t next_sweep_size_ = 0;
  absl::linked_hash_map<Digest, Kept> kept_;  // The least recently used first.
  std::uint64_t kept_bytes_ = 0;
};

}  // namespace shellcube::cluster
