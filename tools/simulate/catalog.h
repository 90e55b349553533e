// A stand-in for etcd: revisions, transactions, leases and terms, behind simulated links.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "cluster/catalog/catalog.h"
#include "simulate/machine/links.h"

namespace shellcube::simulate {

class CatalogServer {
 public:
  struct Lease {
    Time lifetime;
    Time end;
  };
  struct Data {
    std::map<std::string, cluster::Entry> entries;
    std::map<cluster::LeaseId, Lease> leases;
    std::uint64_t revision = 1;
    std::uint64_t term = 1;
  };

  CatalogServer() { Restart({}); }

  // For the caller's process. As the real client does, it sends a request again after a time-out.
  std::shared_ptr<cluster::Catalog> Connect();

  [[nodiscard]] const Data& data() const { return data_; }
  // With an election, which begins every lease anew.
  void Restart(Data data);
  void BeginOutage();
  void EndOutage();
  void RevokeAll();

  const Host host{.name = "catalog"};
  int commit_silences = 0;  // Meanwhile a commit applies, but ends its lease and gets no answer.
  // Told of each root that is about to be sent, on the sender's thread.
  std::function<void(const std::string& root)> on_root;
  // Told in the same way, once a process has heard that it is in the queue for a table's lock.
  std::function<void()> on_queued;

 private:
  class Client;

  Result<cluster::Outcome> Apply(const cluster::Transaction& transaction);
  void Revoke(cluster::LeaseId lease);
  void Expire();

  EventLoop& loop_ = EventLoop::Start();
  Data data_;
  int outages_ = 0;
};

}  // namespace shellcube::simulate
