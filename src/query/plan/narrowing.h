// The plans that Solve chooses between, and what they share. Each narrows the scan to some whole
// groups, and gives the answer only if it can show that no other group belongs in it.
#pragma once

#include <cstdint>
#include <optional>

#include "query/plan/solve.h"

namespace shellcube::query {

// Makes every group.
Result<Answer> SolveAll(const Lowered& lowered, const pb::Layout& layout, const ScanAll& scan);

// These two require a request of one set, whose groups span slices.
// Bounds the groups in each hash bucket by the bucket's totals, and leaves out the buckets that
// can't reach the top or pass the HAVING. Requires: `buckets` is a power of two.
Result<std::optional<Answer>> SolveByBuckets(const Lowered& lowered, const pb::Layout& layout,
                                             std::int64_t buckets, const ScanAll& scan);
// For an order that a key settles, once enough groups tie at the best that its earlier terms can
// be. It groups only the first few values of that key.
Result<std::optional<Answer>> SolveByFirstValues(const Lowered& lowered, const pb::Layout& layout,
                                                 const ScanAll& scan);

// Estimates of how many different values it has, and how many groups the request's first set has.
double ValuesOf(const pb::Expr& expr, const pb::Layout& layout);
double GroupsOf(const Lowered& lowered, const pb::Layout& layout);

// A cuboid of the same rows, with one set that has only `key`, if there is one, and no aggregates.
pb::Cuboid SameRows(const Lowered& lowered, const pb::Expr* key);
// Gives the aggregate's position in the set, which it joins unless it is there.
std::size_t AddAggregate(const pb::Aggregate& aggregate, pb::Cuboid& cuboid, int set = 0);

}  // namespace shellcube::query
