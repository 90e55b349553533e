// Chooses the slices and rows of a cuboid's sample, the same way every time.
#pragma once

#include <cstdint>

#include "proto/cuboid.pb.h"
#include "query/scan/selection.h"
#include "query/slice.h"

namespace shellcube::query::scan {

// Gives 1 or 2, or 0 for a slice that isn't in the sample. Requires: the slice has rows.
std::uint32_t HalfOf(const pb::Sample& sample, const Slice& slice);

// The mask of the chosen rows that are in the sample, in scratch memory.
const Word* SampleRows(const pb::Sample& sample, const Selection& selection);

}  // namespace shellcube::query::scan
