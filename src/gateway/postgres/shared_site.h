// Brings the site's settings to the gateways that have no such file of their own, by way of the
// cluster's state. A gateway commits a file that it has seen change, or that the cluster lacks.
#pragma once

#include <filesystem>
#include <future>
#include <map>
#include <string>

#include "cluster/cluster.h"

namespace shellcube::gateway {

// Contents by name. No file and an empty one are the same.
using SiteContents = std::map<std::string, std::string>;

// Thread-safety: one thread at a time.
class SharedSite {
 public:
  // It records in `folder` which contents it has dealt with. Requires: that exists by the first
  // Share, and `cluster` outlives this.
  SharedSite(cluster::Cluster& cluster, std::filesystem::path folder)
      : cluster_(cluster), folder_(std::move(folder)) {}

  // The cluster's files, less any that this gateway has yet to take back.
  [[nodiscard]] SiteContents Offered(const pb::State& state) const;

  // Starts to commit what is new in this gateway's own files. Call it often, since a commit that
  // fails is tried again by a later call.
  Status Share(const pb::State& state, const SiteContents& own);

 private:
  [[nodiscard]] std::filesystem::path RecordOf(const std::string& name) const {
    return folder_ / (name + ".shared");
  }
  // Written before a commit, which may land after the file has been removed.
  [[nodiscard]] std::filesystem::path IntentOf(const std::string& name) const {
    return folder_ / (name + ".sharing");
  }
  [[nodiscard]] bool WasOwn(const std::string& name, const std::string& contents) const;

  cluster::Cluster& cluster_;
  const std::filesystem::path folder_;
  std::future<void> commit_;
};

}  // namespace shellcube::gateway
