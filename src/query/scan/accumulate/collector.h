// Fills a bag for each group with the values that it is given.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/work_vector.h"
#include "query/aggregate/value_bag.h"
#include "query/scan/group/grouper.h"

namespace shellcube::query::scan {

// What each row needs to know of its group's tally. Each list has at least kFewGroups entries.
struct TallyPlaces {
  static constexpr std::size_t kFewGroups = 32;

  bool of_bits = false;
  WorkVector<std::int64_t> firsts;
  WorkVector<std::int64_t> sizes;
  WorkVector<std::int64_t> addresses;  // In cells, so 8 times the address for bits.
};

class ValueCollector {
 public:
  explicit ValueCollector(bool ignores_repeats = false) : places_{.of_bits = ignores_repeats} {}
  // A copy would point into the original's tallies.
  ValueCollector(ValueCollector&&) = default;
  ValueCollector& operator=(ValueCollector&&) = default;

  // One value for each row, in scratch memory. They are doubles' multiples of `divisor`, unless
  // that is 0.
  void Add(const Groups& groups, const std::int64_t* values, double divisor);
  WorkVector<ValueBag> Finish(std::size_t groups) &&;
  [[nodiscard]] std::size_t memory_bytes() const { return bytes_; }

 private:
  void Grow(std::size_t groups);
  void NoteTally(std::size_t group);
  void AddSome(const Groups& groups, const std::int64_t* values);
  void Keep(std::uint32_t group, std::int64_t value);
  void MakeRoom(std::uint32_t group);
  void Carry(std::uint32_t group, std::int64_t value);
  // Moves `bags_` into `finished_`.
  void Flush();

  double divisor_ = 0;  // Of everything in `bags_`.
  WorkVector<ValueBag> bags_;
  TallyPlaces places_;
  std::vector<WorkVector<std::int64_t>> carried_;
  bool has_tallies_ = false;
  // If the first rows' values are close together, the range that any group's tally starts with.
  std::optional<Bounds> usual_;
  WorkVector<ValueBag> finished_;
  std::size_t bytes_ = 0;
};

}  // namespace shellcube::query::scan
