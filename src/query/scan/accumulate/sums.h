// Exact counts and sums for each group, at the speed of 64-bit additions.
#pragma once

#include <cstdint>
#include <map>

#include "base/column.h"
#include "base/exact_sum.h"
#include "base/work_vector.h"
#include "query/scan/group/grouper.h"

namespace shellcube::query::scan {

// A 64-bit sum for each group. An addition must wait for the last one to the same cell. So while
// groups are few, and therefore often repeat, neighbouring rows add to different cells.
class LanedCells {
 public:
  static constexpr std::size_t kMostLanedGroups = 512;

  // Adds values[row] + extra. Null values are zeros.
  void Add(const Groups& groups, const std::int64_t* values, std::int64_t extra);
  void Clear();

  [[nodiscard]] std::int64_t Of(std::size_t group) const;
  [[nodiscard]] std::size_t memory_bytes() const { return 8 * (laned_.size() + plain_.size()); }

 private:
  static constexpr std::size_t kLanes = 4;
  // Padded, so that a group's cells in different lanes don't share a cache set.
  static constexpr std::size_t kLaneCells = kMostLanedGroups + 72;

  template <class ValueAt>
  void Scatter(const Groups& groups, ValueAt value_at);

  WorkVector<std::int64_t> laned_;
  WorkVector<std::int64_t> plain_;
};

// Adds in 64 bits while a bound shows that nothing can overflow, then carries into 128.
class IntegerSums {
 public:
  // Bounds that are known save a pass over the values.
  void Add(const Groups& groups, const std::int64_t* values, std::optional<Bounds> bounds);
  void AddEach(const Groups& groups, int step);  // Requires: `step` is 1 or -1.
  void AddTo(std::size_t group, Int128 value);

  [[nodiscard]] Int128 Of(std::size_t group) const;
  [[nodiscard]] std::size_t memory_bytes() const {
    return narrow_.memory_bytes() + 16 * wide_.size();
  }

 private:
  void MakeRoom(const Groups& groups, std::uint64_t bound);

  LanedCells narrow_;
  WorkVector<Int128> wide_;
  Int128 reach_ = 0;  // No 64-bit cell's magnitude is above it.
};

// A count and a sum for each group. Where values are small, the count is in the high bits of the
// sum's cell, so that one addition does for both.
class CountedSums {
 public:
  void Add(const Groups& groups, const std::int64_t* values, std::optional<Bounds> bounds);
  // Changes only the counts. Requires: `step` is 1 or -1.
  void Count(const Groups& groups, int step) { counts_.AddEach(groups, step); }
  void CountTo(std::size_t group, std::int64_t count) { counts_.AddTo(group, count); }

  [[nodiscard]] std::int64_t CountOf(std::size_t group) const;
  [[nodiscard]] Int128 SumOf(std::size_t group) const;
  [[nodiscard]] std::size_t memory_bytes() const {
    return both_.memory_bytes() + counts_.memory_bytes() + sums_.memory_bytes();
  }

 private:
  void Carry();

  LanedCells both_;
  std::size_t groups_ = 0;
  std::size_t rows_ = 0;
  std::uint64_t reach_ = 0;
  IntegerSums counts_;
  IntegerSums sums_;
};

// Cuts each double into integer limbs on a fixed binary grid, and sums each limb apart. Most
// columns need two limbs.
class DoubleSums {
 public:
  // It also counts the rows.
  void Add(const Groups& groups, const std::int64_t* encoded, CountedSums& counts);

  [[nodiscard]] ExactSum Of(std::size_t group) const;
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  bool AddTwoLimbs(const Groups& groups, const std::int64_t* encoded, CountedSums& counts);

  std::map<int, IntegerSums> limbs_;  // By exponent.
  WorkVector<ExactSum> rest_;         // What limbs can't hold, such as NaN.
};

}  // namespace shellcube::query::scan
