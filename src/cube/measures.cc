#include "cube/measures.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "fragment/run_builder.h"

namespace shellcube::cube {
namespace {

using query::StateKind;
using query::States;

// A run's worth of limbs adds up within 63 bits, and a run's count fits in a third of a lane.
constexpr int kLimbBits = 42;
constexpr int kCountBits = 21;
constexpr std::size_t kCountsPerLane = 3;
static_assert(fragment::kMaxRunRows <= std::size_t{1} << std::min(62 - kLimbBits, kCountBits - 1));
constexpr std::int64_t kLimbMask = (std::int64_t{1} << kLimbBits) - 1;
constexpr std::int64_t kNoMinimum = std::numeric_limits<std::int64_t>::max();

// How far above the common exponent a 53-bit mantissa can be and still fit in two limbs.
constexpr int kMaxShift = (2 * kLimbBits) - 53;
constexpr int kLowestExponent = -1074;

std::size_t LinesFor(std::size_t lanes) { return (lanes + Line::kLanes - 1) / Line::kLanes; }

// One lane of consecutive records.
template <class SomeLine>
class LaneOf {
 public:
  LaneOf(std::span<SomeLine> records, RecordShape shape, std::size_t lane)
      : first_(records.data() + (lane / Line::kLanes)),
        stride_(shape.lines()),
        lane_(lane % Line::kLanes) {}

  auto& operator[](std::size_t record) const { return first_[record * stride_].lanes[lane_]; }

