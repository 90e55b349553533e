// Foresees requests that a log has yet to see. No I/O.
#pragma once

#include "proto/shapes.pb.h"
#include "proto/table.pb.h"

namespace shellcube::cube {

// Forms that differ only in their filters are a family, as those of a dashboard's tile are. A short
// log has each of a family's filters, but few of their combinations. This adds others, with
// fractions of a request, to the families that are still showing new forms.
// The same arguments give the same result.
pb::Shapes WithLikelyForms(const pb::TableSchema& schema, const pb::Shapes& logged);

}  // namespace shellcube::cube
