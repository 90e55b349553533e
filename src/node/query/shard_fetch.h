// Gets the shards ready for one step of a job, which stands aside whenever a disk must be read.
#pragma once

#include <future>
#include <memory>
#include <string_view>
#include <utility>
#include <vector>

#include "node/query/disk_queues.h"
#include "node/query/query_asker.h"
#include "node/query/query_scheduler.h"

namespace shellcube::node {

// After Open or Has has said that something is missing, the step must end, give the scheduler
// TakeWait(), and ask the same questions again when it is resumed. Thread-safety: one owner.
class ShardFetch {
 public:
  // Null shards are left out.
  ShardFetch(DiskQueues& disks, CachedShards shards, std::weak_ptr<Asker> asker);

  // Tries to open them all. It fails if it must wait, or if a disk failed in what Has waited for.
  Status Open();
  // These require that it has.
  [[nodiscard]] Result<ShardReading> first() const { return opened_.front(); }
  // Whether all that were opened are taken to be in memory, so that Has needn't be asked.
  bool IsResident();
  // Whether these parts of one shard's files are in memory. It says yes all the same once they have
  // been evicted again several times, so that the step ends.
  bool Has(std::vector<std::string_view> ranges);

  [[nodiscard]] bool must_wait() const { return wait_ != nullptr; }
  QueryJob::Wait TakeWait() { return std::exchange(wait_, nullptr); }
  // Lets go of the shards' files, and starts afresh.
  void Reset();

 private:
  [[nodiscard]] DiskQueues::IsWanted IsWanted() const;

  DiskQueues* disks_;
  CachedShards shards_;
  std::weak_ptr<Asker> asker_;
  std::vector<Result<ShardReading>> opened_;  // For the first few shards.
  std::future<Result<ShardReading>> opening_;
  std::future<Status> reading_;
  QueryJob::Wait wait_;
  std::size_t asked_ = 0;  // Calls of Has, in this try.
  std::size_t waits_ = 0;
};

}  // namespace shellcube::node
