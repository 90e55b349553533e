// Sizes a statement's exchanges by running their first stages on a few slices of one parcel. The
// planner takes every member of a level to have equally many facts, and one batch can make that
// wrong by a hundred times.
#pragma once

#include <optional>
#include <vector>

#include "gateway/view.h"

namespace shellcube::gateway {

struct SampledSlices {
  // Nothing if the table has too few for a sample to be much cheaper than all.
  static std::optional<SampledSlices> Of(const pb::State& state, const Source& slices,
                                         std::uint64_t seed);

  Source parcel;
  pb::SliceRange range;
  double scale = 1;  // The table's entities for each of theirs.
};

// The stages that send rows and receive none, as requests. Their steps have the cuboid's numbers.
// Requires: ExchangeSizes has been applied to it.
Result<std::vector<pb::Cuboid>> FirstStagesOf(const pb::Cuboid& cuboid);

// Gives the exchanges of each of those stages its `rows`, and corrects the later ones to match.
void SetExpectedRows(std::span<const pb::Cuboid> stages, std::span<const double> rows,
                     pb::Cuboid& cuboid);

}  // namespace shellcube::gateway
