// Where shards belong: on three neighbours in a ring of nodes (chained declustering). Every third
// node therefore covers a table, and a lost node's work can be passed along the ring. In a large
// ring the third is a farther node, so that work can also pass over a stretch of slow ones.
// These functions do no I/O, and give the same result for the same state.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "proto/state.pb.h"

namespace shellcube::cluster {

// Adds a table with a new id, its empty slices, and its empty dictionary and withdrawn shards (both
// with id 0), all with homes. Requires: no table has that name.
pb::Table& AddTable(pb::State& state, const pb::TableSchema& schema);
// Only those shards, for a table that has none and needn't be in `state`.
void AddEmptyShards(const pb::State& state, pb::Table& table, std::uint32_t slices);

// Gives `table` an empty cube shard, with homes, for each fragment of its layout that has none, and
// removes those that the layout doesn't name. `table` may be a copy of one in `state`.
void PlaceCubeFragments(const pb::State& state, pb::Table& table);
// Removes the learned cuboids, and their fragments.
void ForgetLearned(pb::Table& table);

// Appends each of `additions`' files to the shard with its key. A shard that the table lacks is
// added as it is.
void AppendFiles(pb::Table& table, std::span<const pb::Shard> additions);

// How many slices a table should have: a power of two, about eight a node, enough for every disk
// and core, and enough for each slice's share of `rows` to fit in one run.
std::uint32_t WantedSlices(const pb::State& state, std::uint64_t rows = 0);

// Gives `table` new slices, with homes, if it has no facts and too few slices for `rows`. Their
// keys don't depend on `state`, and `table` may be a copy of one in it.
void SliceEmptyTable(const pb::State& state, pb::Table& table, std::uint64_t rows);

// Makes the ring hold exactly `members`, moving few, so that three neighbours share no machine or
// rack wherever the labels allow it.
void ArrangeRing(pb::State& state, std::span<const std::uint32_t> members);

// For each place in the ring, the homes of the shards that begin there: its node, the next, and a
// third. Every node is in three. No two share a label unless the three neighbours there do.
using Window = std::array<std::uint32_t, 3>;
std::vector<Window> WindowsOf(const pb::State& state);
// A window weighs as much as its smallest node. All weigh the same unless every size is known.
std::vector<std::ptrdiff_t> WeightsOf(const pb::State& state, std::span<const Window> windows);

// A node's size is what it stores and has free, which wavers, so less than a fifth doesn't count.
constexpr bool SizesDiffer(std::uint64_t a_gib, std::uint64_t b_gib) {
  return 5 * (std::min(a_gib, b_gib) + 1) < 4 * std::max(a_gib, b_gib);
}

// Makes neighbours of nodes of one size, so that the large ones can be filled. It gives up no
// spread over machines or racks, and does nothing unless the ring could then hold a tenth more.
void SeatBySize(pb::State& state);

// Gives each shard a window as homes, evenly, and so that few files must move. A
// family's slices get the same ones: see families.h. Returns whether any changed.
bool AssignHomes(pb::State& state);

// Up to seven witnesses: every node in service if there are five or fewer, and then as many as the
// ring has. Those that are still in it stay, and the rest are taken from it, as far apart as can
// be. All are chosen anew if that takes some off a machine or rack that has too many.
std::vector<std::uint32_t> ChooseWitnesses(const pb::State& state);

}  // namespace shellcube::cluster
