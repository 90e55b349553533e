// Aggregates the measures of some facts by cell, for many groups.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/work_vector.h"
#include "cube/cell_finder.h"
#include "cube/file.h"
#include "cube/lanes.h"
#include "fragment/facts.h"
#include "query/merge/partial.h"

namespace shellcube::cube {

// Thread-safety: any number of threads may use one at once.
class Measures {
 public:
  // Requires: `facts` has at most fragment::kMaxRunRows rows, and outlives this.
  explicit Measures(const fragment::Facts& facts);

  // The count of rows, then each measure's count, sum, minimum and maximum.
  [[nodiscard]] const std::vector<StateId>& states() const { return states_; }
  [[nodiscard]] std::size_t bytes_per_cell() const { return shape_.lines() * sizeof(Line); }

  // For each of the finder's groups, its cells' records, unless it is oversized. It reads the rows
  // once.
  [[nodiscard]] std::vector<std::vector<Line>> Aggregate(CellFinder& finder) const;

  // Those states of one group's cells.
  [[nodiscard]] std::vector<query::States> StatesOf(std::span<const Line> cells,
                                                    const CellFinder& finder,
                                                    std::size_t group) const;

 private:
  struct Measure {
    const fragment::MeasureFacts* facts = nullptr;
    // Unless the values are small enough to be summed as they are, each is held here as
    // (high * 2^kLimbBits + low) * 2^exponent, and takes two lanes.
    WorkVector<std::int64_t> low;
    WorkVector<std::int64_t> high;
    int exponent = 0;
    WorkVector<std::uint32_t> outliers;  // Rows with doubles that the limbs can't hold.
    std::size_t sum_lane = 0;
  };

  static void SplitIntegers(Measure& measure);
  static void SplitDoubles(Measure& measure);
  void Transpose(std::size_t first_row, std::span<Line> records) const;
  void AppendStates(std::size_t index, std::span<const Line> cells, const CellFinder& finder,
                    std::size_t group, std::vector<query::States>& out) const;

  std::size_t rows_;
  std::vector<Measure> measures_;
  std::vector<StateId> states_ = {kRowCount};
  // For each of the first lanes, the rows' values. A lane holds several counts.
  std::vector<WorkVector<std::int64_t>> counts_;
  RecordShape shape_;
};

}  // namespace shellcube::cube
