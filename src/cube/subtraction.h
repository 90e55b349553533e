// Takes some facts out of counts and sums, by merging with their negation.
#pragma once

#include "query/aggregate/states.h"
#include "query/merge/partial.h"

namespace shellcube::cube {

// False, and the states are then unusable, for a kind or a sum that has no negation.
[[nodiscard]] bool Negate(query::StateKind kind, query::States& states);

// After the merge, a sum whose inputs were all taken away is NULL again.
void ClearEmptySums(const Column& counts, query::States& sums);

// The rows whose count isn't 0.
std::vector<std::uint32_t> Occupied(const Column& counts);

query::GroupTable Gather(const query::GroupTable& table, std::span<const std::uint32_t> rows);

}  // namespace shellcube::cube
