#include "node/query/shard_fetch.h"

#include <utility>

#include "base/paging.h"

namespace shellcube::node {

namespace {

// Gives what calls `resume` once `coming` has its value.
template <class T>
auto Expect(std::future<T>& coming) {
  const auto promise = std::make_shared<std::promise<T>>();
  coming = promise->get_future();
  return [promise](const QueryJob::Resume& resume) {
    return [promise, resume](T value) {
      promise->set_value(std::move(value));
      resume();
    };
  };
}

}  // namespace

ShardFetch::ShardFetch(DiskQueues& disks, const CachedShards& shards, const AskerPtr& asker)
    : disks_(&disks), shards_(shards), asker_(asker) {
  std::erase(shards_, nullptr);
}

DiskQueues::IsWanted ShardFetch::IsWanted() const {
  return [weak = asker_] {
    const AskerPtr asker = weak.lock();
    return asker && !asker->cancelled();
  };
}

Status ShardFetch::Open() {
  asked_ = 0;
  if (reading_.valid()) return reading_.get();
  if (opening_.valid()) {
    Result<ShardReading> open = opening_.get();
    opened_.push_back(open && *open == nullptr ? shards_[opened_.size()]->Open() : std::move(open));
  }
  while (opened_.size() < shards_.size()) {
    const std::shared_ptr<CachedShard>& shard = shards_[opened_.size()];
    Result<ShardReading> open = shard->IfOpen();
    if (open && *open == nullptr) {
      wait_ = [disks = disks_, shard, is_wanted = IsWanted(), then = Expect(opening_)](
                  const QueryJob::Resume& resume) { disks->Open(shard, is_wanted, then(resume)); };
      return Fail(code::kUnavailable, "a shard has yet to be opened");
    }
    opened_.push_back(std::move(open));
  }
  return {};
}

bool ShardFetch::IsResident() {
  const ShardReading& open = *opened_.front();
  auto resident = Residence::kResident;
  if (IsPaging()) {
    open->residence.compare_exchange_strong(resident, Residence::kUnknown);
    return false;
  }
  if (open->residence == resident) return true;
  disks_->Fill(open);
  return false;
}

bool ShardFetch::Has(std::vector<std::string_view> ranges) {
  // While a slice waits, the cache may drop some of what it had.
  constexpr std::size_t kWaitsForAQuestion = 4;
  if (waits_ >= kWaitsForAQuestion * ++asked_) return true;
  ranges = Absent(std::move(ranges));
  if (ranges.empty()) return true;
  ++waits_;
  wait_ = [disks = disks_, open = *opened_.front(), ranges = std::move(ranges),
           is_wanted = IsWanted(), then = Expect(reading_)](const QueryJob::Resume& resume) {
    disks->Read(open, ranges, is_wanted, then(resume));
  };
  return false;
}

void ShardFetch::Reset() {
  opened_.clear();
  opening_ = {};
  reading_ = {};
  waits_ = 0;
}

}  // namespace shellcube::node
