// How far one disk can say that it is purged, though writes are slow or arrive late.
#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/error.h"
#include "proto/node.pb.h"
#include "store/file_name.h"

namespace shellcube::store {

using KeptFiles = std::shared_ptr<const absl::flat_hash_set<Digest>>;

// A file is suspect if the last order to clean didn't keep it, and its change had ended by the
// first order of the latest purge. Later changes can't have read the removed facts, so they hold
// nothing up. Thread-safety: any thread.
class PurgeProof {
 public:
  // Call it before deleting anything for the order.
  void BeginOrder(const pb::CleanRequest& order, KeptFiles keep);
  // Raises version() to the order's, and returns true, unless a suspect file is being written or is
  // among `left`, which is called with this object's lock held.
  bool EndOrder(const pb::CleanRequest& order, absl::FunctionRef<std::vector<FileName>()> left);

  // Refuses a suspect file, unless it is expected or a recovery's, which voids the proof.
  // After success of either of these, call EndWrite once the file is listed or gone.
  Status BeginWrite(const FileName& name);
  // See Store::Expecting.
  Status Expect(const FileName& name, std::uint64_t version);
  void EndWrite(const FileName& name);

  // For a disk that is found to have other files. It takes no lock.
  void Void() { version_ = 0; }
  // As pb::DiskStatus::purged_version.
  [[nodiscard]] std::uint64_t version() const { return version_; }

 private:
  [[nodiscard]] bool IsSuspect(const FileName& name) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Status Begin(const FileName& name, bool may_be_needed) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::atomic<std::uint64_t> version_ = 0;
  std::mutex mutex_;
  std::uint64_t ordered_version_ ABSL_GUARDED_BY(mutex_) = 0;
  std::uint64_t horizon_ ABSL_GUARDED_BY(mutex_) = 0;
  KeptFiles keep_ ABSL_GUARDED_BY(mutex_);
  std::vector<FileName> under_way_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace shellcube::store
