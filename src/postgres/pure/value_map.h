#pragma once

#include "postgres/pure/terms.h"

namespace shellcube::postgres {

// What NULL maps to, and then each value that is listed, ascending.
std::vector<Entry> EntriesOf(const pb::ValueMap& map);
// The same, with what `second` makes of each result. Requires: it is sorted, and keeps NULL.
std::vector<Entry> Composed(const pb::ValueMap& first, std::span<const Entry> second);

}  // namespace shellcube::postgres
