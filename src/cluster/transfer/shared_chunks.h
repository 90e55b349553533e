// A chunk of two rows takes kilobytes, so many small parts would each pay that for every slice.
// Instead some slices of one builder share their chunks, and it splits the rows when it builds.
#pragma once

#include <cstddef>
#include <cstdint>

#include "proto/build.pb.h"

namespace shellcube::cluster {

// Reorders the plan's slices, and marks those that share. `rows` is a guess at the whole batch, and
// a wrong one costs only time. Requires: nothing has been fed.
void ShareChunks(pb::BuildPlan& plan, std::uint64_t rows, std::size_t parts);

}  // namespace shellcube::cluster
