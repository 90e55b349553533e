// Takes some facts out of counts and sums, by merging with their negation.
//
// A minimum or maximum can't be taken back, and one that an erased fact held mustn't stay on disk.
// A group's cell that may have lost one has the least or greatest of all values in its place, which
// no later merge or roll-up can hide. A request that meets such a value is scanned instead.
#pragma once

#include "base/work_vector.h"
#include "cube/state_id.h"
#include "query/aggregate/states.h"
#include "query/merge/partial.h"

namespace shellcube::cube {

// False, and the states are then unusable, for a kind or a sum that has no negation.
[[nodiscard]] bool Negate(query::StateKind kind, query::States& states);

// The cells of both, with the facts of `removed` taken away. It is kLacking if they can't be.
Result<query::GroupTable> Subtract(std::span<const StateId> states, query::GroupTable cells,
                                   query::GroupTable removed);

// Whether any of these is what stands for a lost minimum or maximum.
bool HasLostExtreme(query::StateKind kind, const query::States& states);

// After the merge, a state whose inputs were all taken away is NULL again.
void ClearEmptySums(const Column& counts, query::States& sums);

// The rows whose count isn't 0.
WorkVector<std::uint32_t> Occupied(const Column& counts);

// Does the first for a cuboid's states, and gives the rows that still have facts.
// Requires: the states have kRowCount, and the count of each sum.
WorkVector<std::uint32_t> ClearEmptied(std::span<const StateId> states, query::GroupTable& table);

query::GroupTable Gather(const query::GroupTable& table, std::span<const std::uint32_t> rows);

}  // namespace shellcube::cube
