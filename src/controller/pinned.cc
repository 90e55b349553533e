#include "controller/pinned.h"

#include <algorithm>
#include <map>
#include <utility>

#include "cluster/placement/pinned_files.h"
#include "cluster/snapshots.h"
#include "cluster/transfer/ask_all.h"
#include "cluster/witness/lineage.h"

namespace shellcube::controller {
namespace {

auto KeyOf(const pb::Root& root) { return std::pair(root.version(), cluster::IdOf(root)); }

// Whether each holder that is still a member says, with all its disks in use, that it has no copy.
bool IsGone(net::Network& network, const pb::File& file, const pb::State& latest,
            const Liveness& liveness) {
  constexpr std::chrono::seconds kTimeout{2};
  std::vector<pb::Node> holders;
  for (const pb::Node& node : latest.nodes()) {
    if (!std::ranges::contains(file.holders(), node.id())) continue;
    const Sighting& seen = liveness[node.id()];
    const auto works = [](const pb::DiskStatus& disk) { return disk.failure().empty(); };
    if (!seen.alive || !std::ranges::all_of(seen.status.disks(), works)) return false;
    holders.push_back(node);
  }
  pb::InventoryRequest request;
  *request.add_files() = file;
  return std::ranges::all_of(
      cluster::AskAll<pb::Inventory>(network, holders, kTimeout,
                                     [&](const pb::Node&) { return request; }),
      [](const auto& reply) { return reply && reply->files().empty(); });
}

}  // namespace

Result<bool> PinnedVersions::AreRecordedUpTo(std::uint64_t version) {
  const auto all = SC_TRY(cluster::ReadPins(cluster_.catalog()));
  return std::ranges::none_of(all, [&](const cluster::Pins& pins) {
    return pins.is_gateway && pins.roots.back().version() < version;
  });
}

Result<std::vector<cluster::Snapshot>> PinnedVersions::Read(const cluster::Snapshot& latest,
                                                            const Liveness& liveness) {
  std::map<std::pair<std::uint64_t, std::uint32_t>, pb::Root> pinned;
  for (const cluster::Pins& pins : SC_TRY(cluster::ReadPins(cluster_.catalog()))) {
    for (const pb::Root& root : pins.roots) {
      if (root.version() < latest.root.version()) pinned[KeyOf(root)] = root;
    }
  }
  const std::lock_guard lock(mutex_);
  std::erase_if(known_, [&](const auto& known) { return pinned.erase(KeyOf(known.root)) == 0; });
  for (const auto& [key, root] : pinned) {
    if (auto state = cluster::ReadPinnedState(cluster_.network(), latest.state, root)) {
      known_.push_back({.root = root, .state = *std::move(state)});
    } else if (!IsGone(cluster_.network(), cluster::StateFileOf(latest.state, root), latest.state,
                       liveness)) {
      return std::unexpected(state.error());
    }  // Otherwise the pin came too late, and the version is gone.
  }
  std::ranges::sort(known_, {}, [](const cluster::Snapshot& one) { return one.root.version(); });
  return known_;
}

}  // namespace shellcube::controller
