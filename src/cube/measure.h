// Aggregates one measure by cell, many times over for different cells.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "cube/file.h"
#include "fragment/facts.h"
#include "query/grouping.h"
#include "query/partial.h"

namespace shellcube::cube {

// A measure's values that aren't NULL, in a form that sums with plain 64-bit additions.
// Requires: at most fragment::kMaxRunRows rows.
class PreparedMeasure {
 public:
  explicit PreparedMeasure(const fragment::MeasureFacts& measure);

  // Count, sum, minimum and maximum.
  [[nodiscard]] std::array<StateId, 4> states() const;
  // Appends those four to `out`.
  void Aggregate(const query::Grouping& cells, std::vector<query::States>& out) const;

 private:
  // A value is (high * 2^kLimbBits + low) * 2^exponent_.
  struct Limbs {
    std::int64_t low = 0;
    std::int64_t high = 0;
  };
  struct Cell;

  void SplitIntegers();
  void SplitDoubles();
  [[nodiscard]] std::vector<Cell> Accumulate(const query::Grouping& cells) const;

  std::uint32_t column_;
  bool is_double_;
  std::vector<std::uint32_t> rows_;
  std::vector<std::int64_t> values_;
  std::vector<Limbs> limbs_;  // Empty if the values are small enough to be summed as they are.
  int exponent_ = 0;
  std::vector<std::uint32_t> outliers_;  // Into values_: doubles that the limbs can't hold.
};

}  // namespace shellcube::cube
