// Makes the parts of a mark from the rows that it is to name. See cluster/erasure/marks.h.
#pragma once

#include "fragment/facts.h"
#include "fragment/marks.h"

namespace shellcube::fragment {

// How many they are, and their first and last batches. Requires: there are some.
Result<pb::Mark> TallyOf(const Run& run, const RowNumbers& rows);

// They have only the keys' columns, and that batch number, which is negative.
Result<Facts> KeyRows(const pb::TableSchema& schema, std::span<const std::uint32_t> columns,
                      const Keys& values, std::int32_t batch);

}  // namespace shellcube::fragment