 private:
  SomeLine* first_;
  std::size_t stride_;
  std::size_t lane_;
};

// Measure i has its minimum in this lane, and the complement of its maximum in the next.
std::size_t MinLane(RecordShape shape, std::size_t i) {
  return (shape.sum_lines * Line::kLanes) + (2 * i);
}

// Count 0 is of rows, and count i + 1 of measure i.
States CountsOf(std::span<const Line> cells, RecordShape shape, std::size_t count) {
  States states = query::EmptyStates(StateKind::kCount, cells.size() / shape.lines());
  const LaneOf lane(cells, shape, count / kCountsPerLane);
  const std::size_t shift = count % kCountsPerLane * kCountBits;
  for (std::size_t cell = 0; cell < states.column.size(); ++cell) {
    states.column.values[cell] = (lane[cell] >> shift) & ((1 << kCountBits) - 1);
  }
  return states;
}

// The common exponent that the most values can share.
int ChooseExponent(std::span<const std::int64_t> values) {
  std::vector<std::size_t> counts(2048);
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

Measures::Measures(const fragment::Facts& facts) : rows_(facts.rows) {
  SC_CHECK(rows_ <= fragment::kMaxRunRows);
  counts_.emplace_back(rows_, 1);
  for (const fragment::MeasureFacts& source : facts.measures) {
    if (source.id == kBatchColumn) continue;
    Measure& measure = measures_.emplace_back(&source);
    source.is_double ? SplitDoubles(measure) : SplitIntegers(measure);
    for (const StateKind kind :
         {StateKind::kCount, source.is_double ? StateKind::kExact : StateKind::kSum,
          StateKind::kMin, StateKind::kMax}) {
      states_.push_back({.column = std::to_underlying(source.id), .kind = kind});
    }
    const std::size_t place = measures_.size() % kCountsPerLane;
    if (place == 0) counts_.emplace_back(rows_);
    for (std::size_t row = 0; row < rows_; ++row) {
      counts_.back()[row] |= std::int64_t{1 - source.column.nulls[row]} << (place * kCountBits);
    }
  }
  std::size_t lanes = counts_.size();
  for (Measure& measure : measures_) {
    measure.sum_lane = lanes;
    lanes += measure.high.empty() ? 1 : 2;
  }
  shape_ = {.sum_lines = LinesFor(lanes), .min_lines = LinesFor(2 * measures_.size())};
}

void Measures::SplitIntegers(Measure& measure) {
  const WorkVector<std::int64_t>& values = measure.facts->column.values;
  if (std::ranges::all_of(values, [](auto v) { return v >= -kLimbMask && v <= kLimbMask; })) return;
  for (const std::int64_t value : values) {
    measure.low.push_back(value & kLimbMask);
    measure.high.push_back(value >> kLimbBits);
  }
}

void Measures::SplitDoubles(Measure& measure) {
  const WorkVector<std::int64_t>& values = measure.facts->column.values;
  measure.exponent = ChooseExponent(values);
  measure.low.resize(values.size());
  measure.high.resize(values.size());
  for (std::uint32_t row = 0; row < values.size(); ++row) {
    const double value = DecodeDouble(values[row]);
    if (value == 0) continue;
    const ExactSum::Scaled parts = ExactSum::Split(std::isfinite(value) ? value : 0);
    const int shift = parts.exponent - measure.exponent;
    if (parts.mantissa == 0 || shift < 0 || shift > kMaxShift) {
      measure.outliers.push_back(row);
      continue;
    }
    const Int128 fixed = parts.mantissa << shift;
    measure.low[row] = static_cast<std::int64_t>(fixed) & kLimbMask;
    measure.high[row] = static_cast<std::int64_t>(fixed >> kLimbBits);
  }
}

void Measures::Transpose(std::size_t first_row, std::span<Line> records) const {
  const std::size_t rows = records.size() / shape_.lines();
  const auto copy = [&](const WorkVector<std::int64_t>& values, std::size_t lane) {
    const LaneOf to(records, shape_, lane);
    const std::int64_t* from = values.data() + first_row;
    for (std::size_t i = 0; i < rows; ++i) to[i] = from[i];
  };
  for (std::size_t lane = 0; lane < counts_.size(); ++lane) copy(counts_[lane], lane);
  for (std::size_t index = 0; index < measures_.size(); ++index) {
    const Measure& measure = measures_[index];
    const Column& column = measure.facts->column;
    copy(measure.high.empty() ? column.values : measure.low, measure.sum_lane);
    if (!measure.high.empty()) copy(measure.high, measure.sum_lane + 1);

    const LaneOf minima(records, shape_, MinLane(shape_, index));
    const LaneOf maxima(records, shape_, MinLane(shape_, index) + 1);
    const std::int64_t* values = column.values.data() + first_row;
    const std::uint8_t* nulls = column.nulls.data() + first_row;
    for (std::size_t i = 0; i < rows; ++i) {
      // NULL is stored as 0, and these masks make both of its lanes kNoMinimum.
      const std::int64_t value = values[i];
      const std::int64_t null = -std::int64_t{nulls[i]};
      minima[i] = value | (null & kNoMinimum);
      maxima[i] = ~(value | (null & ~kNoMinimum));
    }
  }
}

void Measures::AppendStates(std::size_t index, std::span<const Line> cells,
                            const CellFinder& finder, std::size_t group,
                            std::vector<States>& out) const {
  const Measure& measure = measures_[index];
  const std::size_t count = finder.cells(group);
  States counts = CountsOf(cells, shape_, index + 1);
  States sums = query::EmptyStates(states_[(4 * index) + 2].kind, count);
  States minima = query::EmptyStates(StateKind::kMin, count);
  States maxima = query::EmptyStates(StateKind::kMax, count);
  const LaneOf low(cells, shape_, measure.sum_lane);
  const LaneOf high(cells, shape_, measure.sum_lane + 1);
  const LaneOf lowest(cells, shape_, MinLane(shape_, index));
  const LaneOf highest(cells, shape_, MinLane(shape_, index) + 1);
  for (std::size_t cell = 0; cell < count; ++cell) {
    const std::int64_t present = counts.column.values[cell] == 0 ? 0 : -1;
    sums.column.nulls[cell] = static_cast<std::uint8_t>(present + 1);
    minima.column.values[cell] = lowest[cell] & present;
    maxima.column.values[cell] = ~highest[cell] & present;
    const Int128 sum = (Int128{measure.high.empty() ? 0 : high[cell]} << kLimbBits) + low[cell];
    if (measure.facts->is_double) {
      sums.exact[cell].AddScaled(sum, measure.exponent);
    } else {
      sums.sums[cell] = sum;
    }
  }
  minima.column.nulls = maxima.column.nulls = sums.column.nulls;
  for (const std::uint32_t row : measure.outliers) {
    sums.exact[finder.CellOf(group, row)].Add(DecodeDouble(measure.facts->column.values[row]));
  }
  for (States* states : {&counts, &sums, &minima, &maxima}) out.push_back(std::move(*states));
}

std::vector<std::vector<Line>> Measures::Aggregate(CellFinder& finder) const {
  const std::size_t lines = shape_.lines();
  std::vector<Line> empty(lines);
  for (Line& line : std::span(empty).last(shape_.min_lines)) {
    std::ranges::fill(line.lanes, kNoMinimum);
  }
  std::vector<std::vector<Line>> cells(finder.groups());
  std::vector<Line> block(CellFinder::kBlockRows * lines);
  for (std::size_t first = 0; first < rows_; first += CellFinder::kBlockRows) {
    const std::size_t rows = std::min(CellFinder::kBlockRows, rows_ - first);
    Transpose(first, std::span(block).first(rows * lines));
    finder.ReadBlock(first);
    for (std::size_t group = 0; group < cells.size(); ++group) {
      if (finder.IsOversized(group)) continue;
      const std::span<const std::uint32_t> found = finder.Find(group);
      while (cells[group].size() < finder.cells(group) * lines) {
        cells[group].insert(cells[group].end(), empty.begin(), empty.end());
      }
      FoldRecords(shape_, block.data(), found, cells[group].data());
    }
  }
  return cells;
}

std::vector<States> Measures::StatesOf(std::span<const Line> cells, const CellFinder& finder,
                                       std::size_t group) const {
  std::vector<States> states;
  states.push_back(CountsOf(cells, shape_, 0));
  for (std::size_t index = 0; index < measures_.size(); ++index) {
    AppendStates(index, cells, finder, group, states);
  }
  return states;
}

}  // namespace shellcube::cube
