#include "cluster/placement/pinned_files.h"

#include <algorithm>
#include <format>
#include <ranges>

#include "base/file_digest.h"
#include "cluster/placement/heirs.h"
#include "cluster/snapshots.h"
#include "cluster/transfer/ask_all.h"

namespace shellcube::cluster {
namespace {

constexpr std::chrono::seconds kInventoryTimeout{2};

void AddHolder(pb::File& file, std::uint32_t node) {
  if (!std::ranges::contains(file.holders(), node)) file.add_holders(node);
}

std::vector<pb::Node> NodesIn(const pb::State& state) {
  return {state.nodes().begin(), state.nodes().end()};
}

bool HasMoved(net::Network& network, const pb::State& latest, const pb::Root& root,
              pb::State older) {
  const Whereabouts found = Whereabouts::Ask(network, NodesIn(latest));
  const auto has_moved = [&](const pb::File& file) {
    const auto copies = found.copies.find(DigestOf(file));
    if (copies == found.copies.end()) return found.IsGone(latest, file);
    return std::ranges::count_if(file.holders(), [&](std::uint32_t node) {
             return copies->second.contains(node) && !FindNode(latest, NodeId{node})->draining();
           }) >= kCopies;
  };
  AddHeirs(latest, older);
  return has_moved(StateFileOf(latest, root)) &&
         std::ranges::all_of(ShardsOf(older), [&](const pb::Shard& shard) {
           return std::ranges::all_of(shard.files(), has_moved);
         });
}

}  // namespace

Whereabouts Whereabouts::Ask(net::Network& network, std::span<const pb::Node> nodes,
                             const pb::InventoryRequest& files) {
  const auto statuses = Probe(network, nodes, kInventoryTimeout);
  Whereabouts found;
  std::vector<pb::Node> answering;
  for (const auto& [node, status] : std::views::zip(nodes, statuses)) {
    if (!status) continue;
    answering.push_back(node);
    if (std::ranges::all_of(status->disks(), &std::string::empty, &pb::DiskStatus::failure)) {
      found.whole.insert(node.id());
    }
  }
  const auto inventories = AskAll<pb::Inventory>(network, answering, kInventoryTimeout,
                                                 [&](const pb::Node&) { return files; });
  for (const auto& [node, inventory] : std::views::zip(answering, inventories)) {
    if (!inventory) {
      found.whole.erase(node.id());
      continue;
    }
    found.heard.insert(node.id());
    for (const pb::StoredFile& stored : inventory->files()) {
      found.copies[DigestOf(stored.file())].insert(node.id());
    }
  }
  return found;
}

void Whereabouts::AddCopies(pb::File& file) const {
  const auto found = copies.find(DigestOf(file));
  if (found == copies.end()) return;
  for (const std::uint32_t node : found->second) AddHolder(file, node);
}

bool Whereabouts::IsGone(const pb::State& latest, const pb::File& file) const {
  return !copies.contains(DigestOf(file)) &&
         std::ranges::all_of(latest.nodes(), [&](const pb::Node& node) {
           // One that is draining may have been an heir.
           return whole.contains(node.id()) ||
                  !(node.draining() || std::ranges::contains(file.holders(), node.id()));
         });
}

pb::File StateFileOf(const pb::State& latest, const pb::Root& pinned) {
  pb::File file = pinned.state();
  for (const std::uint32_t node : HeirsInRing(latest, file.holders())) AddHolder(file, node);
  return file;
}

Result<std::optional<pb::State>> ReadPinnedState(net::Network& network, const pb::State& latest,
                                                 pb::Root pinned) {
  pb::File& file = *pinned.mutable_state() = StateFileOf(latest, pinned);
  google::protobuf::erase_if(*file.mutable_holders(), [&](std::uint32_t node) {
    return FindNode(latest, NodeId{node}) == nullptr;
  });
  *pinned.mutable_contacts() = latest.nodes();
  Result<pb::State> state = ReadState(network, pinned);
  if (state) return *std::move(state);

  pb::InventoryRequest request;
  *request.add_files() = file;
  const Whereabouts found = Whereabouts::Ask(network, NodesIn(latest), request);
  if (found.IsGone(latest, file)) return std::nullopt;
  if (found.copies.empty()) return std::unexpected(state.error());
  file.clear_holders();
  found.AddCopies(file);
  return SC_TRY(ReadState(network, pinned));
}

// A new catalog's terms begin again, but its first commit raises the ids' base.
bool HasKeptPins(const StoredRoot& earlier, const StoredRoot& later) {
  return !earlier.is_first && !later.is_first && later.term == earlier.term &&
         later.root.id_base() == earlier.root.id_base() &&
         later.root.version() >= earlier.root.version();
}

Status CheckPinnedFilesMoved(Cluster& cluster, std::span<const Member> gateways,
                             std::uint64_t version,
                             std::chrono::steady_clock::time_point published) {
  const SnapshotPtr latest = SC_TRY(cluster.Latest());
  const bool has_waited = std::chrono::steady_clock::now() > published + kPinLifetime;
  const auto records = SC_TRY(ReadPins(cluster.catalog()));
  const Recorded recorded = RecordedUpTo(version, records, gateways);
  if (recorded == Recorded::kNotYet || (recorded == Recorded::kNotByAll && !has_waited)) {
    return Fail(code::kUnavailable, "a gateway has yet to say which versions it uses");
  }
  for (const pb::PinRecord& record : records) {
    for (const pb::Root& root : record.roots()) {
      if (root.version() >= version) continue;
      const auto older = SC_TRY(ReadPinnedState(cluster.network(), latest->state, root));
      if (!older || HasMoved(cluster.network(), latest->state, root, *older)) continue;
      return Fail(code::kUnavailable,
                  std::format("epoch {} is in use, and its files are still to move", root.epoch()));
    }
  }
  return {};
}

}  // namespace shellcube::cluster
