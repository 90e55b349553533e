// Totals the parts of one long numeric for each group, so that each row's is worked out only once.
#pragma once

#include <span>
#include <vector>

#include "base/work_vector.h"
#include "query/decimal/recall.h"
#include "query/merge/partial.h"
#include "query/scan/group/grouper.h"
#include "query/scan/selection.h"

namespace shellcube::query::scan {

class DecimalSums {
 public:
  // It takes sums of limbs, of their halves and of their products, and the greatest scale.
  static bool Takes(const pb::Aggregate& aggregate);
  // The DECIMAL in its first argument. Requires: it takes the aggregate.
  static const pb::Expr& NumberOf(const pb::Aggregate& aggregate);

  // Requires: it takes them all, they are of one number, and they outlive this.
  explicit DecimalSums(std::span<const pb::Aggregate* const> aggregates);

  struct Target {
    DecimalSums* sums;
    Groups groups;
  };
  // Evaluates `number` for the selected rows, and adds it to each target.
  static Status Add(const pb::Expr& number, Selection& selection, std::span<const Target> targets);

  // By the aggregate's place among those given.
  [[nodiscard]] States Finish(std::size_t aggregate, std::size_t groups) const;
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct Total {
    const pb::Aggregate* aggregate;
    WorkVector<Int128> sums;
    WorkVector<std::int64_t> wraps;  // Of each sum of products.
  };

  // A row whose scale is negative has no value, and limbs of 0. A null part is all zeros.
  void AddParts(const std::uint32_t* ids, std::size_t groups, const decimal::Parts& parts,
                std::size_t rows);

  std::vector<Total> totals_;
  WorkVector<std::int64_t> scales_;  // The greatest, or -1.
  decimal::Recall recall_;           // Only the first target's is used.
};

}  // namespace shellcube::query::scan
