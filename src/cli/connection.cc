#include "cli/connection.h"

namespace shellcube::cli {

Status WithCluster(const cluster::Config& config,
                   const std::function<Status(cluster::Cluster&)>& work, int threads) {
  const auto network =
      SC_TRY(net::Network::Create(config.CredentialsFor(net::Role::kAdmin), threads));
  cluster::Cluster cluster(config, *network);
  return work(cluster);
}

}  // namespace shellcube::cli
