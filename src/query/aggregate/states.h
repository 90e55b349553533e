// Combines and encodes the states of the aggregates that merge.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/packing.h"
#include "proto/cuboid.pb.h"
#include "query/merge/partial.h"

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
// Adds such states, or drops the last ones.
void Resize(StateKind kind, std::size_t groups, States& states);
// For each group, apart from what a state points to.
std::size_t BytesOf(StateKind kind);

// Adds row first + i of `from` to group ids[i] of `into`. Counts in `into` are never NULL.
void Fold(StateKind kind, const States& from, std::span<const std::uint32_t> ids, States& into,
          std::size_t first = 0);

States Gather(const States& states, std::span<const std::uint32_t> rows);

struct SomeRows {
  const GroupTable* table = nullptr;
  std::size_t first = 0;
  std::size_t count = 0;
};

// Combines the rows that have equal keys, within a table too. Requires: each table has `keys` keys
// and those aggregates, unless it gives no rows.
GroupTable MergeRows(std::size_t keys, std::span<const StateKind> kinds,
                     std::span<const SomeRows> pieces);
GroupTable MergeTables(std::size_t keys, std::span<const StateKind> kinds,
                       std::span<const GroupTable> tables);

void Pack(const States& states, Packer& out);
// If `in` fails, the states are unusable.
States UnpackStates(StateKind kind, std::size_t rows, Unpacker& in);

}  // namespace shellcube::query
