// Drops the groups that a request's `having` and `top` rule out.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/cuboid/answer.h"
#include "query/merge/partial.h"

namespace shellcube::query {

// A key's or an aggregate's values in an answer. It points into the answer.
class FinalValues {
 public:
  explicit FinalValues(const Column& key) : column_(&key) {}
  // Requires: `table` answers `set`, which has the request's aggregate number `index`.
  FinalValues(const pb::Cuboid& request, const pb::GroupingSet& set, const AnswerTable& table,
              std::uint32_t index);

  [[nodiscard]] bool IsNull(std::uint32_t row) const { return column_->nulls[row] != 0; }
  [[nodiscard]] Int128 At(std::uint32_t row) const;  // These sort as SQL sorts the values.
  [[nodiscard]] double AsDouble(std::uint32_t row) const;

 private:
  const Column* column_;
  std::span<const Int128> wide_;
  bool is_double_ = false;
};

// Far more than the rounding of the few steps that work out a bound.
inline constexpr double kBoundSlack = 1e-9;

// A total that a union of groups has at least as much of as each has of some aggregate or, for a
// lower bound, no more. For a sum that holds only while its values have one sign.
struct Bound {
  pb::Aggregate total;
  bool is_upper = true;
  // Whether only a group of a few rows is likely to come near it, as with the highest averages.
  bool favours_small_groups = false;
};
std::optional<Bound> BoundOn(const pb::Aggregate& aggregate, bool is_upper);
// On the first term of the order, in the direction that comes first, if the cuboid has one set.
std::optional<Bound> BoundOnTop(const pb::Cuboid& cuboid);

// Higher scores come first in that direction.
double ScoreOf(double value, bool is_descending);

// Whether the aggregate is some kind of count, and so no more than its group's rows.
bool Counts(const pb::Aggregate& aggregate);
// The least value of such an aggregate that `having` allows.
std::int64_t LeastCount(const pb::Cuboid& cuboid, std::uint32_t aggregate);

// The score of the last group within the limit, which a group that was left out would need to
// equal. Requires: BoundOnTop(cuboid), and `table` has only the groups that the cuboid keeps.
double BarOf(const pb::Cuboid& cuboid, const AnswerTable& table);
double BarOf(const pb::Cuboid& cuboid, GroupTable table);

// Applies a lowered cuboid's `having` and `top` to the groups of some slices.
// Requires: it has one set, and `table` answers it and has rows.
void KeepLocalTop(const pb::Cuboid& cuboid, GroupTable& table);

// Its place among the order's `ranks`.
std::int64_t RankOfLabel(const pb::TopN::Order& order, Int128 label);

// Up to `most` rows, with the highest counts first. Of equal counts, the earlier.
WorkVector<std::uint32_t> RowsWithMost(std::span<const std::int64_t> counts, std::size_t most);

// The rows of `table` to keep, ascending. Requires: `table` answers `set`, one of the request's.
WorkVector<std::uint32_t> KeptRows(const pb::Cuboid& request, const pb::GroupingSet& set,
                                   const AnswerTable& table);

}  // namespace shellcube::query
