// The catalog in a site's own etcd. A copy of the cluster's folders names the same etcd and the
// same keys, so one key says whose they are, by the controllers' addresses.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <vector>

#include "cluster/catalog/etcd.h"
#include "cluster/runtime/config.h"

namespace shellcube::cluster {

class SiteCatalog final : public Catalog {
 public:
  SiteCatalog(const Config& config, const net::Credentials& credentials);

  // code::kDenied, with nothing read or written, if the keys are another copy's.
  Result<Outcome> Apply(const Transaction& transaction) override;
  Result<LeaseId> Grant(std::chrono::seconds lifetime) override { return etcd_.Grant(lifetime); }
  Result<bool> Renew(LeaseId lease) override { return etcd_.Renew(lease); }
  Status Revoke(LeaseId lease) override { return etcd_.Revoke(lease); }

  // For a cluster that has moved. Deletes the keys if they are another copy's, but fails with
  // code::kConflict while one of its controllers leads.
  Status EvictOtherCopy();

 private:
  // Gives the revision at which the keys became this copy's.
  Result<std::uint64_t> Claim();
  [[nodiscard]] bool IsOurs(const Entry& owner) const;

  Etcd etcd_;
  std::vector<std::string> controllers_;
  std::atomic<std::uint64_t> claimed_at_ = 0;
};

}  // namespace shellcube::cluster
