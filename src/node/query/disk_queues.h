// Reads for scans, through a queue for each disk, so that all the disks work at once and no
// scanning thread waits for one: see docs/internals/storage.md#reading.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "node/query/query_parcels.h"
#include "store/store.h"

namespace shellcube::node {

// Each call returns at once. Its `done` is called on another thread, unless the queues have stopped
// or `is_wanted` says no when its turn comes. Whatever waits for a disk fails when the store gives
// that up. Thread-safety: any thread.
class DiskQueues {
 public:
  using IsWanted = std::function<bool()>;

  explicit DiskQueues(store::Store& store);
  ~DiskQueues();

  // It gives null if the shard would not stay open, since all that wait would each hold a copy.
  void Open(std::shared_ptr<CachedShard> shard, IsWanted is_wanted,
            std::function<void(Result<ShardReading>)> done);
  // Brings these parts of the shard's files into the page cache. Those that an earlier call has
  // brought aren't read again.
  void Read(const ShardReading& shard, const std::vector<std::string_view>& ranges,
            const IsWanted& is_wanted, std::function<void(Status)> done);
  // Reads all of the shard while its disks have nothing else to do, and then marks it as resident.
  // It gives up if the process begins to page.
  void Fill(const ShardReading& shard);

  // Drops what waits, and waits for what has begun. Later calls do nothing.
  void Stop();

 private:
  class Queue;

  void FillFrom(const ShardReading& shard, std::size_t file, std::size_t offset);

  store::Store& store_;
  std::vector<std::unique_ptr<Queue>> queues_;
};

}  // namespace shellcube::node
