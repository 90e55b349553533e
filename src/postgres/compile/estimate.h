// Estimates how many rows a request brings to the gateway, by running it on a few slices.
#pragma once

#include "postgres/request.h"
#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

// Requires: Bind gave the request.
double EstimateRows(const Snapshot& snapshot, Request request);

}  // namespace shellcube::postgres
