#include "cluster/placement/pinned_files.h"

#include <algorithm>
#include <format>
#include <map>
#include <set>

#include "base/file_digest.h"
#include "cluster/catalog/records.h"
#include "cluster/placement/heirs.h"
#include "cluster/snapshots.h"
#include "cluster/transfer/ask_all.h"

namespace shellcube::cluster {
namespace {

constexpr std::chrono::seconds kInventoryTimeout{3};

void AddHolder(pb::File& file, std::uint32_t node) {
  if (!std::ranges::contains(file.holders(), node)) file.add_holders(node);
}

bool HasMoved(net::Network& network, const pb::State& latest, const pb::Root& root,
              pb::State older) {
  std::map<Digest, std::set<std::uint32_t>> copies;
  std::map<std::uint32_t, pb::InventoryRequest> requests;
  const auto expect = [&](const pb::File& file) {
    copies.try_emplace(DigestOf(file));
    for (const std::uint32_t node : file.holders()) *requests[node].add_files() = file;
  };
  expect(StateFileOf(latest, root));
  AddHeirs(latest, older);
  for (const pb::Shard& shard : ShardsOf(older)) std::ranges::for_each(shard.files(), expect);

  std::vector<pb::Node> staying;
  for (const pb::Node& node : latest.nodes()) {
    if (!node.draining() && requests.contains(node.id())) staying.push_back(node);
  }
  const auto replies =
      AskAll<pb::Inventory>(network, staying, kInventoryTimeout,
                            [&](const pb::Node& node) { return requests[node.id()]; });
  for (const auto& [node, reply] : std::views::zip(staying, replies)) {
    if (!reply) continue;
    for (const pb::StoredFile& stored : reply->files())
      copies[DigestOf(stored.file())].insert(node.id());
  }
  return std::ranges::all_of(copies,
                             [](const auto& file) { return file.second.size() >= kCopies; });
}

}  // namespace

std::vector<std::uint32_t> HeirsOfState(const pb::State& latest, const pb::Root& pinned) {
  std::vector<std::uint32_t> heirs(latest.ring().begin(), latest.ring().end());
  std::ranges::stable_partition(heirs, [&](std::uint32_t node) {
    return std::ranges::contains(pinned.state().holders(), node);
  });
  heirs.resize(std::min<std::size_t>(heirs.size(), kCopies));
  return heirs;
}

pb::File StateFileOf(const pb::State& latest, const pb::Root& pinned) {
  pb::File file = pinned.state();
  for (const std::uint32_t node : HeirsOfState(latest, pinned)) AddHolder(file, node);
  AddDraining(latest, file);
  return file;
}

void AddDraining(const pb::State& latest, pb::File& file) {
  for (const pb::Node& node : latest.nodes()) {
    if (node.draining()) AddHolder(file, node.id());
  }
}

Result<pb::State> ReadPinnedState(net::Network& network, const pb::State& latest, pb::Root pinned) {
  *pinned.mutable_state() = StateFileOf(latest, pinned);
  google::protobuf::erase_if(*pinned.mutable_state()->mutable_holders(), [&](std::uint32_t node) {
    return FindNode(latest, NodeId{node}) == nullptr;
  });
  *pinned.mutable_contacts() = latest.nodes();
  return ReadState(network, pinned);
}

Status CheckPinnedFilesMoved(Cluster& cluster, std::uint64_t version) {
  const SnapshotPtr latest = SC_TRY(cluster.Latest());
  for (const Pins& pins : SC_TRY(ReadPins(cluster.catalog()))) {
    if (pins.is_gateway && pins.roots.back().version() < version) {
      return Fail(code::kUnavailable, "a gateway has yet to say which versions it uses");
    }
    for (const pb::Root& root : pins.roots) {
      if (root.version() >= version) continue;
      const pb::State older = SC_TRY(ReadPinnedState(cluster.network(), latest->state, root));
      if (HasMoved(cluster.network(), latest->state, root, older)) continue;
      return Fail(code::kUnavailable,
                  std::format("epoch {} is in use, and its files are still to move", root.epoch()));
    }
  }
  return {};
}

}  // namespace shellcube::cluster
