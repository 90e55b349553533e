#include "cluster/gather/joint_slices.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <ranges>
#include <set>

#include "base/file_digest.h"
#include "cluster/placement/holders.h"
#include "cluster/transfer/deltas.h"
#include "cluster/transfer/files.h"

namespace shellcube::cluster {
namespace {

using SlicesById = absl::flat_hash_map<std::uint32_t, const pb::Shard*>;
using NodeIds = std::vector<std::uint32_t>;

SlicesById SlicesOf(const pb::Table& table) {
  SlicesById slices;
  for (const pb::Shard& shard : table.shards()) {
    if (shard.key().kind() == pb::SHARD_KIND_SLICE) slices[shard.key().id()] = &shard;
  }
  return slices;
}

// The slices of any table that no other table has cut further.
std::set<std::uint32_t> FinestIds(std::span<const SlicesById> tables) {
  std::set<std::uint32_t> ids;
  for (const SlicesById& slices : tables) {
    for (const auto& [id, shard] : slices) ids.insert(id);
  }
  for (const std::uint32_t id : std::vector(ids.begin(), ids.end())) {
    for (std::uint32_t ancestor = id / 2; ancestor > 0; ancestor /= 2) ids.erase(ancestor);
  }
  return ids;
}

const pb::Shard& Enclosing(const SlicesById& slices, std::uint32_t id) {
  while (id > 1 && !slices.contains(id)) id /= 2;
  return *slices.at(id);
}

// The one whose holders borrow the others. A coarser slice can serve several joint ones in turn.
const pb::Shard& Anchor(const pb::JointSlice& joint) {
  return *std::ranges::max_element(joint.shards(), {}, [](const pb::Shard& shard) {
    return std::tuple(!shard.files().empty(), shard.key().id(), BytesOf(shard));
  });
}

// The nodes that need borrow nothing, if any two of them may be down. Otherwise the anchor's.
NodeIds WhomToAsk(const pb::State& state, const pb::JointSlice& joint, const pb::Shard& anchor) {
  if (anchor.files().empty()) return {anchor.homes().begin(), anchor.homes().end()};
  NodeIds with_all = CompleteHolders(anchor);
  for (const pb::Shard& member : joint.shards()) {
    if (member.files().empty()) continue;
    const NodeIds holders = CompleteHolders(member);
    std::erase_if(with_all, [&](auto node) { return !std::ranges::contains(holders, node); });
  }
  const auto serves = [&](std::uint32_t node) { return std::ranges::contains(state.ring(), node); };
  return std::ranges::count_if(with_all, serves) >= kCopies ? with_all : CompleteHolders(anchor);
}

using NodesById = absl::flat_hash_map<std::uint32_t, const pb::Node*>;

void AddLenders(const NodesById& nodes, pb::JointSlice& joint) {
  std::set<std::uint32_t> lenders;
  for (const pb::Shard& shard : joint.shards()) {
    for (const pb::File& file : shard.files()) {
      lenders.insert(file.holders().begin(), file.holders().end());
    }
  }
  for (const std::uint32_t lender : lenders) {
    if (nodes.contains(lender)) *joint.add_lenders() = *nodes.at(lender);
  }
}

// A shard that is parcelled as the joint slice should be.
pb::Shard StandInFor(const pb::State& state, const pb::JointSlice& joint) {
  const pb::Shard& anchor = Anchor(joint);
  pb::Shard shard;
  *shard.mutable_key() = joint.shards(0).key();
  shard.mutable_key()->set_id(joint.id());
  *shard.mutable_homes() = anchor.homes();
  pb::File& file = *shard.add_files() =
      FileNamed(shellcube::DigestOf(joint.SerializeAsString()), 0);
  for (const pb::Shard& member : joint.shards()) {
    const std::uint32_t parts = std::bit_floor(joint.id()) / std::bit_floor(member.key().id());
    for (const pb::File& run : member.files()) file.set_rows(file.rows() + (run.rows() / parts));
  }
  const NodeIds asked = WhomToAsk(state, joint, anchor);
  file.mutable_holders()->Assign(asked.begin(), asked.end());
  return shard;
}

}  // namespace

std::vector<PlacedParcel> MakeJointParcels(const pb::State& state,
                                           std::span<const pb::Table* const> tables) {
  std::vector<SlicesById> slices;
  for (const pb::Table* table : tables) slices.push_back(SlicesOf(*table));
  NodesById nodes;
  for (const pb::Node& node : state.nodes()) nodes[node.id()] = &node;

  absl::flat_hash_map<std::uint32_t, pb::JointSlice> joints;
  std::deque<pb::Shard> stand_ins;
  std::vector<const pb::Shard*> shards;
  for (const std::uint32_t id : FinestIds(slices)) {
    pb::JointSlice& joint = joints[id];
    joint.set_id(id);
    for (const auto& [table, own] : std::views::zip(tables, slices)) {
      joint.add_tables(table->id());
      *joint.add_shards() = Enclosing(own, id);
    }
    AddLenders(nodes, joint);
    shards.push_back(&stand_ins.emplace_back(StandInFor(state, joint)));
  }
  std::vector<PlacedParcel> parcels = MakeParcels(state, shards);
  for (PlacedParcel& placed : parcels) {
    for (const pb::Shard& shard : placed.parcel.shards()) {
      *placed.parcel.add_joints() = std::move(joints.at(shard.key().id()));
    }
  }
  return parcels;
}

}  // namespace shellcube::cluster
