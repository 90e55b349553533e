// A batch that two histories have each loaded, and that one of them has retracted facts of.
//
// If the other never knew of that, only their clocks say whether its load came afterwards. A load
// that seems earlier loses those facts. One that seems later may only have had a fast clock.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "backup/later_erasures.h"

namespace shellcube::backup {

// Makes the retractions reach such later loads, or spare them. It gives a warning for each that is
// spared, and fails if there is any but no `choice`.
Result<std::vector<std::string>> SettleUnorderedLoads(const pb::Table& saved,
                                                      std::optional<Doubtful> choice,
                                                      Removals& removals);

}  // namespace shellcube::backup
