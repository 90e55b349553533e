#include "cluster/placement/pinned_reader.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "cluster/placement/pinned_files.h"
#include "cluster/transfer/files.h"

namespace shellcube::cluster {
namespace {

// The first may take another thread's answers, which are older than the failure.
constexpr int kMostRenewals = 2;

}  // namespace

struct PinnedReader::Sources {
  Sources(net::Network& network, SnapshotPtr snapshot)
      : version(std::move(snapshot)), files(network, version->state.nodes()) {}

  Result<Bytes> Get(pb::File file) {
    found.AddCopies(file);
    erase_if(*file.mutable_holders(),
             [&](std::uint32_t node) { return FindNode(version->state, NodeId{node}) == nullptr; });
    // The first holder that answers supplies it all.
    auto& holders = *file.mutable_holders();
    std::ranges::sort(holders, {}, [&](std::uint32_t node) { return Mix(file.hash_low() + node); });
    std::ranges::stable_partition(holders,
                                  [&](std::uint32_t node) { return !files.peers().Suspect(node); });
    return files.GetGently(file, [](std::size_t) { return std::chrono::microseconds(); });
  }

  SnapshotPtr version;
  Files files;
  Whereabouts found;
};

PinnedReader::PinnedReader(Cluster& cluster, SnapshotPtr pinned)
    : cluster_(cluster),
      pinned_(std::move(pinned)),
      sources_(std::make_shared<Sources>(cluster.network(), pinned_)) {}

Result<std::shared_ptr<PinnedReader::Sources>> PinnedReader::Renew(
    const std::shared_ptr<Sources>& stale) {
  const std::scoped_lock lock(mutex_);
  if (sources_ != stale) return sources_;
  auto fresh = std::make_shared<Sources>(cluster_.network(), SC_TRY(cluster_.Published()));
  const Nodes& nodes = fresh->version->state.nodes();
  fresh->found = Whereabouts::Ask(cluster_.network(), std::vector(nodes.begin(), nodes.end()));
  return sources_ = std::move(fresh);
}

Result<Bytes> PinnedReader::Get(const pb::File& file) {
  std::shared_ptr<Sources> sources = SC_TRY(Renew(nullptr));
  Result<Bytes> bytes = sources->Get(file);
  for (int renewals = 0; !bytes && renewals < kMostRenewals; ++renewals) {
    auto renewed = Renew(sources);
    if (!renewed) return bytes;
    sources = *std::move(renewed);
    bytes = sources->Get(file);
  }
  if (bytes || !sources->found.IsGone(sources->version->state, file)) return bytes;
  return Fail(code::kNotFound, bytes.error().cause, "No node has a copy of it.");
}

}  // namespace shellcube::cluster
