// Drops the groups that a request's `having` and `top` rule out.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "proto/cuboid.pb.h"
#include "query/answer.h"
#include "query/partial.h"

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

// If the cuboid has one set and wants its highest groups: an aggregate that a union of groups has
// at least as much of as each is ranked by, provided that no value is negative.
std::optional<pb::Aggregate> BoundingAggregate(const pb::Cuboid& cuboid);

// What the last group within the limit has, which a group that was left out would need to equal.
// Requires: the cuboid has a bounding aggregate, and `table` has only the groups that it keeps.
double BarOf(const pb::Cuboid& cuboid, const AnswerTable& table);
double BarOf(const pb::Cuboid& cuboid, GroupTable table);

// Applies a lowered cuboid's `having` and `top` to the groups of some slices.
// Requires: it has one set, and `table` answers it and has rows.
void KeepLocalTop(const pb::Cuboid& cuboid, GroupTable& table);

// The rows of `table` to keep, ascending. Requires: `table` answers `set`, one of the request's.
std::vector<std::uint32_t> KeptRows(const pb::Cuboid& request, const pb::GroupingSet& set,
                                    const AnswerTable& table);

}  // namespace shellcube::query
