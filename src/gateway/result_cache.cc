#include "gateway/result_cache.h"

namespace shellcube::gateway {
namespace {

// So that one answer can't push out all the others.
constexpr std::size_t kLeastAnswers = 8;

}  // namespace

Result<Bytes> ResultCache::Get(std::uint64_t epoch, const std::string& key, Waiter& waiter,
                               absl::FunctionRef<Result<Bytes>()> compute) {
  const std::pair<std::uint64_t, std::string_view> name(epoch, key);
  std::unique_lock lock(mutex_);
  if (epoch > epoch_) {
    by_key_.clear();
    by_use_.clear();
    bytes_ = 0;
    epoch_ = epoch;
  }
  if (const auto found = by_key_.find(key); epoch == epoch_ && found != by_key_.end()) {
    by_use_.splice(by_use_.begin(), by_use_, found->second);
    return found->second->answer;
  }
  if (const auto [leader, leading] = running_.try_emplace(name); !leading) {
    const auto slot = leader->second.emplace_back(std::make_shared<Waiter::Slot<Bytes>>(waiter));
    lock.unlock();
    Bytes shared = SC_TRY(waiter.Take(*slot));
    return shared.owner ? shared : compute();
  }
  lock.unlock();
  Result<Bytes> answer = compute();

  lock.lock();
  const auto followers = running_.extract(name);
  if (answer && epoch == epoch_) Store({key, *answer});
  lock.unlock();
  for (const auto& follower : followers.mapped()) follower->Fill(answer.value_or(Bytes()));
  return answer;
}

void ResultCache::Store(Stored stored) {
  if (stored.bytes() > capacity_bytes_ / kLeastAnswers) return;
  bytes_ += stored.bytes();
  by_use_.push_front(std::move(stored));
  by_key_.emplace(by_use_.front().key, by_use_.begin());
  for (; bytes_ > capacity_bytes_; by_use_.pop_back()) {
    bytes_ -= by_use_.back().bytes();
    by_key_.erase(by_use_.back().key);
  }
}

std::size_t ResultCache::bytes() const {
  const std::scoped_lock lock(mutex_);
  return bytes_;
}

}  // namespace shellcube::gateway
