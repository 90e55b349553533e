// Looks values up in sets, maps and the powers of ten.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/column.h"
#include "proto/cuboid.pb.h"

namespace shellcube::query {

// `bounds` are a ValueSet's.
bool InBounds(std::span<const std::int64_t> bounds, std::int64_t value);

// A bit for each value from bounds[0] on, ending with a clear one. It is empty if making it would
// cost more than searching the bounds for `rows` values.
std::vector<std::uint64_t> BitmapOf(std::span<const std::int64_t> bounds, std::size_t rows);

Column Lookup(const pb::ValueMap& map, const Column& arg);

// Every power of ten up to this one is a double.
inline constexpr int kMaxExactPower = 22;
double PowerOfTen(int exponent);

}  // namespace shellcube::query
