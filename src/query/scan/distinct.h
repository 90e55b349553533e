// Counts the distinct items in each group, one slice at a time. An entity is in only one slice,
// so counts of entities add across slices.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "query/scan/grouper.h"

namespace shellcube::query::scan {

class DistinctCounts {
 public:
  // `limit` is what EndSlice will be given, if that is known.
  void Add(const Groups& groups, const std::uint32_t* items, std::optional<std::size_t> limit);

  // Counts what was added since the last call. Requires: every item was below `items`.
  void EndSlice(std::size_t items);

  [[nodiscard]] std::int64_t Of(std::size_t group) const {
    return group < counts_.size() ? counts_[group] : 0;
  }
  [[nodiscard]] std::size_t memory_bytes() const {
    return 8 * (counts_.size() + capacity_) + flags_.size();
  }

 private:
  struct Pair {
    std::uint32_t group;
    std::uint32_t item;
  };

  void AddPairs(const Groups& groups, const std::uint32_t* items);
  void TurnFlagsIntoPairs();
  void CountWithBits(std::size_t items);
  void CountBySorting(std::size_t items);

  std::vector<std::int64_t> counts_;
  // While groups are few, each has a byte for every item. Setting one never waits for the last.
  std::vector<std::uint8_t> flags_;
  std::size_t stride_ = 0;  // 0 when no flag is set.
  // With more groups, how best to count depends on how many rows there are, so pairs wait.
  std::unique_ptr<Pair[]> pairs_;  // NOLINT(*-c-arrays): a vector would zero them.
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

}  // namespace shellcube::query::scan
