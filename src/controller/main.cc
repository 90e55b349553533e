#include "cluster/catalog/owned_catalog.h"
#include "cluster/runtime/daemon.h"
#include "controller/controller.h"

namespace shellcube {
namespace {

// Most of its messages are heartbeats. Its duties have threads of their own.
constexpr int kNetworkThreads = 2;

Status Serve(cluster::Daemon& daemon) {
  const auto network = SC_TRY(net::Network::Create(daemon.credentials(), kNetworkThreads));
  const controller::Controller controller(
      daemon.config(), *network,
      std::make_shared<cluster::OwnedCatalog>(daemon.config(), daemon.credentials()),
      daemon.self().name);
  SC_TRY(network->Listen(daemon.self().ListenAddress()));
  return daemon.WaitForStop();
}

}  // namespace
}  // namespace shellcube

int main(int argc, char** argv) {
  return shellcube::cluster::RunDaemon(argc, argv, shellcube::net::Role::kController,
                                       shellcube::Serve);
}
