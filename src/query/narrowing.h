// The plans that Solve chooses between, and what they share.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "query/solve.h"

namespace shellcube::query {

// Whether the first order is by an aggregate that a union of groups has at least as much of.
bool HasBoundedTop(const Lowered& lowered);
// Requires: HasBoundedTop(lowered), and `buckets` is a power of two.
Result<Answer> SolveTop(const Lowered& lowered, std::int64_t buckets, const ScanAll& scan);

// A lowered set that serves only percentiles, and the lowered key that has their values.
struct PercentileTable {
  std::uint32_t table = 0;
  std::uint32_t value_key = 0;
};

std::vector<PercentileTable> PercentileTables(const Lowered& lowered);
// Requires: `tables` are some of PercentileTables(lowered).
Result<Answer> SolvePercentiles(const Lowered& lowered, std::span<const PercentileTable> tables,
                                const ScanAll& scan);

// The BUCKET of a set's keys.
pb::Expr BucketOf(const pb::Cuboid& cuboid, const pb::GroupingSet& set, std::int64_t buckets);
// The condition that `bucket` is among `wanted`, which may be in any order.
pb::Expr IsAmong(const pb::Expr& bucket, std::vector<std::int64_t> wanted);

}  // namespace shellcube::query
