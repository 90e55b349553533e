// Tests many values against one ValueSet.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/scan/filter/value_screen.h"
#include "query/scan/kernels.h"

namespace shellcube::query::scan {

class ValueFilter {
 public:
  static constexpr std::size_t kManyRows = 1 << 20;

  // It will test about `rows` values. `set` must outlive this.
  explicit ValueFilter(const pb::ValueSet& set, std::size_t rows = kManyRows);

  [[nodiscard]] const pb::ValueSet& set() const { return *set_; }
  [[nodiscard]] bool has_null() const { return set_->has_null(); }
  // Whether it has prepared a look-up, which more rows would hardly better.
  [[nodiscard]] bool has_table() const { return !flags_.empty() || screen_; }

  // Bit i becomes whether values[i] is in the set. Bits past the last are arbitrary.
  // Requires: `values` is in scratch memory.
  void Mark(std::span<const std::int64_t> values, Word* bits) const;

 private:
  void Screen(bool are_gaps);

  const pb::ValueSet* set_;
  // For a set of many ranges close together: a flag for each value from `low_` on. The first and
  // the last stand for all values beyond them.
  std::int64_t low_ = 0;
  WorkVector<std::uint8_t> flags_;
  // For a set of scattered values, or of all but some: those values.
  std::optional<ValueScreen> screen_;
  bool has_unscreened_ = false;
};

}  // namespace shellcube::query::scan
