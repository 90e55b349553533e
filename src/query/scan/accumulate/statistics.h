// Computes the aggregates that scan::Aggregator doesn't: VALUES and SUM_OF_PRODUCTS. It also takes
// the counts and sums that go with a SUM_OF_PRODUCTS, which then cost next to nothing, and the
// totals of long numerics.
#pragma once

#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "proto/cuboid.pb.h"
#include "query/merge/partial.h"
#include "query/scan/accumulate/collector.h"
#include "query/scan/accumulate/decimal_sums.h"
#include "query/scan/accumulate/moments.h"
#include "query/scan/accumulate/sieve.h"
#include "query/scan/filter/condition.h"
#include "query/scan/group/grouper.h"

namespace shellcube::query::scan {

// Each FILTER is applied once, and each argument, or pair of them, is read once under it.
// Immutable, and shared by all threads.
class StatisticsPlan {
 public:
  // An input's moments in one set, or one of its VALUES.
  struct Use {
    std::size_t set = 0;
    std::vector<const pb::Aggregate*> aggregates;
    std::vector<std::size_t> positions;  // Of each, in the set.
    std::optional<SievePlan> sieve;      // For a VALUES that has a guide.
  };
  struct Input {
    bool collects = false;    // Whether it is for VALUES, or for moments.
    bool is_decimal = false;  // Or else for any parts of the number that `x` is one of.
    const pb::Expr* x = nullptr;
    const pb::Expr* y = nullptr;  // Null unless there are two different arguments.
    std::vector<Use> uses;
  };
  struct Subset {
    Condition filter;
    std::vector<Input> inputs;
  };

  // The cuboid must outlive this. Only its sets, aggregates and sample are read.
  explicit StatisticsPlan(const pb::Cuboid& cuboid);

  // The cuboid, with sets that have only the aggregates that this leaves.
  [[nodiscard]] pb::Cuboid Leftovers(pb::Cuboid cuboid) const;
  [[nodiscard]] std::span<const Subset> subsets() const { return subsets_; }
  [[nodiscard]] const pb::Cuboid& cuboid() const { return *cuboid_; }
  [[nodiscard]] const std::vector<bool>& taken(std::size_t set) const { return taken_[set]; }

 private:
  void Place(const pb::Aggregate& aggregate, std::size_t set, std::size_t position);

  const pb::Cuboid* cuboid_;
  std::vector<Subset> subsets_;
  std::vector<std::vector<bool>> taken_;  // By set, then position.
};

class Statistics {
 public:
  // Both must outlive this. The groups that it is given are the grouper's.
  Statistics(const StatisticsPlan& plan, const Grouper& grouper);

  void Bind(Source& source);
  Status Add(Selection& selection, std::span<const Groups> sets);

  // All of a set's states, given those of its leftovers. It may be called once for each set.
  std::vector<States> Finish(std::size_t set, std::size_t groups, std::vector<States> leftovers);
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct Bags {
    std::optional<Sieve> sieve;
    ValueCollector collector;

    [[nodiscard]] std::size_t memory_bytes() const {
      return collector.memory_bytes() + (sieve ? sieve->memory_bytes() : 0);
    }
  };
  using Totals = std::variant<Bags, MomentSums, DecimalSums>;

  Status Collect(const StatisticsPlan::Input& input, Selection& selection,
                 std::span<const Groups> sets, std::span<Totals> totals) const;
  static Status AddDecimals(const StatisticsPlan::Input& input, Selection& selection,
                            std::span<const Groups> sets, std::span<Totals> totals);
  static Status AddMoments(const StatisticsPlan::Input& input, Selection& selection,
                           std::span<const Groups> sets, std::span<Totals> totals);

  const StatisticsPlan& plan_;
  const Grouper& grouper_;
  std::uint32_t half_ = 0;      // Of the sample, that the present slice is in.
  std::vector<Totals> totals_;  // For each use of each input of each subset, in that order.
  std::vector<Filter> filters_;
};

}  // namespace shellcube::query::scan
