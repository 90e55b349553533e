// Drops the groups that a request's `having` and `top` rule out.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "proto/cuboid.pb.h"
#include "query/answer.h"

namespace shellcube::query {

// The rows of `table` to keep, ascending. Requires: `table` answers `set`, one of the request's.
std::vector<std::uint32_t> KeptRows(const pb::Cuboid& request, const pb::GroupingSet& set,
                                    const AnswerTable& table);

}  // namespace shellcube::query
