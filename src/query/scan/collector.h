// Fills a bag for each group with the values that it is given.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "query/scan/grouper.h"
#include "query/value_bag.h"

namespace shellcube::query::scan {

class ValueCollector {
 public:
  // One value for each row. They are doubles' multiples of `divisor`, unless that is 0.
  // Requires: a scratch frame.
  void Add(const Groups& groups, const std::int64_t* values, double divisor);
  std::vector<ValueBag> Finish(std::size_t groups) &&;
  [[nodiscard]] std::size_t memory_bytes() const { return bytes_; }

 private:
  // A copy of what each row needs to know of its group's tally.
  struct Cells {
    std::uint8_t* cells = nullptr;
    std::uint64_t first = 0;
    std::uint64_t size = 0;
  };

  template <class GroupOf>
  void AddSome(GroupOf group_of, const std::int64_t* values, std::size_t rows);
  void Keep(std::uint32_t group, std::int64_t value);
  void MakeRoom(std::uint32_t group);
  void Carry(std::uint32_t group, std::int64_t value);
  // Moves `bags_` into `finished_`.
  void Flush();

  double divisor_ = 0;  // Of everything in `bags_`.
  std::vector<ValueBag> bags_;
  std::vector<Cells> cells_;
  std::vector<std::vector<std::int64_t>> carried_;
  bool has_cells_ = false;
  std::vector<ValueBag> finished_;
  std::size_t bytes_ = 0;
};

}  // namespace shellcube::query::scan
