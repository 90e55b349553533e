// Estimates how many rows a request brings to the gateway, by running it on a few slices.
#pragma once

#include "postgres/request.h"
#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

struct Sample {
  const pb::SliceRange* slices;
  double scale;  // The facts for each one in it.
};

// The first slices, since each is a fair sample of the entities. They have at least about so many
// facts, or all.
Sample ChooseSample(const Snapshot& snapshot, const FactTable& table, double facts);

// Requires: Bind gave the request.
double EstimateRows(const Snapshot& snapshot, Request request);

}  // namespace shellcube::postgres
