#include "cluster/gather/routes.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>
#include <set>

#include "cluster/placement/holders.h"
#include "cluster/transfer/files.h"

namespace shellcube::cluster {
namespace {

using Positions = absl::flat_hash_map<std::uint32_t, std::size_t>;

// Homes come first, in their order.
Holders HoldersOf(const pb::State& state, const pb::Shard& shard) {
  std::vector<std::uint32_t> nodes = ServingHolders(state, shard);
  std::ranges::sort(nodes, {}, [&](std::uint32_t node) {
    return std::pair(std::ranges::find(shard.homes(), node) - shard.homes().begin(), node);
  });
  Holders holders;
  for (const std::uint32_t node : nodes) holders.push_back(NodeId{node});
  return holders;
}

void AddShard(const pb::Shard& shard, PlacedParcel& placed) {
  pb::Shard& added = *placed.parcel.add_shards();
  *added.mutable_key() = shard.key();
  if (shard.has_marks()) *added.mutable_marks() = shard.marks();
  for (const pb::File& file : shard.files()) {
    pb::File& named = *added.add_files();
    named = file;
    named.clear_holders();
    placed.rows += file.rows();
  }
}

void AddPart(Routes& routes, Holders holders, const Digest& digest) {
  routes.holders.push_back(std::move(holders));
  pb::ScanRequest& request = routes.requests.emplace_back();
  request.add_parcels(digest.high);
  request.add_parcels(digest.low);
}

Routes WithAddresses(const pb::State& state, std::span<const PlacedParcel> parcels) {
  Routes routes;
  for (const PlacedParcel& parcel : parcels) {
    for (const NodeId node : parcel.holders) routes.addresses.try_emplace(node);
  }
  for (const pb::Node& node : state.nodes()) {
    const auto holder = routes.addresses.find(NodeId{node.id()});
    if (holder != routes.addresses.end()) holder->second = node.address();
  }
  return routes;
}

pb::Branch BranchOf(const Routes& routes, std::span<const PlacedParcel> parcels) {
  pb::Branch branch;
  std::set<NodeId> nodes;
  for (const PlacedParcel& parcel : parcels) {
    pb::Branch::Leaf& leaf = *branch.add_leaves();
    leaf.set_digest_high(parcel.digest.high);
    leaf.set_digest_low(parcel.digest.low);
    for (const NodeId node : parcel.holders) leaf.add_holders(std::to_underlying(node));
    nodes.insert(parcel.holders.begin(), parcel.holders.end());
  }
  for (const NodeId id : nodes) {
    pb::Node& node = *branch.add_nodes();
    node.set_id(std::to_underlying(id));
    node.set_address(routes.addresses.at(id));
  }
  return branch;
}

std::vector<pb::Branch> BranchesOf(const Routes& routes, std::span<const PlacedParcel> parcels) {
  const auto count =
      static_cast<std::size_t>(std::ceil(std::sqrt(static_cast<double>(parcels.size()) / kCopies)));
  std::vector<pb::Branch> branches;
  for (std::size_t i = 0; i < count; ++i) {
    const std::size_t begin = parcels.size() * i / count;
    branches.push_back(
        BranchOf(routes, parcels.subspan(begin, (parcels.size() * (i + 1) / count) - begin)));
  }
  return branches;
}

// The first holders of its leaves, starting with the one in that column.
Holders MergersOf(const pb::Branch& branch, std::size_t column = 0) {
  Holders mergers;
  for (const pb::Branch::Leaf& leaf : branch.leaves()) {
    if (!leaf.holders().empty() && !std::ranges::contains(mergers, NodeId{leaf.holders(0)})) {
      mergers.push_back(NodeId{leaf.holders(0)});
    }
  }
  if (!mergers.empty()) std::ranges::rotate(mergers, mergers.begin() + (column % mergers.size()));
  return mergers;
}

// Those, and then the other holders, since shares have no way round a lack of mergers.
Holders PieceMergersOf(const pb::Branch& branch, std::size_t column) {
  Holders mergers = MergersOf(branch, column);
  const std::set<NodeId> listed(mergers.begin(), mergers.end());
  for (const pb::Node& node : branch.nodes()) {
    if (!listed.contains(NodeId{node.id()})) mergers.push_back(NodeId{node.id()});
  }
  return mergers;
}

Holders HoldersOf(const pb::Branch::Leaf& leaf) {
  Holders holders;
  for (const std::uint32_t node : leaf.holders()) holders.push_back(NodeId{node});
  return holders;
}

void AddAddresses(const pb::Branch& branch, Routes& routes) {
  for (const pb::Node& node : branch.nodes()) routes.addresses[NodeId{node.id()}] = node.address();
}

void NameLeaf(const pb::Branch::Leaf& leaf, pb::Piece& piece) {
  piece.add_parcel(leaf.digest_high());
  piece.add_parcel(leaf.digest_low());
  piece.set_place(leaf.place());
}

void AddCut(pb::Piece& piece, std::size_t index, std::size_t count) {
  pb::Piece::Cut& cut = *piece.add_cuts();
  cut.set_index(static_cast<std::uint32_t>(index));
  cut.set_count(static_cast<std::uint32_t>(count));
}

}  // namespace

Digest DigestOf(const pb::Parcel& parcel) {
  std::vector<std::uint64_t> words;
  for (const pb::Shard& shard : parcel.shards()) {
    const pb::ShardKey& key = shard.key();
    words.insert(words.end(), {key.table(), static_cast<std::uint64_t>(key.kind()), key.id(),
                               static_cast<std::uint64_t>(shard.files_size())});
    for (const pb::File& file : shard.files()) {
      words.insert(words.end(), {file.hash_high(), file.hash_low()});
    }
    if (!shard.has_marks()) continue;
    const Digest marks = shellcube::DigestOf(shard.marks().SerializeAsString());
    words.insert(words.end(), {marks.high, marks.low});
  }
  return shellcube::DigestOf({reinterpret_cast<const char*>(words.data()), words.size() * 8});
}

std::vector<PlacedParcel> MakeParcels(const pb::State& state,
                                      std::span<const pb::Shard* const> shards) {
  Positions positions;
  if (shards.size() > 1) {
    for (const std::uint32_t node : state.ring()) positions.emplace(node, positions.size());
  }
  std::map<std::pair<std::size_t, Holders>, PlacedParcel> by_place;
  for (const pb::Shard* shard : shards) {
    if (shard->files().empty()) continue;
    const auto seated =
        std::ranges::find_if(shard->homes(), [&](auto home) { return positions.contains(home); });
    const std::size_t position = seated == shard->homes().end() ? 0 : positions.at(*seated);
    AddShard(*shard, by_place[{position, HoldersOf(state, *shard)}]);
  }
  std::vector<PlacedParcel> parcels;
  for (auto& [place, placed] : by_place) {
    placed.holders = place.second;
    placed.digest = DigestOf(placed.parcel);
    parcels.push_back(std::move(placed));
  }
  return parcels;
}

std::vector<pb::Parcel> SplitParcel(const pb::Parcel& parcel) {
  std::vector<pb::Parcel> singles;
  for (const pb::Shard& shard : parcel.shards()) *singles.emplace_back().add_shards() = shard;
  return singles;
}

std::vector<PlacedParcel> SplitParcels(std::span<const PlacedParcel> parcels) {
  std::vector<PlacedParcel> singles;
  for (const PlacedParcel& whole : parcels) {
    for (const pb::Shard& shard : whole.parcel.shards()) {
      PlacedParcel& single = singles.emplace_back();
      AddShard(shard, single);
      single.digest = DigestOf(single.parcel);
      single.holders = whole.holders;
    }
  }
  return singles;
}

Routes FlatRoutes(const pb::State& state, std::span<const PlacedParcel> parcels) {
  Routes routes = WithAddresses(state, parcels);
  for (const PlacedParcel& parcel : parcels) AddPart(routes, parcel.holders, parcel.digest);
  return routes;
}

Routes TreeRoutes(const pb::State& state, std::span<const PlacedParcel> parcels) {
  Routes routes = WithAddresses(state, parcels);
  routes.kind = Gather::Kind::kBranches;
  for (pb::Branch& branch : BranchesOf(routes, parcels)) {
    routes.holders.push_back(MergersOf(branch));
    *routes.requests.emplace_back().mutable_branch() = std::move(branch);
  }
  return routes;
}

Routes BranchRoutes(const pb::Branch& branch) {
  Routes routes;
  AddAddresses(branch, routes);
  for (const pb::Branch::Leaf& leaf : branch.leaves()) {
    AddPart(routes, HoldersOf(leaf), {.high = leaf.digest_high(), .low = leaf.digest_low()});
  }
  return routes;
}

Routes ShareRoutes(const pb::State& state, std::span<const PlacedParcel> parcels, bool through_tree,
                   std::span<const NodeId> slow) {
  Routes routes = WithAddresses(state, parcels);
  routes.kind = Gather::Kind::kPieces;
  const Branches& rows = *routes.common.mutable_share()->mutable_branches() =
      RingOf(state, parcels, through_tree, slow);
  const std::size_t columns = MostColumns(rows);
  for (int row = 0; row < rows.size(); ++row) {
    for (std::size_t column = 0; column < columns; ++column) {
      routes.holders.push_back(PieceMergersOf(rows[row], column));
      pb::Piece& piece = *routes.requests.emplace_back().mutable_share()->mutable_piece();
      AddCut(piece, column, columns);
      if (rows.size() > 1) AddCut(piece, row, rows.size());
    }
  }
  return routes;
}

Branches RingOf(const pb::State& state, std::span<const PlacedParcel> parcels, bool through_tree,
                std::span<const NodeId> slow) {
  const Routes routes = WithAddresses(state, parcels);
  std::vector<pb::Branch> rows =
      through_tree ? BranchesOf(routes, parcels) : std::vector{BranchOf(routes, parcels)};
  std::set<NodeId> spared(slow.begin(), slow.end());
  for (pb::Branch& row : rows) {
    for (pb::Branch::Leaf& leaf : *row.mutable_leaves()) {
      auto& holders = *leaf.mutable_holders();
      if (holders.empty() || !std::ranges::contains(slow, NodeId{holders[0]})) continue;
      const auto free = std::ranges::find_if(
          holders, [&](std::uint32_t node) { return !spared.contains(NodeId{node}); });
      if (free == holders.end()) continue;
      spared.insert(NodeId{*free});
      std::iter_swap(holders.begin(), free);
    }
  }
  return {rows.begin(), rows.end()};
}

std::uint32_t MostColumns(const Branches& ring) {
  // Bounds the pieces that each parcel's result is cut into, each of which takes a request.
  constexpr std::size_t kMostColumns = 100;
  const std::size_t mergers = std::max<std::size_t>(MergersOf(ring[0]).size(), 1);
  const std::size_t each = ring.size() > 1 ? 1 : (kLeastShares + mergers - 1) / mergers;
  return std::min(each * mergers, kMostColumns);
}

Branches GridOf(const Branches& ring, std::uint32_t columns, std::uint64_t seed) {
  // The leaves of a row travel in each request to its mergers.
  constexpr std::size_t kMostStandIns = 8;
  Branches grid = ring;
  for (pb::Branch& row : grid) {
    if (columns == 0) continue;
    const pb::Branch parcels = row;
    row.clear_leaves();
    for (std::uint32_t column = 0; column < columns; ++column) {
      pb::Branch::Leaf& leaf = *row.add_leaves();
      for (const NodeId node :
           PieceMergersOf(parcels, column + (seed >> 1)) | std::views::take(kMostStandIns))
        leaf.add_holders(std::to_underlying(node));
    }
  }
  const std::uint32_t width = ColumnsOf(grid);
  for (std::uint32_t first = 0; pb::Branch& row : grid) {
    for (std::uint32_t place = std::exchange(first, first + width);
         pb::Branch::Leaf& leaf : *row.mutable_leaves())
      leaf.set_place(place++);
  }
  return grid;
}

std::uint32_t ColumnsOf(const Branches& grid) {
  return std::ranges::max(grid | std::views::transform(&pb::Branch::leaves_size));
}

Routes StageRoutes(const Branches& grid) {
  Routes routes{.kind = Gather::Kind::kPieces};
  for (const pb::Branch& row : grid) {
    AddAddresses(row, routes);
    for (const pb::Branch::Leaf& leaf : row.leaves()) {
      routes.holders.push_back(HoldersOf(leaf));
      NameLeaf(leaf, *routes.requests.emplace_back().mutable_share()->mutable_piece());
    }
  }
  return routes;
}

Routes PieceRoutes(const pb::Piece& piece, const Branches& branches) {
  Routes routes{.kind = Gather::Kind::kPieces};
  *routes.common.mutable_piece() = piece;
  for (const pb::Branch& branch : branches) {
    AddAddresses(branch, routes);
    if (piece.cuts_size() > 1) {
      routes.holders.push_back(PieceMergersOf(branch, piece.cuts(0).index()));
      *routes.requests.emplace_back().mutable_piece()->mutable_branch() = branch;
      continue;
    }
    for (const pb::Branch::Leaf& leaf : branch.leaves()) {
      routes.holders.push_back(HoldersOf(leaf));
      NameLeaf(leaf, *routes.requests.emplace_back().mutable_piece());
    }
  }
  return routes;
}

Routes RoutesToPlace(std::uint64_t exchange, std::uint32_t place, std::uint32_t columns,
                     const Branches& senders) {
  pb::Piece piece;
  piece.set_exchange(exchange);
  AddCut(piece, place % columns, columns);
  if (senders.size() > 1) AddCut(piece, place / columns, senders.size());
  return PieceRoutes(piece, senders);
}

}  // namespace shellcube::cluster
