// Answers a request that is too large for any one merger in shares. Partials are cut by a hash,
// each share is merged and finished somewhere, and only the finished shares are joined.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/error.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "proto/layout.pb.h"
#include "query/cuboid/answer.h"
#include "query/cuboid/lower.h"
#include "query/merge/partial.h"
#include "query/plan/estimates.h"
#include "query/plan/scans.h"

namespace shellcube::query {

// The keys to cut by, which every grouping set has. With none, groups are few, and it is the values
// of their distinct counts and modes that are cut.
using ShareKeys = WorkVector<std::uint32_t>;

// Those of the request's keys that every set has, unless its groups are complete within a slice.
ShareKeys CommonKeys(const Lowered& lowered);

// Among the request's keys. Nothing if shares wouldn't spread its work.
std::optional<ShareKeys> ChooseShareKeys(const Lowered& lowered, const TableEstimates& table,
                                         std::size_t shares);

// Gives every share of the answer to a request that hasn't been lowered, always of the same facts.
using FinishShares =
    std::function<Result<std::vector<Answer>>(const pb::Cuboid& request, const ShareKeys& keys)>;

// The request's answer, given those for disjoint sets of its groups.
Result<Answer> JoinAnswers(const pb::Cuboid& request, std::vector<Answer> answers);

// Gives what SolveAll would. Aggregates that can't be cut by their values are left to `scan`.
// Requires: without keys, some can.
Result<Answer> SolveInShares(const Lowered& lowered, const pb::Layout& layout,
                             const ShareKeys& keys, const FinishShares& shares,
                             const ScanAll& scan);

// What whoever finishes a share needs: it scans for `lowered.cuboid`, and calls Finish.
struct SharePlan {
  Lowered lowered;
  ShareKeys keys;  // Among the lowered keys.
};
Result<SharePlan> PlanShare(pb::Cuboid request, std::span<const std::uint32_t> keys);

// Cuts a partial of a plan's cuboid by its keys. A piece can be cut again, at another level.
// Every node must cut alike, so the hash is part of the protocol.
Result<std::vector<Partial>> Cut(const pb::Cuboid& cuboid, const Partial& partial,
                                 std::span<const std::uint32_t> keys, std::size_t level,
                                 std::size_t pieces);

}  // namespace shellcube::query
