// Settles whether the spaces around a listed text id are part of it.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "load/session.h"

namespace shellcube::load {

// The ids that `listed` stand for. Spaces are dropped only if no id of the tables has any. Refuses
// an id that has no facts, if the tables have one that differs only in such spaces, in other
// debris of pasting, or in case. So it does if one is hidden in it (see hidden_ids.h), unless it
// is among `literal`. Requires: the tables' entities are text.
Result<std::vector<std::string>> SettlePadding(const Session& session,
                                               std::span<const TableId> tables,
                                               std::span<const std::string> listed,
                                               std::span<const std::string> literal);

}  // namespace shellcube::load
