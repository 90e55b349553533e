#include "controller/pinned.h"

#include <algorithm>
#include <map>
#include <utility>

#include "cluster/catalog/records.h"
#include "cluster/witness/lineage.h"

namespace shellcube::controller {
namespace {

auto KeyOf(const pb::Root& root) { return std::pair(root.version(), cluster::IdOf(root)); }

}  // namespace

Result<std::vector<cluster::Snapshot>> PinnedVersions::Read(std::uint64_t latest,
                                                            const Liveness& liveness) {
  std::map<std::pair<std::uint64_t, std::uint32_t>, pb::Root> pinned;
  for (const cluster::Entry& entry : SC_TRY(cluster_.catalog().List(cluster::kPinsPrefix))) {
    pb::PinRecord record;
    if (!record.ParseFromString(entry.value)) return Fail(code::kCorrupt, "a pin is damaged");
    for (const pb::Root& root : record.roots()) {
      if (root.version() < latest) pinned[KeyOf(root)] = root;
    }
  }
  const std::lock_guard lock(mutex_);
  std::erase_if(known_, [&](const auto& known) { return pinned.erase(KeyOf(known.root)) == 0; });
  for (const auto& [key, root] : pinned) {
    if (auto state = cluster::ReadState(cluster_.network(), root)) {
      known_.push_back({.root = root, .state = *std::move(state)});
    } else if (std::ranges::none_of(root.state().holders(), [&](std::uint32_t node) {
                 return liveness[node].alive || liveness[node].IsLost();
               })) {
      return std::unexpected(state.error());
    }  // Otherwise the pin came too late, and the version is gone.
  }
  std::ranges::sort(known_, {}, [](const cluster::Snapshot& one) { return one.root.version(); });
  return known_;
}

}  // namespace shellcube::controller
