// The strategies that Solve chooses between. Those for a top narrow the scan to some whole groups,
// and give the answer once they can show that no other group belongs in it.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/work.h"
#include "query/cuboid/screen.h"
#include "query/plan/solve.h"

namespace shellcube::query {

struct Solver {
  const TableEstimates& table;
  const Nodes& nodes;
  bool is_forced = false;  // Whether to keep to a strategy that a sample shows to be needless.
  std::vector<std::string>& steps;
};

// The shares of one exchange can crowd each other out, and then waiting would never help.
template <class T>
bool SharesDidNotFit(const Result<T>& result) {
  return !result && (result.error().Is(code::kOutOfMemory) || result.error().Is(kCrowded));
}

// Makes every group that passes the cuboid's screen, if it has one. It begins with ALL_GROUPS,
// EXCHANGE or PASSES, and takes the next of those whenever the groups don't fit.
Result<Answer> SolveExactly(const Lowered& lowered, const Solver& solver,
                            pb::Strategy first = pb::STRATEGY_ALL_GROUPS);

// These require a request of one set, whose groups span slices.

// For an order that a key settles, once enough groups tie at the best that its earlier terms can
// be. Gives nothing if too few do.
bool SuitsFirstValues(const Lowered& lowered, const TableEstimates& table, bool is_forced);
Result<std::optional<Answer>> SolveByFirstValues(const Lowered& lowered, const Solver& solver);

// A sample names the largest groups. A census totals those exactly, and bounds all others by their
// buckets. Only the buckets that could reach the top, or pass the HAVING, are then grouped.
bool SuitsPruning(const Lowered& lowered, const TableEstimates& table);
// It begins with PRUNE or HASHES.
Result<Answer> SolveByPruning(const Lowered& lowered, const Solver& solver, pb::Strategy first);

// Coarse hashes take a quarter of the bytes or less. But they settle no ties, and give no answer
// unless its groups have several times the rows that a hash has by chance.
struct Hashes {
  double rows_by_chance = 0;  // On average, from half of this up to it.
};
inline constexpr Hashes kFineHashes;
inline constexpr Hashes kCoarseHashes{.rows_by_chance = 4};

// For groups too small for buckets to tell apart, where a descending count begins the order or a
// HAVING wants several rows. About `rows` rows are no candidate's. Their hashes are
// exchanged, and those that repeat are grouped with the candidates. The order's keys then settle
// ties. Gives nothing if too many groups remain.
bool SuitsHashes(const Lowered& lowered);
Result<std::optional<Answer>> SolveByHashes(const Lowered& lowered, const Solver& solver,
                                            std::span<const ScreenKey> keys,
                                            std::span<const Column> candidates, double rows,
                                            Hashes hashes);

// Some of the request's keys, for MakeScreen.
std::vector<ScreenKey> ScreenKeysOf(const Lowered& lowered, std::span<const std::uint32_t> keys,
                                    const TableEstimates& table);

}  // namespace shellcube::query
