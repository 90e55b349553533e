// Exact counts and sums for each group, at the speed of 64-bit additions.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/column.h"
#include "base/exact_sum.h"
#include "query/scan/grouper.h"

namespace shellcube::query::scan {

// Adds in 64 bits while a bound shows that nothing can overflow, then carries into 128.
class IntegerSums {
 public:
  // Bounds that are known save a pass over the values.
  void Add(const Groups& groups, const std::int64_t* values, std::optional<Bounds> bounds);
  void AddOnes(const Groups& groups);

  [[nodiscard]] Int128 Of(std::size_t group) const;
  [[nodiscard]] std::size_t memory_bytes() const {
    return 8 * (laned_.size() + narrow_.size()) + 16 * wide_.size();
  }

 private:
  // An addition must wait for the last one to the same cell. So while groups are few, and
  // therefore often repeat, neighbouring rows add to different cells.
  static constexpr std::size_t kLanes = 4;
  static constexpr std::size_t kMostLanedGroups = 512;

  template <class ValueAt>
  void Scatter(const Groups& groups, ValueAt value_at);
  void MakeRoom(const Groups& groups, std::uint64_t bound);

  std::vector<std::int64_t> laned_;
  std::vector<std::int64_t> narrow_;
  std::vector<Int128> wide_;
  Int128 reach_ = 0;  // No 64-bit cell's magnitude is above it.
};

// Cuts each double into integer limbs on a fixed binary grid, and sums each limb apart. Most
// columns need two limbs.
class DoubleSums {
 public:
  void AddEncoded(const Groups& groups, const std::int64_t* values);
  void AddProducts(const Groups& groups, const std::int64_t* a, const std::int64_t* b,
                   bool are_doubles);

  [[nodiscard]] ExactSum Of(std::size_t group) const;
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  // Ruins `values`.
  void Add(const Groups& groups, double* values, double greatest_magnitude);
  template <class Use>
  void ForEachRow(const Groups& groups, Use use);

  std::map<int, IntegerSums> limbs_;  // By exponent.
  std::vector<ExactSum> rest_;        // What limbs can't hold, such as NaN.
};

}  // namespace shellcube::query::scan
