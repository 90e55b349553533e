// The lists of learned cuboids' cells that other nodes have sent to this one.
//
// Every feeder has a piece of nearly every cell, so the lists are many times their sum. They are
// merged as they come. A cuboid's then take at most about twice what its cells do, and go to disk
// only if even that is too much for the memory.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/restless_mutex.h"
#include "cube/size_limits.h"
#include "node/workers.h"
#include "proto/build.pb.h"
#include "store/file_name.h"

namespace shellcube::node {

// Thread-safety: any thread.
class CellPool {
 public:
  struct Key {
    std::uint64_t change = 0;
    std::uint64_t pool = 0;
    store::ShardName fragment;

    auto operator<=>(const Key&) const = default;
  };
  struct Options {
    std::uint64_t memory_bytes = 0;
    cube::BuildMemory merge_memory;
    std::size_t threads = 1;
    std::function<Result<Bytes>(const Bytes&)> spill;  // As Store::Spill.
  };
  using Lists = std::map<std::uint32_t, std::vector<Bytes>>;  // By cuboid.

  explicit CellPool(Options options);

  // Copies it, and never waits. So many `feeders` are expected to send a list of each cuboid.
  void Add(const Key& key, std::uint64_t feed, std::size_t feeders, std::string_view list);
  // Waits while there is too much in memory. It fails if the disks won't take the excess.
  Status AwaitRoom();

  // The sum of those feeds' lists. It is code::kUnavailable unless they were exactly `count`, or if
  // some have been merged with another feed's, as when its node failed and others did its work.
  Result<Lists> Get(const Key& key, const absl::flat_hash_set<std::uint64_t>& feeds,
                    std::uint64_t count);

  void Forget(const Key& key);
  void Drop(std::uint64_t change);

  // In memory and on disk.
  [[nodiscard]] std::uint64_t bytes() const;

 private:
  struct List {
    Bytes bytes;
    std::optional<std::uint64_t> feed;  // Unless it is a merge's result.
    bool is_spilled = false;            // Then it is mapped, so only a copy is read.
  };
  struct Heap {
    [[nodiscard]] std::uint64_t BytesOf(bool merged) const;

    std::vector<List> lists;
    std::uint64_t added_at = 0;
    bool is_busy = false;  // Its first lists are being merged or spilled.
  };
  struct Fragment {
    std::map<std::uint32_t, Heap> heaps;                       // By cuboid.
    absl::flat_hash_map<std::uint64_t, std::uint64_t> counts;  // Of lists, by feed.
    absl::flat_hash_set<std::uint64_t> merged_feeds;
    std::size_t feeders = 0;
    bool is_taken = false;  // Its builder now does the merging.
    Status status;
  };
  struct Place {
    std::shared_ptr<Fragment> fragment;
    Heap* heap = nullptr;
  };
  using Lock = std::unique_lock<RestlessMutex>;

  [[nodiscard]] Bytes Counted(std::string bytes) const;
  [[nodiscard]] bool is_crowded() const { return 4 * *in_memory_ > 3 * options_.memory_bytes; }
  [[nodiscard]] std::vector<Place> IdleHeaps() const;
  [[nodiscard]] std::optional<Place> NextToMerge() const;
  void Work();
  void Merge(Lock& lock, const Place& place);
  bool Spill(Lock& lock, bool only_merged);

  const Options options_;
  const std::shared_ptr<std::atomic<std::uint64_t>> in_memory_;  // Bytes.

  mutable RestlessMutex mutex_;  // Probes take it too.
  std::condition_variable_any changed_;
  std::map<Key, std::shared_ptr<Fragment>> fragments_;
  std::uint64_t additions_ = 0;
  std::size_t working_ = 0;
  Status spilled_;  // The last outcome.
  Workers workers_;
};

}  // namespace shellcube::node
