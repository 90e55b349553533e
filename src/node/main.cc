// shellcube-node: stores files, builds them, answers queries from them, and acts as a witness.
#include <algorithm>

#include "cluster/runtime/daemon.h"
#include "cluster/runtime/metrics.h"
#include "node/node.h"
#include "node/storage/storage_metrics.h"

namespace shellcube::node {
namespace {

// These threads encrypt and pass on messages. The rest of the cores are left to scans.
constexpr int kCoresPerNetworkThread = 4;
constexpr int kMaxNetworkThreads = 8;

Status Serve(cluster::Daemon& daemon) {
  const cluster::Member& self = daemon.self();
  const int threads = daemon.threads();
  const auto network = SC_TRY(net::Network::Create(
      daemon.credentials(), std::clamp(threads / kCoresPerNetworkThread, 1, kMaxNetworkThreads)));
  Node node(daemon.config(), self, *network, store::LocalFileSystem(), threads,
            daemon.memory_bytes());
  metrics::BeforeScrape([&node] { SetStorageMetrics(node.Describe()); });
  SC_TRY(network->Listen(self.ListenAddress(), self.id));
  return daemon.WaitForStop([&] { return node.Health(); });
}

}  // namespace
}  // namespace shellcube::node

int main(int argc, char** argv) {
  return shellcube::cluster::RunDaemon(argc, argv, shellcube::net::Role::kNode,
                                       shellcube::node::Serve);
}
