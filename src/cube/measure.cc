#include "cube/measure.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "fragment/run_builder.h"

namespace shellcube::cube {
namespace {

using query::StateKind;

// A run's worth of limbs adds up within 63 bits.
constexpr int kLimbBits = 42;
constexpr std::int64_t kLimbMask = (std::int64_t{1} << kLimbBits) - 1;
static_assert(fragment::kMaxRunRows <= std::size_t{1} << (62 - kLimbBits));

// How far above the common exponent a 53-bit mantissa can be and still fit in two limbs.
constexpr int kMaxShift = (2 * kLimbBits) - 53;
constexpr int kLowestExponent = -1074;

// The common exponent that the most values can share.
int ChooseExponent(std::span<const std::int64_t> values) {
  std::vector<std::size_t> counts(2048 + kMaxShift);
  for (const std::int64_t encoded : values) {
    const double value = DecodeDouble(encoded);
    if (value == 0 || !std::isfinite(value)) continue;
    ++counts[static_cast<std::size_t>(ExactSum::Split(value).exponent - kLowestExponent)];
  }
  std::size_t best = 0;
  std::size_t best_count = 0;
  std::size_t in_window = 0;
  for (std::size_t low = counts.size(); low-- > 0;) {
    in_window += counts[low];
    if (low + kMaxShift + 1 < counts.size()) in_window -= counts[low + kMaxShift + 1];
    if (in_window > best_count) {
      best = low;
      best_count = in_window;
    }
  }
  return static_cast<int>(best) + kLowestExponent;
}

}  // namespace

struct PreparedMeasure::Cell {
  std::int64_t count = 0;
  Limbs sum;
  std::int64_t min = std::numeric_limits<std::int64_t>::max();
  std::int64_t max = std::numeric_limits<std::int64_t>::min();

  void Note(std::int64_t value) {
    ++count;
    min = std::min(min, value);
    max = std::max(max, value);
  }
};

PreparedMeasure::PreparedMeasure(const fragment::MeasureFacts& measure)
    : column_(std::to_underlying(measure.id)), is_double_(measure.is_double) {
  const Column& column = measure.column;
  SC_CHECK(column.size() <= fragment::kMaxRunRows);
  rows_.resize(column.size());
  std::size_t present = 0;
  for (std::uint32_t row = 0; row < column.size(); ++row) {
    rows_[present] = row;
    present += 1U - column.nulls[row];
  }
  rows_.resize(present);
  values_ = query::Gather(column.values, rows_);
  if (is_double_) {
    SplitDoubles();
  } else {
    SplitIntegers();
  }
}

void PreparedMeasure::SplitIntegers() {
  if (std::ranges::all_of(values_, [](auto v) { return v >= -kLimbMask && v <= kLimbMask; }))
    return;
  for (const std::int64_t value : values_) {
    limbs_.push_back({.low = value & kLimbMask, .high = value >> kLimbBits});
  }
}

void PreparedMeasure::SplitDoubles() {
  exponent_ = ChooseExponent(values_);
  limbs_.resize(values_.size());
  for (std::uint32_t i = 0; i < values_.size(); ++i) {
    const double value = DecodeDouble(values_[i]);
    if (value == 0) continue;
    const ExactSum::Scaled parts = ExactSum::Split(std::isfinite(value) ? value : 0);
    const int shift = parts.exponent - exponent_;
    if (parts.mantissa == 0 || shift < 0 || shift > kMaxShift) {
      outliers_.push_back(i);
      continue;
    }
    const Int128 fixed = parts.mantissa << shift;
    limbs_[i] = {.low = static_cast<std::int64_t>(fixed) & kLimbMask,
                 .high = static_cast<std::int64_t>(fixed >> kLimbBits)};
  }
}

std::array<StateId, 4> PreparedMeasure::states() const {
  return {{{column_, StateKind::kCount},
           {column_, is_double_ ? StateKind::kExact : StateKind::kSum},
           {column_, StateKind::kMin},
           {column_, StateKind::kMax}}};
}

std::vector<PreparedMeasure::Cell> PreparedMeasure::Accumulate(const query::Grouping& cells) const {
  std::vector<Cell> totals(cells.groups());
  const std::uint32_t* ids = cells.ids.data();
  if (limbs_.empty()) {
    for (std::size_t i = 0; i < rows_.size(); ++i) {
      const std::int64_t value = values_[i];
      Cell& cell = totals[ids[rows_[i]]];
      cell.Note(value);
      cell.sum.low += value;
    }
    return totals;
  }
  for (std::size_t i = 0; i < rows_.size(); ++i) {
    Cell& cell = totals[ids[rows_[i]]];
    cell.Note(values_[i]);
    cell.sum.low += limbs_[i].low;
    cell.sum.high += limbs_[i].high;
  }
  return totals;
}

void PreparedMeasure::Aggregate(const query::Grouping& cells,
                                std::vector<query::States>& out) const {
  const std::vector<Cell> totals = Accumulate(cells);
  for (const StateId id : states()) out.push_back(query::EmptyStates(id.kind, totals.size()));
  query::States& counts = out.end()[-4];
  query::States& sums = out.end()[-3];
  Column& minima = out.end()[-2].column;
  Column& maxima = out.end()[-1].column;
  for (std::size_t i = 0; i < totals.size(); ++i) {
    const Cell& cell = totals[i];
    const std::int64_t present = cell.count == 0 ? 0 : -1;
    counts.column.values[i] = cell.count;
    minima.values[i] = cell.min & present;
    maxima.values[i] = cell.max & present;
    minima.nulls[i] = cell.count == 0 ? 1 : 0;
    const Int128 sum = (Int128{cell.sum.high} << kLimbBits) + cell.sum.low;
    if (is_double_) {
      sums.exact[i].AddScaled(sum, exponent_);
    } else {
      sums.sums[i] = sum;
    }
  }
  sums.column.nulls = maxima.nulls = minima.nulls;
  for (const std::uint32_t i : outliers_) {
    sums.exact[cells.ids[rows_[i]]].Add(DecodeDouble(values_[i]));
  }
}

}  // namespace shellcube::cube
