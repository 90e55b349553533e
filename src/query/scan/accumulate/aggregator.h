// Computes a cuboid's aggregates over rows whose groups are known.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/merge/partial.h"
#include "query/scan/accumulate/distinct.h"
#include "query/scan/accumulate/double_sums.h"
#include "query/scan/accumulate/totals.h"
#include "query/scan/filter/condition.h"
#include "query/scan/group/grouper.h"

namespace shellcube::query::scan {

// Arranges aggregates so that each FILTER is applied once, and each argument is read once under
// it, however many aggregates and sets use them. Immutable, and shared by all threads.
struct AggregatePlan {
  struct Input {
    const pb::Expr* arg = nullptr;  // Null for the rows themselves.
    bool needs_values = false;
  };
  // Of one input by one set.
  struct Use {
    std::size_t input = 0;
    std::uint32_t functions = 0;  // A bit for each pb::Aggregate::Function.

    [[nodiscard]] bool Has(pb::Aggregate::Function function) const {
      return ((functions >> function) & 1) != 0;
    }
  };
  struct Subset {
    Condition filter;
    std::vector<Input> inputs;
    std::vector<std::vector<Use>> uses;  // By set.
  };
  struct Place {
    const pb::Aggregate* aggregate;
    std::size_t subset;
    std::size_t use;
  };

  // `cuboid` must outlive this.
  explicit AggregatePlan(const pb::Cuboid& cuboid);

  std::vector<Subset> subsets;
  std::vector<std::vector<Place>> sets;  // Where each set's aggregates are.
};

class Aggregator {
 public:
  explicit Aggregator(const AggregatePlan& plan);

  void Bind(Source& source);
  Status Add(Selection& selection, std::span<const Groups> sets);
  void EndSlice();

  [[nodiscard]] std::vector<States> Finish(std::size_t set, std::size_t groups) const;
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct UseCells {
    DoubleSums doubles;
    WorkVector<std::int64_t> lows;
    WorkVector<std::int64_t> highs;
    DistinctCounts distinct;
    ValueNumbering distinct_values;
  };
  struct SetCells {
    std::vector<UseCells> uses;
    // Each use has a sum and a count of the rows with a value, and then come the doubles' limbs.
    // MIN and MAX alone count only where that shows more than `lows` and `highs` do.
    Totals totals;
    std::size_t next_total = 0;
  };
  using SubsetCells = std::vector<SetCells>;

  static Status AddSubset(const AggregatePlan::Subset& subset, Selection& selection,
                          std::span<const Groups> sets, SubsetCells& cells);
  [[nodiscard]] States StatesOf(const AggregatePlan::Place& place, std::size_t set,
                                std::size_t groups) const;

  const AggregatePlan& plan_;
  std::vector<SubsetCells> cells_;
  std::vector<Filter> filters_;
};

}  // namespace shellcube::query::scan
