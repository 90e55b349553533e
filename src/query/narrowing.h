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
Result<Answer> SolveTop(const Lowered& lowered, std::int64_t buckets, const ScanAll& scan);

// Makes every group.
Result<Answer> SolveAll(const Lowered& lowered, const ScanAll& scan);

// Scans for bags of values. If a percentile's rank falls outside its window, it scans again with a
// wider margin. Requires: some aggregate of the request needs every value.
Result<Answer> SolveWithBags(const Lowered& lowered, double margin, const ScanAll& scan);

// The BUCKET of a set's keys.
pb::Expr BucketOf(const pb::Cuboid& cuboid, const pb::GroupingSet& set, std::int64_t buckets);
// The condition that `bucket` is among `wanted`, which may be in any order.
pb::Expr IsAmong(const pb::Expr& bucket, std::vector<std::int64_t> wanted);

}  // namespace shellcube::query
