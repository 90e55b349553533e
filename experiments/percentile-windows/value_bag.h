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
  // What is left is the part of the window that both have.
  void Add(const ValueBag& other);

  // Moves `loose` into `values` and `counts`.
  void Sort();
  // Keeps the window that a VALUES aggregate asks for. It sorts only if that saves room.
  void Narrow(const pb::Aggregate& wanted);
  // Whether it has the ranks that any percentile at the aggregate's fraction can need.
  [[nodiscard]] bool Answers(const pb::Aggregate& wanted) const;

  [[nodiscard]] std::int64_t total() const;
  // The value that `rank` others come before, if that is in the window. Requires: none is loose.
  [[nodiscard]] Value AtRank(std::int64_t rank) const;
  [[nodiscard]] std::size_t memory_bytes() const {
    return sizeof(ValueBag) + (16 * values.size()) + (8 * loose.size());
  }

  std::vector<std::int64_t> values;  // Ascending, each once.
  std::vector<std::int64_t> counts;  // Of each of those.
  std::vector<std::int64_t> loose;   // More values, in any order and with repeats.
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
