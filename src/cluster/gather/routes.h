// Where the parts of an answer can be had. A part is a parcel, or a branch of the merge tree.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "cluster/gather/gather.h"
#include "proto/query.pb.h"

namespace shellcube::cluster {

// Of the shards' keys, files and marks, and not of where they are.
Digest DigestOf(const pb::Parcel& parcel);

struct PlacedParcel {
  pb::Parcel parcel;
  Digest digest;
  std::uint64_t rows = 0;
  Holders holders;  // Those with every file, which may be none.
};

// The shards that have files, with one parcel for each set of holders, in ring order.
std::vector<PlacedParcel> MakeParcels(const pb::State& state,
                                      std::span<const pb::Shard* const> shards);

// A parcel for each shard. A node that knows a parcel knows these too.
std::vector<pb::Parcel> SplitParcel(const pb::Parcel& parcel);
std::vector<PlacedParcel> SplitParcels(std::span<const PlacedParcel> parcels);

// A request for some parts is the merge of `common` and their `requests`.
struct Routes {
  Gather::Kind kind = Gather::Kind::kParcels;
  std::vector<Holders> holders;
  pb::ScanRequest common;
  std::vector<pb::ScanRequest> requests;
  absl::flat_hash_map<NodeId, std::string> addresses;
};

Routes FlatRoutes(const pb::State& state, std::span<const PlacedParcel> parcels);

// Two levels of about equal fan-out. A branch is a stretch of the ring, merged by one of its own
// nodes, so each node only ever connects to its neighbours.
Routes TreeRoutes(const pb::State& state, std::span<const PlacedParcel> parcels);

// What the node that merges a branch asks for.
Routes BranchRoutes(const pb::Branch& branch);

// A few nodes get several shares each, for their several cores.
inline constexpr std::size_t kLeastShares = 32;

// A part for each share of an answer, and about one for each node. With `through_tree`, the nodes
// form a grid with a row for each branch, and talk only within their row and their column.
// Requires: there is a parcel.
Routes ShareRoutes(const pb::State& state, std::span<const PlacedParcel> parcels, bool through_tree,
                   std::span<const NodeId> slow);

using Branches = google::protobuf::RepeatedPtrField<pb::Branch>;

// The rows of that grid, with every parcel. First holders scan and merge, so a `slow` one changes
// places with a holder that is neither slow nor standing in already.
Branches RingOf(const pb::State& state, std::span<const PlacedParcel> parcels, bool through_tree,
                std::span<const NodeId> slow);
// How many columns give every node a share.
std::uint32_t MostColumns(const Branches& ring);

// Where a stage of an exchange runs: a leaf for each place. With no `columns` those are the ring's
// parcels. A narrow grid has only some of the nodes, which `seed` chooses.
Branches GridOf(const Branches& ring, std::uint32_t columns, std::uint64_t seed);
// The length of its longest row.
std::uint32_t ColumnsOf(const Branches& grid);
// A share for each leaf of the last stage.
Routes StageRoutes(const Branches& grid);

// What a node asks for to have one piece of all the branches: a part for each leaf if the piece has
// one cut, and for each branch if it has two.
Routes PieceRoutes(const pb::Piece& piece, const Branches& branches);

// The same for the rows that `senders` have for one place in a grid of so many columns.
Routes RoutesToPlace(std::uint64_t exchange, std::uint32_t place, std::uint32_t columns,
                     const Branches& senders);

}  // namespace shellcube::cluster
