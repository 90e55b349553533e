// Fills each group's bags for the VALUES aggregates of one argument.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "proto/cuboid.pb.h"
#include "query/aggregate/value_bag.h"
#include "query/scan/group/group_queues.h"
#include "query/scan/group/grouper.h"

namespace shellcube::query::scan {

// Counts values in a cell for each group and each integer of a range.
class Histogram {
 public:
  // Whether it has cells for such values. They are doubles' multiples of `divisor`, unless it is 0.
  [[nodiscard]] bool Covers(Bounds bounds, double divisor) const;
  [[nodiscard]] std::size_t width() const { return width_; }
  // The cells of a group, once it is reset to cover these values as well as the earlier ones.
  [[nodiscard]] std::uint64_t WidthWith(Bounds bounds, double divisor) const;
  // Requires: it is empty.
  void Widen(Bounds bounds, double divisor);

  // Requires: it covers the values, and has had under 2^32 since it was last empty.
  void Add(const Groups& groups, const std::int64_t* values);
  [[nodiscard]] std::size_t rows() const { return rows_; }
  // Empties it.
  std::vector<ValueBag> TakeBags();
  [[nodiscard]] std::size_t memory_bytes() const { return 4 * cells_.size(); }

 private:
  [[nodiscard]] Bounds BoundsWith(Bounds bounds, double divisor) const;

  std::int64_t low_ = 0;
  std::size_t width_ = 0;
  double divisor_ = 0;
  std::size_t rows_ = 0;
  std::vector<std::uint32_t> cells_;
};

// Fills the bags of one aggregate.
class Sieve {
 public:
  // `wanted` must outlive this.
  explicit Sieve(const pb::Aggregate& wanted) : wanted_(&wanted) {}

  [[nodiscard]] bool has_windows() const { return wanted_->margin() != 0; }
  // Requires: `groups.ids` isn't null.
  void Add(const Groups& groups, const std::int64_t* values);
  // Takes a run from GroupQueues.
  void Add(std::size_t group, const std::int64_t* values, std::size_t rows);
  void Add(std::span<const ValueBag> bags);
  // Narrows or sorts the bags that have grown. Requires: it has had whole slices.
  void Settle();
  std::vector<ValueBag> Finish(std::size_t groups);
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  void Grow(std::size_t groups);
  template <class Change>
  void Update(ValueBag& bag, Change change);

  const pb::Aggregate* wanted_;
  std::vector<ValueBag> bags_;
  std::vector<std::size_t> settled_;  // How many values each had after it was last narrowed.
  bool has_narrowed_ = false;
  std::size_t bytes_ = 0;  // Of the bags' values.
};

class ValueCollector {
 public:
  // The aggregates must outlive this.
  explicit ValueCollector(std::span<const pb::Aggregate* const> wanted);

  // One value for each row, as Histogram::Covers takes them. They must be in scratch memory.
  void Add(const Groups& groups, std::span<const std::int64_t> values, double divisor);
  void EndSlice();
  // For each of the aggregates, a bag for each group.
  std::vector<std::vector<ValueBag>> Finish(std::size_t groups);
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  bool Count(const Groups& groups, std::span<const std::int64_t> values, double divisor);
  void EmptyHistogram();
  void Sift(std::size_t group, GroupQueues::Columns run, std::size_t rows);

  Histogram histogram_;
  GroupQueues queues_;
  std::vector<Sieve> sieves_;
  std::size_t rows_ = 0;
  bool is_too_wide_ = false;  // For a histogram, however many rows come.
  bool has_sifted_ = false;   // In this slice.
};

}  // namespace shellcube::query::scan
