// All of a node's services, apart from the process that runs them.
#pragma once

#include <cstdint>
#include <optional>
#include <thread>

#include "cluster/runtime/config.h"
#include "cluster/witness/witness.h"
#include "node/cpu_trial.h"
#include "node/query/query_service.h"
#include "node/storage/backup_service.h"
#include "node/storage/storage_service.h"

namespace shellcube::node {

// Thread-safety: any thread.
class Node {
 public:
  // Registers its handlers and starts work. Requires: `network` isn't listening yet.
  Node(const cluster::Config& config, const cluster::Member& self, net::Network& network,
       store::FileSystem& file_system, int threads, std::uint64_t memory_bytes);
  ~Node();  // Stops `network` too.

  // Why it can't serve yet, or any more.
  [[nodiscard]] Status Health() const;
  [[nodiscard]] pb::NodeStatus Describe() const { return storage_.Describe(); }
  [[nodiscard]] bool HasStateInMemory(const Digest& file) const {
    return storage_.HasStateInMemory(file);
  }

 private:
  net::Network& network_;
  store::Store store_;
  std::optional<cluster::Witness> witness_;
  QueryService queries_;
  std::optional<CpuTrial> trial_;
  StorageService storage_;
  BackupService backups_{network_, store_};
  std::jthread upkeep_;
};

}  // namespace shellcube::node
