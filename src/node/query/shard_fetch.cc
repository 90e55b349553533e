#include "node/query/shard_fetch.h"

#include <algorithm>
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

bool HasAny(const OpenShard& shard, std::span<const std::string_view> ranges) {
  return std::ranges::any_of(shard.files, [&](const store::OpenFile& file) {
    const std::string_view all = file.mapping->view();
    return std::ranges::any_of(ranges, [&](std::string_view range) {
      return range.begin() >= all.begin() && range.begin() < all.end();
    });
  });
}

}  // namespace

ShardFetch::ShardFetch(DiskQueues& disks, CachedShards shards, std::weak_ptr<Asker> asker)
    : disks_(&disks), shards_(std::move(shards)), asker_(std::move(asker)) {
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
  bool are_all = true;
  for (const Result<ShardReading>& open : opened_) {
    auto resident = Residence::kResident;
    if (!open || (!IsPaging() && (*open)->residence == resident)) continue;
    are_all = false;
    if (IsPaging()) {
      (*open)->residence.compare_exchange_strong(resident, Residence::kUnknown);
    } else {
      disks_->Fill(*open);
    }
  }
  return are_all;
}

bool ShardFetch::Has(std::vector<std::string_view> ranges) {
  // While a slice waits, the cache may drop some of what it had.
  constexpr std::size_t kWaitsForAQuestion = 4;
  if (waits_ >= kWaitsForAQuestion * ++asked_) return true;
  ranges = Absent(std::move(ranges));
  if (ranges.empty()) return true;
  const auto owner = std::ranges::find_if(
      opened_, [&](const Result<ShardReading>& open) { return open && HasAny(**open, ranges); });
  if (owner == opened_.end()) return true;  // They are of a spill or a loan.
  ++waits_;
  wait_ = [disks = disks_, open = **owner, ranges = std::move(ranges), is_wanted = IsWanted(),
           then = Expect(reading_)](const QueryJob::Resume& resume) {
    disks->Read(open, ranges, is_wanted, then(resume));
  };
  return false;
}

void ShardFetch::Reset() { *this = ShardFetch(*disks_, std::move(shards_), std::move(asker_)); }

}  // namespace shellcube::node
