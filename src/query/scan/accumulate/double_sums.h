// Exact sums of doubles for each group. Each double is cut into integer limbs on a fixed binary
// grid, and each limb has a total of its own. Most columns need two limbs.
#pragma once

#include <map>

#include "base/exact_sum.h"
#include "base/work_vector.h"
#include "query/scan/accumulate/totals.h"

namespace shellcube::query::scan {

class DoubleSums {
 public:
  // Appends the rows' limbs, in scratch memory. A new limb takes the number `next_total`, and
  // raises it.
  void Cut(const Groups& groups, const Numbers& doubles, std::size_t& next_total, Addends& addends);

  [[nodiscard]] WorkVector<ExactSum> Of(const Totals& totals, std::size_t groups) const;
  [[nodiscard]] std::size_t memory_bytes() const { return sizeof(ExactSum) * rest_.size(); }

 private:
  bool CutInTwo(const Numbers& doubles, std::size_t rows, Addends& addends) const;

  std::map<int, std::size_t> limbs_;  // Their totals, by exponent.
  WorkVector<ExactSum> rest_;         // What limbs can't hold, such as NaN.
};

}  // namespace shellcube::query::scan
