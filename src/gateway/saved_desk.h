// What all backends' requests about saved objects share: see docs/internals/saved-objects.md.
#pragma once

#include <absl/base/thread_annotations.h>

#include <chrono>
#include <map>
#include <mutex>

#include "cluster/saved/saving.h"

namespace shellcube::gateway {

// Thread-safety: any thread but a network thread.
class SavedDesk {
 public:
  // `address` is the gateway's own.
  SavedDesk(cluster::Cluster& cluster, std::string address)
      : cluster_(cluster), address_(std::move(address)), sections_(cluster.network()) {}

  [[nodiscard]] cluster::Saving NewSaving() { return {cluster_, sections_, turn_}; }
  cluster::Sections& sections() { return sections_; }

  Result<pb::SaveReply> Progress(const pb::State& state, const pb::SavedProgressRequest& request);

  // Fails if a member has made something of that name in the group's schema.
  Status CheckNameIsFree(const pb::State& state, const pb::Shared& shared);

  // Asks the others among them, but for those that have lately been silent.
  Status AwaitOthers(const cluster::Nodes& gateways, const pb::AwaitSavedRequest& request,
                     bool this_one_too);

 private:
  using Clock = std::chrono::steady_clock;

  cluster::Cluster& cluster_;
  const std::string address_;
  cluster::Sections sections_;
  std::timed_mutex turn_;
  std::mutex mutex_;
  std::map<std::string, Clock::time_point> silent_since_ ABSL_GUARDED_BY(mutex_);  // By address.
};

}  // namespace shellcube::gateway
