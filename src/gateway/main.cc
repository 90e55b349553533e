// shellcube-gateway: the coordinator, and the PostgreSQL server that it runs beside itself.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <cstdlib>

#include "cluster/runtime/daemon.h"
#include "gateway/backend_memory.h"
#include "gateway/backend_server.h"
#include "gateway/coordinator.h"
#include "gateway/door.h"
#include "gateway/postgres/postgres_server.h"

namespace shellcube::gateway {
namespace {

Result<Coordinator::Options> OptionsFor(const cluster::Daemon& daemon) {
  Coordinator::Options options{.dictionary_folder = "dictionaries",
                               .shapes_file = "shapes",
                               .address = daemon.self().Address(),
                               .threads = static_cast<std::size_t>(daemon.threads()),
                               .memory_bytes = daemon.memory_bytes()};
  // The tree spares a gateway about three quarters of its CPU at 400 nodes. It isn't forced by
  // default, since where gateways have cores to spare it serves 7% fewer queries. Set this to test
  // the tree on few nodes, or where gateways share their machines. See journal/tree-or-flat.md.
  const char* nodes = std::getenv("SHELLCUBE_TREE_FROM_NODES");  // NOLINT(concurrency-mt-unsafe)
  if (nodes != nullptr && !absl::SimpleAtoi(nodes, &options.tree_from_nodes)) {
    return Fail(code::kInvalid, "SHELLCUBE_TREE_FROM_NODES is not a number");
  }
  options.always_tree = nodes != nullptr;
  return options;
}

Status Serve(cluster::Daemon& daemon) {
  const Coordinator::Options options = SC_TRY(OptionsFor(daemon));
  // They take about a third of a flat scan's CPU time here.
  const int network_threads = (daemon.threads() + 2) / 3;
  const auto network = SC_TRY(net::Network::Create(daemon.credentials(), network_threads));
  network->LimitReceiving(options.memory_bytes / 4);
  cluster::Cluster cluster(daemon.config(), *network, daemon.self().name);
  Coordinator coordinator(cluster, options);
  const absl::Cleanup stop_network = [&] { network->Stop(); };
  const auto backends =
      SC_TRY(BackendServer::Start(coordinator, std::string(cluster::kCoordinatorSocket)));
  const auto backend_memory = SC_TRY(BackendMemory::Start());
  Door door(daemon, coordinator.views());
  const auto postgres =
      SC_TRY(Postgres::Start(daemon, cluster, coordinator.log(), coordinator.views(),
                             coordinator.saved().sections(), coordinator.unsettled()));
  coordinator.views().OnNewRights(postgres->Waker());
  SC_TRY(daemon.WaitForStop(
      [&] { return postgres->Health().and_then([&] { return door.Health(); }); }));
  if (cluster::Daemon::MayLinger() && postgres->Health()) door.Drain();
  return {};
}

}  // namespace
}  // namespace shellcube::gateway

int main(int argc, char** argv) {
  return shellcube::cluster::RunDaemon(argc, argv, shellcube::net::Role::kGateway,
                                       shellcube::gateway::Serve);
}
