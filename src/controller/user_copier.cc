#include "controller/user_copier.h"

#include <spdlog/spdlog.h>

#include "cluster/catalog/users.h"
#include "cluster/waiting.h"

namespace shellcube::controller {
namespace {

// Time for a command to make its own copy, after it has told the gateways.
constexpr std::chrono::seconds kHeadStart{3};

}  // namespace

Duty UserCopier(cluster::Cluster& cluster) {
  return [&cluster](const View& view, const std::stop_token& stop) -> Result<bool> {
    const pb::State& state = view.snapshot->state;
    const std::uint64_t serial = SC_TRY(cluster::ReadSerial(cluster.catalog(), state));
    if (!cluster::Sleep(stop, kHeadStart) || serial == state.access().serial()) return false;
    if (SC_TRY(cluster.Published())->state.access().serial() >= serial) return false;
    SC_TRY(cluster::CopyUsersToNodes(cluster));
    spdlog::info("copied a change of users to the nodes");
    return false;
  };
}

}  // namespace shellcube::controller
