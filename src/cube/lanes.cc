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

HWY_INLINE void FoldAll(RecordShape shape, const Line* HWY_RESTRICT record,
                        std::span<const std::uint32_t> cell_of_row, Line* HWY_RESTRICT cells) {
  // In rows: far enough for a cell to arrive from memory before it is added to.
  constexpr std::size_t kLookAhead = 32;
  const hn::CappedTag<std::int64_t, Line::kLanes> d;
  const std::size_t lines = shape.lines();
  const std::size_t rows = cell_of_row.size();
  for (std::size_t row = 0; row < rows; ++row) {
    const Line* later = cells + (cell_of_row[std::min(row + kLookAhead, rows - 1)] * lines);
    Line* cell = cells + (cell_of_row[row] * lines);
    for (std::size_t line = 0; line < lines; ++line) {
      __builtin_prefetch(later + line);
      for (std::size_t lane = 0; lane < Line::kLanes; lane += hn::Lanes(d)) {
        const auto from = hn::Load(d, record[line].lanes + lane);
        const auto into = hn::Load(d, cell[line].lanes + lane);
        hn::Store(line < shape.sum_lines ? hn::Add(from, into) : hn::Min(from, into), d,
                  cell[line].lanes + lane);
      }
    }
    record += lines;
  }
}

// The loops are unrolled for the shapes that up to eight measures usually have.
void FoldRecords(RecordShape shape, const Line* records, std::span<const std::uint32_t> cell_of_row,
                 Line* cells) {
  if (shape == RecordShape{1, 1}) return FoldAll({1, 1}, records, cell_of_row, cells);
  if (shape == RecordShape{2, 2}) return FoldAll({2, 2}, records, cell_of_row, cells);
  FoldAll(shape, records, cell_of_row, cells);
}

void AppendDigits(std::span<std::uint32_t> codes, std::uint32_t radix,
                  const std::uint32_t* digits) {
  const hn::CappedTag<std::uint32_t, 16> d;
  for (std::size_t i = 0; i < codes.size(); i += hn::Lanes(d)) {
    std::uint32_t* at = codes.data() + i;
    hn::StoreU(hn::MulAdd(hn::LoadU(d, at), hn::Set(d, radix), hn::LoadU(d, digits + i)), d, at);
  }
}

template <class Digit>
void AppendExactly(std::span<std::uint32_t> codes, std::uint32_t radix,
                   const Digit* HWY_RESTRICT digits) {
  for (std::size_t i = 0; i < codes.size(); ++i) codes[i] = (codes[i] * radix) + digits[i];
}

}  // namespace shellcube::cube::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::cube {

HWY_EXPORT(FoldRecords);
HWY_EXPORT(AppendDigits);

void FoldRecords(RecordShape shape, const Line* records, std::span<const std::uint32_t> cell_of_row,
                 Line* cells) {
  HWY_DYNAMIC_DISPATCH(FoldRecords)(shape, records, cell_of_row, cells);
}

void AppendDigits(std::span<std::uint32_t> codes, std::uint32_t radix,
                  const std::uint32_t* digits) {
  HWY_DYNAMIC_DISPATCH(AppendDigits)(codes, radix, digits);
}

template <class Digit>
void AppendExactly(std::span<std::uint32_t> codes, std::uint32_t radix, const Digit* digits) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(AppendExactly<Digit>)(codes, radix, digits);
}
template void AppendExactly(std::span<std::uint32_t>, std::uint32_t, const std::uint8_t*);
template void AppendExactly(std::span<std::uint32_t>, std::uint32_t, const std::uint16_t*);
template void AppendExactly(std::span<std::uint32_t>, std::uint32_t, const std::uint32_t*);

}  // namespace shellcube::cube
#endif
