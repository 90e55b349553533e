#include "controller/pinned.h"

#include <algorithm>
#include <map>
#include <utility>

#include "cluster/placement/pinned_files.h"
#include "cluster/snapshots.h"
#include "cluster/witness/lineage.h"

namespace shellcube::controller {
namespace {

auto KeyOf(const pb::Root& root) { return std::pair(root.version(), cluster::IdOf(root)); }

}  // namespace

Result<std::vector<cluster::Snapshot>> PinnedVersions::Read(const cluster::Snapshot& latest,
                                                            std::vector<cluster::Entry> earlier) {
  std::map<std::pair<std::uint64_t, std::uint32_t>, pb::Root> pinned;
  for (const pb::PinRecord& pins :
       SC_TRY(cluster::ReadPins(cluster_.catalog(), std::move(earlier)))) {
    for (const pb::Root& root : pins.roots()) {
      if (root.version() < latest.root.version()) pinned[KeyOf(root)] = root;
    }
  }
  const std::lock_guard lock(mutex_);
  std::erase_if(known_, [&](const auto& known) { return pinned.erase(KeyOf(known.root)) == 0; });
  for (const auto& [key, root] : pinned) {
    if (auto state = SC_TRY(cluster::ReadPinnedState(cluster_.network(), latest.state, root))) {
      known_.push_back({.root = root, .state = *std::move(state)});
    }
  }
  std::ranges::sort(known_, {}, [](const cluster::Snapshot& one) { return one.root.version(); });
  return known_;
}

}  // namespace shellcube::controller
