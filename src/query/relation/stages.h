// Splits a cuboid's steps at their Exchanges: see docs/internals/exchanges.md.
//
// The steps between Exchanges are a stage. Each is asked for as a cuboid of its own, which has the
// earlier stages too. So whoever is asked for a stage can work out what to ask of others, and
// nothing is lost with a node.
#pragma once

#include <cstdint>
#include <vector>

#include "base/error.h"
#include "proto/cuboid.pb.h"

namespace shellcube::query::relation {

// For each stage that receives rows, the Exchanges that bring them. The last stage comes first.
// Requires: `cuboid` passed Validate.
std::vector<std::vector<int>> ExchangesByStage(const pb::Cuboid& cuboid);

// The last stage of a cuboid that receives rows.
struct StagePlan {
  // Requires: `whole` is lowered, and `pass` is 0 or below an earlier plan's `passes`.
  static Result<StagePlan> Of(pb::Cuboid whole, std::uint32_t pass = 0);

  struct Side {
    std::size_t step = 0;
    std::size_t width = 0;
    std::vector<std::size_t> sent;  // The positions of the columns that are needed.
    std::vector<std::size_t> keys;  // As SentKeys gives them.
  };
  // An earlier stage. All the sides that come from slices have one, and all the others another.
  struct Sender {
    // Its answer is Bundles. What follows its sent Exchanges is never run, and says what they must
    // have.
    pb::Cuboid cuboid;
    bool receives = false;
    std::uint32_t columns = 0;  // Of its grid, or 0 if it runs on the slices.
  };

  pb::Cuboid receiving;  // In it each of the sides is a Values that has entities, but no rows.
  std::vector<Side> sides;
  std::vector<Sender> senders;
  std::uint32_t slice_bits = 0;
  std::uint32_t columns = 0;
  std::uint32_t passes = 1;
  std::uint64_t most_rows = 0;  // Of a slice, as in an Exchange.
  bool to_entities = false;
  // Whether ties matter. Rows then come in the order of their earlier entities, and each one's as
  // they were, however the pieces arrived.
  bool keeps_order = false;
};

}  // namespace shellcube::query::relation
