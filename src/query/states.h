// Combines and encodes the states of the aggregates that merge.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/packing.h"
#include "proto/cuboid.pb.h"
#include "query/partial.h"

namespace shellcube::query {

// Stored in cube files, so the numbers are fixed.
enum class StateKind : std::uint8_t {
  kCount = 0,
  kMin = 1,
  kMax = 2,
  kSum = 3,
  kExact = 4,
  kValues = 5
};

// Requires: `aggregate` is from a lowered cuboid that passed Validate.
StateKind KindOf(const pb::Aggregate& aggregate);
std::vector<StateKind> KindsOf(const pb::Cuboid& cuboid, const pb::GroupingSet& set);

// The states of groups that have had no input.
States EmptyStates(StateKind kind, std::size_t groups);

// Adds row i of `from` to group ids[i] of `into`. Counts in `into` are never NULL.
void Fold(StateKind kind, const States& from, std::span<const std::uint32_t> ids, States& into);

States Gather(const States& states, std::span<const std::uint32_t> rows);

// Whether the tables have the same keys in the same order, as those of a BUCKET do.
bool AreAligned(std::span<const GroupTable> tables);

// As MergeTables, but with no search if they are aligned. Requires: no table repeats a group, and
// none is empty.
GroupTable MergeGroups(std::size_t keys, std::span<const StateKind> kinds,
                       std::vector<GroupTable> tables);

// Combines the rows that have equal keys, within a table too. Requires: each has `keys` keys and
// those aggregates.
GroupTable MergeTables(std::size_t keys, std::span<const StateKind> kinds,
                       std::vector<GroupTable> tables);

void Pack(const States& states, Packer& out);
// If `in` fails, the states are unusable.
States UnpackStates(StateKind kind, std::size_t rows, Unpacker& in);

}  // namespace shellcube::query
