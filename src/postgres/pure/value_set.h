// Sets of engine values, NULL included. Every result is in normal form: no ranges touch.
#pragma once

#include <cstdint>
#include <limits>
#include <span>

#include "base/column.h"
#include "proto/cuboid.pb.h"
#include "query/expression/expression.h"

namespace shellcube::postgres {

inline constexpr std::int64_t kLowest = std::numeric_limits<std::int64_t>::min();
inline constexpr std::int64_t kHighest = std::numeric_limits<std::int64_t>::max();

// The part of [low, high] that lies within 64 bits, which may be empty.
pb::ValueSet RangeSet(Int128 low, Int128 high);
pb::ValueSet NullSet();
// Sorts `values`, which may repeat.
pb::ValueSet SetOf(std::span<std::int64_t> values);

// Requires: no range of `set` starts after `low`.
void AppendRange(pb::ValueSet& set, std::int64_t low, std::int64_t high);

pb::ValueSet Complement(const pb::ValueSet& set);
pb::ValueSet Intersection(const pb::ValueSet& a, const pb::ValueSet& b);
pb::ValueSet Union(const pb::ValueSet& a, const pb::ValueSet& b);
using SetOperator = pb::ValueSet (*)(const pb::ValueSet&, const pb::ValueSet&);
// By halves, so that thousands of sets take little more time than their ranges. Requires: there is
// one.
pb::ValueSet Combined(std::span<const pb::ValueSet* const> sets, SetOperator combine);
// The values that `map` sends into `set`.
pb::ValueSet Preimage(const pb::ValueMap& map, const pb::ValueSet& set);

using query::Contains;
bool IsEmpty(const pb::ValueSet& set);
bool IsEverything(const pb::ValueSet& set);

}  // namespace shellcube::postgres
