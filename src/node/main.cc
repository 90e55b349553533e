// shellcube-node: stores files, builds them, answers queries from them, and acts as a witness.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <format>
#include <functional>
#include <optional>
#include <string>

#include "cluster/runtime/daemon.h"
#include "cluster/runtime/metrics.h"
#include "cluster/witness/witness.h"
#include "node/cpu_trial.h"
#include "node/query/query_service.h"
#include "node/storage/storage_metrics.h"
#include "node/storage/storage_service.h"
#include "node/storage/upkeep.h"

namespace shellcube::node {
namespace {

// These threads encrypt and pass on messages. The rest of the cores are left to scans.
constexpr int kCoresPerNetworkThread = 4;
constexpr int kMaxNetworkThreads = 8;

Status Health(const store::Store& store, const cluster::Witness& witness) {
  const pb::NodeStatus status = store.Describe();
  if (!std::ranges::contains(status.disks(), "", &pb::DiskStatus::failure)) {
    return Fail(code::kIo, "the node has no working disk", "See its log for each disk's failure.");
  }
  if (!witness.caught_up()) return Fail(code::kUnavailable, std::string(cluster::kYetToCatchUp));
  return {};
}

Status Serve(cluster::Daemon& daemon) {
  const cluster::Member& self = daemon.self();
  const int threads = daemon.threads();
  const auto network = SC_TRY(net::Network::Create(
      daemon.credentials(), std::clamp(threads / kCoresPerNetworkThread, 1, kMaxNetworkThreads)));
  store::Store store(self.disks, std::format("{}-of-{}", self.name, daemon.config().id),
                     store::LocalFileSystem(), daemon.config().folder / "run");
  std::optional<cluster::Witness> witness;
  QueryService queries(*network, store, threads, daemon.memory_bytes());
  std::optional<CpuTrial> trial;
  StorageService storage(*network, store,
                         {.name = self.name,
                          .threads = static_cast<std::size_t>(threads),
                          .memory_bytes = daemon.memory_bytes() / 2,
                          .caught_up = [&witness] { return witness->caught_up(); },
                          .has_queries = [&queries] { return queries.backlog() > 0; },
                          .cpu_trial = [&trial] { return trial->last(); },
                          .on_clean = std::bind_front(&QueryService::ForgetErased, &queries)});
  trial.emplace([&storage] { return storage.is_staging(); },
                [&storage] { return storage.is_slow(); });
  const auto neighbours = std::ranges::count(daemon.config().WithRole(net::Role::kNode), self.host,
                                             &cluster::Member::host);
  const std::jthread upkeep =
      StartUpkeep(store, {.nodes_on_machine = static_cast<std::size_t>(neighbours),
                          .limit_bytes = daemon.memory_bytes()});
  // It may find that a disk is gone, which the services must be there to hear.
  witness.emplace(daemon.config(), *network, self,
                  std::bind_front(&store::Store::ConfirmDisk, &store),
                  std::bind_front(&store::Store::ReleaseReserve, &store));
  const absl::Cleanup stop = [&] {
    network->Stop();
    witness.reset();
    trial.reset();
  };

  metrics::BeforeScrape([&storage] { SetStorageMetrics(storage.Describe()); });
  SC_TRY(network->Listen(self.ListenAddress(), self.id));
  return daemon.WaitForStop([&] { return Health(store, *witness); });
}

}  // namespace
}  // namespace shellcube::node

int main(int argc, char** argv) {
  return shellcube::cluster::RunDaemon(argc, argv, shellcube::net::Role::kNode,
                                       shellcube::node::Serve);
}
