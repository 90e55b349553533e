// For requests that read only some slices: see RunRequest.slices.
#pragma once

#include "gateway/view.h"

namespace shellcube::gateway {

void ListStarts(const Source& source, pb::RunReply& reply);

// The parcels that may have a slice in the range. Their nodes skip the other slices.
Source Within(const pb::State& state, const Source& source, const pb::SliceRange& range);

// Fails unless `work` is of reading each slice that the range takes, once.
Status CheckCovered(const Source& source, const pb::SliceRange& range, const pb::WorkStats& work);

}  // namespace shellcube::gateway
