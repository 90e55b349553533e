// The catalog, through etcd's JSON gateway and mutual TLS.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/catalog/catalog.h"
#include "cluster/runtime/http.h"
#include "net/rpc.h"

namespace shellcube::cluster {

class Etcd final : public Catalog {
 public:
  // Every key gets `key_prefix`, so that clusters can share a site's etcd.
  Etcd(std::vector<std::string> urls, net::Credentials credentials, std::string key_prefix);

  Result<Outcome> Apply(const Transaction& transaction) override;
  Result<LeaseId> Grant(std::chrono::seconds lifetime) override;
  Result<bool> Renew(LeaseId lease) override;
  Status Revoke(LeaseId lease) override;

 private:
  // For reads that don't fit one answer. The transaction only fixes their revision.
  Result<nlohmann::json> CallInPages(nlohmann::json request);
  Result<nlohmann::json> Call(std::string_view path, const nlohmann::json& request);
  Result<nlohmann::json> Post(const std::string& url, const std::string& body,
                              std::chrono::milliseconds timeout);
  std::unique_ptr<HttpSession> TakeSession();

  const std::vector<std::string> urls_;
  const net::Credentials credentials_;
  const std::string key_prefix_;
  std::atomic<std::size_t> preferred_;

  std::mutex mutex_;
  std::vector<std::unique_ptr<HttpSession>> idle_;  // Each keeps its connections open.
};

}  // namespace shellcube::cluster
