// Counts the entities of a builder's slices for the cuboids of people, and sends the pieces to
// their fragments' builders.
#pragma once

#include "node/build/build_job.h"

namespace shellcube::node {

// It decodes each slice once for all the cuboids. If the request gains or drops rows, it counts
// only the entities that have those, before and after. It gives `cube_feed` and `varying`.
// Requires: the plan's cubes are of people, and each task has all the runs of a slice.
Result<pb::BuildResponse> FeedPeople(BuildJob& job);

}  // namespace shellcube::node
