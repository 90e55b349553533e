// The plans that Solve chooses between, and what they share.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "query/solve.h"

namespace shellcube::query {

// Whether the top has a BoundingAggregate, and its groups span slices.
bool HasBoundedTop(const Lowered& lowered);
// Requires: HasBoundedTop(lowered), and `buckets` is a power of two.
Result<Answer> SolveTop(const Lowered& lowered, const pb::Layout& layout, std::int64_t buckets,
                        const ScanAll& scan);

// Makes every group.
Result<Answer> SolveAll(const Lowered& lowered, const pb::Layout& layout, const ScanAll& scan);

// An estimate of how many different values it has.
double ValuesOf(const pb::Expr& expr, const pb::Layout& layout);

// The BUCKET of a set's keys.
pb::Expr BucketOf(const pb::Cuboid& cuboid, const pb::GroupingSet& set, std::int64_t buckets);
// The condition that `bucket` is among `wanted`, which may be in any order.
pb::Expr IsAmong(const pb::Expr& bucket, std::vector<std::int64_t> wanted);

}  // namespace shellcube::query
