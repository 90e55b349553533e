// The catalog, for one copy of the cluster. Another copy has the same certificates and keys, and
// may name the same etcd. So one key says whose they are, by Config::Anchors.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <vector>

#include "cluster/catalog/etcd.h"
#include "cluster/runtime/config.h"

namespace shellcube::cluster {

class OwnedCatalog final : public Catalog {
 public:
  OwnedCatalog(const Config& config, const net::Credentials& credentials);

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
  const bool is_sites_;
  const bool is_controllers_;
  std::vector<std::string> anchors_;
  std::atomic<std::uint64_t> claimed_at_ = 0;
};

}  // namespace shellcube::cluster
