// Chooses a table's fragmentation dimensions and mini-cubes from its data.
#pragma once

#include <cstddef>
#include <cstdint>

#include "fragment/facts.h"
#include "proto/layout.pb.h"
#include "proto/table.pb.h"

namespace shellcube::cube {

// A sample needs no more rows than this. Those beyond it are passed over, evenly.
inline constexpr std::size_t kLayoutSampleRows = 1 << 15;

// Follows the schema's overrides, and keeps the aggregates of `expected_rows` facts within a
// quarter of those facts' bytes. The same arguments give the same layout. Requires: `sample` came
// from fragment::Concatenate(schema, ...). It may be empty.
pb::Layout ChooseLayout(const pb::TableSchema& schema, const fragment::Facts& sample,
                        std::uint64_t expected_rows);

}  // namespace shellcube::cube
