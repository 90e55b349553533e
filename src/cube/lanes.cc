#include "cube/lanes.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "cube/lanes.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace shellcube::cube::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

HWY_INLINE void FoldAll(RecordShape shape, std::span<const Line> records, std::size_t first_row,
                        std::span<const FoldTarget> targets) {
  constexpr std::size_t kLookAhead = 24;
  const hn::CappedTag<std::int64_t, Line::kLanes> d;
  const std::size_t lines = shape.lines();
  const std::size_t rows = records.size() / lines;
  for (const FoldTarget target : targets) {
    const std::uint32_t* cell_of_row = target.cell_of_row + first_row;
    for (std::size_t row = 0; row < rows; ++row) {
      const Line* later =
          target.cells + (cell_of_row[std::min(row + kLookAhead, rows - 1)] * lines);
      const Line* record = &records[row * lines];
      Line* cell = target.cells + (cell_of_row[row] * lines);
      for (std::size_t line = 0; line < lines; ++line) {
        __builtin_prefetch(later + line);
        for (std::size_t lane = 0; lane < Line::kLanes; lane += hn::Lanes(d)) {
          const auto from = hn::Load(d, record[line].lanes + lane);
          const auto into = hn::Load(d, cell[line].lanes + lane);
          hn::Store(line < shape.sum_lines ? hn::Add(from, into) : hn::Min(from, into), d,
                    cell[line].lanes + lane);
        }
      }
    }
  }
}

// The loops are unrolled for the shapes that up to eight measures usually have.
void FoldRecords(RecordShape shape, std::span<const Line> records, std::size_t first_row,
                 std::span<const FoldTarget> targets) {
  if (shape == RecordShape{1, 1}) return FoldAll({1, 1}, records, first_row, targets);
  if (shape == RecordShape{2, 2}) return FoldAll({2, 2}, records, first_row, targets);
  FoldAll(shape, records, first_row, targets);
}

}  // namespace shellcube::cube::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::cube {

HWY_EXPORT(FoldRecords);

void FoldRecords(RecordShape shape, std::span<const Line> records, std::size_t first_row,
                 std::span<const FoldTarget> targets) {
  HWY_DYNAMIC_DISPATCH(FoldRecords)(shape, records, first_row, targets);
}

}  // namespace shellcube::cube
#endif
