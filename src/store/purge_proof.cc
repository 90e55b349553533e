#include "store/purge_proof.h"

#include <algorithm>
#include <utility>

#include "store/recovery_tag.h"

namespace shellcube::store {

bool PurgeProof::IsSuspect(const FileName& name) const {
  return ordered_version_ > 0 && (name.change < horizon_ || IsRecoveryTag(name.change)) &&
         !keep_->contains(name.digest);
}

void PurgeProof::BeginOrder(const pb::CleanRequest& order, KeptFiles keep) {
  const std::scoped_lock lock(mutex_);
  if (order.purged_version() < ordered_version_) return;
  // A catalog that has gone back gives ids again, and its orders have lower horizons.
  horizon_ = order.purged_version() > ordered_version_ ? order.horizon()
                                                       : std::min(horizon_, order.horizon());
  ordered_version_ = order.purged_version();
  keep_ = std::move(keep);
}

bool PurgeProof::EndOrder(const pb::CleanRequest& order,
                          absl::FunctionRef<std::vector<FileName>()> left) {
  const std::scoped_lock lock(mutex_);
  std::vector<FileName> names = left();
  names.insert(names.end(), under_way_.begin(), under_way_.end());
  for (const FileName& name : names) {  // NOLINT(readability-use-anyofallof): keeps the lock known.
    if (IsSuspect(name)) return false;
  }
  version_ = std::max(version_.load(), order.purged_version());
  return true;
}

Status PurgeProof::BeginWrite(const FileName& name) {
  const std::scoped_lock lock(mutex_);
  return Begin(name, IsRecoveryTag(name.change) || std::ranges::contains(under_way_, name));
}

Status PurgeProof::Expect(const FileName& name, std::uint64_t version) {
  const std::scoped_lock lock(mutex_);
  return Begin(name, version > ordered_version_);
}

Status PurgeProof::Begin(const FileName& name, bool may_be_needed) {
  if (IsSuspect(name)) {
    if (!may_be_needed)
      return Fail(code::kUnavailable, "a file arrived after its change had ended");
    Void();
  }
  under_way_.push_back(name);
  return {};
}

void PurgeProof::EndWrite(const FileName& name) {
  const std::scoped_lock lock(mutex_);
  under_way_.erase(std::ranges::find(under_way_, name));
}

}  // namespace shellcube::store
