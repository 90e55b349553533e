// Runs steps that join or partition by keys other than the entity: see docs/internals/relations.md.
//
// A cuboid that has Exchange steps is run as two. The first bundles their rows, from the table's
// slices. Its pieces meet in shares, where the second runs the later steps and aggregates.
#pragma once

#include <cstdint>
#include <vector>

#include "query/relation/scope.h"

namespace shellcube::query::relation {

inline constexpr std::uint32_t kMostSliceBits = 20;

bool HasExchange(const pb::Cuboid& cuboid);

// Each pass reads the tables again. Rows that need more than 256 are mostly of one key, which none
// can split.
inline std::size_t LeastSlicesOfPass(std::uint32_t slice_bits) {
  return std::max<std::size_t>((std::size_t{1} << slice_bits) / 256, 1);
}

// Gives each row the 32-bit hash of its keys, and a bit that says whether the exchange's slices
// have it. Every node must hash alike, so this is part of the protocol. The bits are in scratch
// memory, and `hashes` needs an Array's spare room.
const Word* HashRows(const pb::Step::Exchange& exchange, std::span<const Vector> keys,
                     std::size_t rows, std::int64_t* hashes);

std::unexpected<Error> MalformedExchange();

// Where the rows are sent from. Their last column is the hash.
Result<Rows> RunExchange(const StepPlan& step, Scope& scope);

struct ExchangePlan {
  // Requires: `whole` is lowered.
  static Result<ExchangePlan> Of(const pb::Cuboid& whole);

  struct Side {
    std::size_t step = 0;
    std::size_t width = 0;
    std::vector<std::size_t> sent;  // The positions of the columns that are needed.
  };

  // Its answer is Bundles. What follows its Exchanges is never run, and says what they must have.
  pb::Cuboid sending;
  pb::Cuboid receiving;  // In it each Exchange is a Values that has entities, but no rows.
  std::vector<Side> sides;
  std::uint32_t slice_bits = 0;
  // Whether ties matter. Rows then come in the order of their first entities, and each one's as
  // they were, however the pieces arrived.
  bool keeps_order = false;
};

}  // namespace shellcube::query::relation
