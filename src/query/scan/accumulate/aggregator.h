// Computes a cuboid's aggregates over rows whose groups are known.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/merge/partial.h"
#include "query/scan/accumulate/distinct.h"
#include "query/scan/accumulate/sums.h"
#include "query/scan/filter/condition.h"
#include "query/scan/group/grouper.h"

namespace shellcube::query::scan {

// Arranges aggregates so that each FILTER is applied once, and each argument is read once under
// it, however many aggregates and sets use them. Immutable, and shared by all threads.
struct AggregatePlan {
  struct Wanted {
    std::size_t set = 0;
    std::uint32_t functions = 0;  // A bit for each pb::Aggregate::Function.
    // An input that is summed counts its rows anyway. Adding those without a value then counts all.
    bool counts_nulls = false;

    [[nodiscard]] bool Has(pb::Aggregate::Function function) const {
      return ((functions >> function) & 1) != 0;
    }
  };
  struct Input {
    const pb::Expr* arg = nullptr;
    std::vector<Wanted> uses;
    Nulls nulls = Nulls::kOnlyFound;
  };
  struct Subset {
    Condition filter;
    std::vector<Input> inputs;  // The first has no argument, and a use for every set.
  };
  struct Place {
    const pb::Aggregate* aggregate;
    std::size_t subset;
    std::size_t input;
    std::size_t use;  // That of another input, for a count of rows that it takes over.
  };

  // `cuboid` must outlive this.
  explicit AggregatePlan(const pb::Cuboid& cuboid);

  std::vector<Subset> subsets;
  std::vector<std::vector<Place>> sets;  // Where each set's aggregates are.

 private:
  void HandOverRowCounts(std::vector<Place>& places);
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
  // For one input and one set.
  struct Cells {
    // Counts the rows with a value, though for MIN and MAX alone only where that shows more than
    // `lows` and `highs` do.
    CountedSums values;
    IntegerSums nulls;
    DoubleSums doubles;
    WorkVector<std::int64_t> lows;
    WorkVector<std::int64_t> highs;
    DistinctCounts distinct;
    ValueNumbering distinct_values;
  };
  using InputCells = std::vector<Cells>;
  using SubsetCells = std::vector<InputCells>;

  static Status AddSubset(const AggregatePlan::Subset& subset, Selection& selection,
                          std::span<const Groups> sets, SubsetCells& cells);
  static void AddValues(const AggregatePlan::Wanted& use, const pb::Expr& arg, const Values& read,
                        const Groups& all, Band band, Cells& cell);
  [[nodiscard]] States StatesOf(const AggregatePlan::Place& place, std::size_t groups) const;

  const AggregatePlan& plan_;
  std::vector<SubsetCells> cells_;
  std::vector<Filter> filters_;
};

}  // namespace shellcube::query::scan
