// One group's values, for the aggregates that need them all: percentiles, the mode and DISTINCT.
//
// A percentile needs only the values near its rank. Slices are fair samples, so a bag of n values
// knows roughly where that will be, and can narrow to a window of about sqrt(n) of them. It still
// counts the others, so every rank that it can answer for is exact.
#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "base/column.h"
#include "base/packing.h"
#include "proto/cuboid.pb.h"

namespace shellcube::query {

struct ValueBag {
  // It reorders `loose`.
  static ValueBag Of(std::span<std::int64_t> loose);

  // What is left is the part of the window that both have.
  void Add(const ValueBag& other);
  void Add(ValueBag&& other);

  // Keeps the window that a VALUES aggregate asks for.
  void Narrow(const pb::Aggregate& wanted);
  // The same without sorting, for a bag whose window's values are all in `loose` instead.
  void Narrow(const pb::Aggregate& wanted, std::vector<std::int64_t>& loose);
  // Whether it has the ranks that any percentile at the aggregate's fraction can need.
  [[nodiscard]] bool Answers(const pb::Aggregate& wanted) const;

  [[nodiscard]] std::int64_t total() const;
  // The value that `rank` others come before, if that is in the window.
  [[nodiscard]] Value AtRank(std::int64_t rank) const;
  [[nodiscard]] std::size_t memory_bytes() const { return sizeof(ValueBag) + (16 * values.size()); }

  std::vector<std::int64_t> values;  // Ascending, each once.
  std::vector<std::int64_t> counts;  // Of each of those.
  // The window, and how many values lie on either side. If `low` is above `high`, only the sum of
  // the two counts means anything.
  std::int64_t low = std::numeric_limits<std::int64_t>::min();
  std::int64_t high = std::numeric_limits<std::int64_t>::max();
  std::int64_t below = 0;
  std::int64_t above = 0;
};

void PackBags(std::span<const ValueBag> bags, Packer& out);
// If `in` fails, the bags are unusable.
std::vector<ValueBag> UnpackBags(std::size_t count, Unpacker& in);

}  // namespace shellcube::query
