// Keeping a command in step with the gateways. A subject is named as in a pb::Subjects.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/cluster.h"
#include "cluster/runtime/config.h"

namespace shellcube::cli {

template <class Answer>
Result<net::Reply<Answer>> AskGateway(net::Network& network, const cluster::Member& gateway,
                                      const google::protobuf::Message& request) {
  // Long enough for a gateway to end a transaction that is in its way.
  constexpr std::chrono::seconds kPatience{5};
  return network.Ask<Answer>({gateway.Address(), net::Role::kGateway, gateway.id}, request, {},
                             kPatience);
}

// Calls `work` for all of them at once, each on a thread of its own.
Status OnEachGateway(const cluster::Config& config,
                     const std::function<Status(const cluster::Member&)>& work);

// Fails if a live gateway has an object, made in SQL, with the name of one of these new subjects.
Status CheckNamesAreFree(const cluster::Config& config, cluster::Cluster& cluster,
                         const std::vector<std::string>& subjects);

// Returns once every live gateway shows the subjects as they are committed. One that is down or
// silent gets a warning, and lets no analyst read until it has caught up.
Status AwaitGateways(const cluster::Config& config, cluster::Cluster& cluster,
                     const std::vector<std::string>& subjects);

}  // namespace shellcube::cli
