// What a lowered cuboid needs of a mini-cube.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "proto/cuboid.pb.h"
#include "proto/shapes.pb.h"
#include "proto/table.pb.h"

namespace shellcube::cube {

using IsMeasure = std::function<bool(std::uint32_t column)>;

// Adds to `columns` those of `expr`, unless they are there.
void AddColumns(const pb::Expr& expr, std::vector<std::uint32_t>& columns);

// The conditions that the cuboid's filter joins with AND, in order.
std::vector<const pb::Expr*> TestsOf(const pb::Cuboid& cuboid);
// Whether the condition is that a plain column is in a set.
bool TestsColumn(const pb::Expr& test);
// Whether the set has any value from `low` to `high`.
bool Overlaps(const pb::ValueSet& set, std::int64_t low, std::int64_t high);

// Whether cells could answer it at all: it asks nothing about entities, raw rows or products.
bool IsOfCells(const pb::Cuboid& cuboid);

// The measure whose stored states are the aggregate's, if its argument is just that.
std::optional<std::uint32_t> StoredMeasure(const pb::Aggregate& aggregate,
                                           const IsMeasure& is_measure);

// Adds to `columns` those that cells must be keyed by to answer `set`, unless they are there.
void AddKeyColumns(const pb::Cuboid& cuboid, const pb::GroupingSet& set,
                   const IsMeasure& is_measure, std::vector<std::uint32_t>& columns);

bool CountsEntities(const pb::Aggregate& aggregate);
// Whether it asks for anything but counts of entities.
bool NeedsTotals(const pb::Cuboid& cuboid);
// Whether any of its expressions could fail on some row.
bool CanFail(const pb::Cuboid& cuboid);

// Gives nothing unless cells could answer it. It leaves `ranged` and `weak` empty. It has `people`
// for each set that counts entities, in order, unless an expression can fail.
std::optional<pb::Form> FormOf(const pb::TableSchema& schema, const pb::Cuboid& cuboid);

// The same for the whole members of `parent` that are within the range of the `ranged` level. Gives
// nothing if it counts entities, and a group could have both those and others.
std::optional<pb::Form> WithWhole(pb::Form form, std::uint32_t ranged, std::uint32_t parent);

}  // namespace shellcube::cube
