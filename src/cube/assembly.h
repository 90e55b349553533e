// Answers a query from cells and one scan of a few facts together. There are four ways:
//   - A cuboid that lags has the earlier batches, and the newer ones are scanned.
//   - A release is the present, less a scan of the later batches.
//   - A range of days is its whole months, from cells, plus a scan of the days at its edges.
//   - A test that keeps nearly every fact is the cells' total, less a scan of those that it
//     excludes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>

#include "base/error.h"
#include "cube/cell_plan.h"
#include "proto/shapes.pb.h"
#include "query/merge/partial.h"

namespace shellcube::cube {

struct Assembly {
  CellPlan plan;
  pb::Cuboid of_cells;
  std::optional<pb::Cuboid> of_facts;  // Absent if there are no such facts.
  bool subtracts = false;
};

// The plan's cells, and if it lags a scan of the newer batches.
Assembly WithLackedBatches(CellPlan plan, const pb::Cuboid& cuboid);

// For only the facts of the batches up to `last`, as a release has them. Gives nothing unless that
// is likely to cost well under a scan. Requires: `cuboid` came from query::Lower.
std::optional<Assembly> UpToBatch(const Router& router, const pb::Cuboid& cuboid,
                                  std::uint32_t last);

// What a scan for `whole` would give. Gives nothing if the facts' sums aren't finite, and so can't
// be taken away.
std::optional<query::Partial> Combine(const pb::Cuboid& whole, const Assembly& assembly,
                                      query::Partial cells, query::Partial facts);

// For one version of a table. It asks the cubes how the facts are spread over a level when it first
// needs to know. Thread-safety: any number of threads may use one at once.
class Assembler {
 public:
  // Requires: `router` outlives it.
  explicit Assembler(const Router& router) : router_(router) {}

  // As FormOf, with `ranged` and `weak` too. Both require a cuboid that came from query::Lower.
  std::optional<pb::Form> Describe(const pb::Cuboid& cuboid, const AskCube& ask);
  // Gives nothing unless that is likely to cost well under a scan.
  std::optional<Assembly> Plan(const pb::Cuboid& cuboid, const AskCube& ask);

 private:
  // For each label of one level: its facts, and those with a label in `level`, the least and the
  // greatest of them.
  struct Census {
    std::shared_ptr<const query::GroupTable> cells;  // Null if no cube knows.
    bool lags = false;                               // As the cuboids of totals do.
  };

  Census CensusOf(std::uint32_t by, std::uint32_t level, const AskCube& ask);
  // The share of the facts that fail the test, or nothing if that isn't known.
  std::optional<double> Excluded(const pb::Expr& test, const AskCube& ask);
  std::optional<Assembly> WithEdges(const pb::Cuboid& cuboid, const pb::Form& form,
                                    std::uint32_t level, const AskCube& ask);
  std::optional<Assembly> LessExcluded(const pb::Cuboid& cuboid, const pb::Form& form);

  const Router& router_;
  std::mutex mutex_;
  absl::flat_hash_map<std::pair<std::uint32_t, std::uint32_t>, Census> censuses_;
};

}  // namespace shellcube::cube
