// Takes facts away from a table's learned cuboids of one kind. Nothing here commits.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "cluster/transfer/files.h"
#include "cube/kinds.h"

namespace shellcube::cluster {

// All that a table has of one kind of learned cuboid.
struct CuboidSet {
  static CuboidSet Of(const pb::Table& table, cube::Kind kind);
  // Puts it in place of the table's own.
  void ApplyTo(pb::Table& table) const;
  // Leaves them with no facts, so that they are next built from the start.
  void Empty();

  cube::Kind kind{};
  std::vector<pb::LearnedCuboid> cuboids;
  std::optional<pb::Lag> lag;
  std::vector<pb::Shard> fragments;
};

// The rows of the table's batches from that one on.
pb::RowDrop BatchesFrom(const pb::Table& table, std::uint32_t first);

// The table, with marks for the batches that those cuboids lack too. It is only for a build.
pb::Table AsCounted(pb::Table table, cube::Kind kind);
// How many of the table's facts they have.
std::uint64_t FactsCounted(const pb::Table& table, cube::Kind kind);

// Whether so many facts, if they are spread at random, touch so many of the table's entities that
// counting them all is cheaper than counting those twice.
bool TouchesMostPeople(const pb::Table& table, std::uint64_t facts);

struct Removal {
  const pb::RowDrop& rows;
  std::span<const pb::Shard> slices;  // That may have them.
  std::uint64_t facts = 0;            // Among them. It matters only to cuboids that don't lag.
};

// They are emptied instead if that is cheaper, and catch up later.
Result<CuboidSet> CuboidsWithout(net::Network& network, std::uint64_t change, const Nodes& nodes,
                                 const pb::Table& table, cube::Kind kind, const Removal& removal);

}  // namespace shellcube::cluster
