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

template <class D, class Digit>
HWY_INLINE hn::Vec<D> Widened(D d, const Digit* from) {
  if constexpr (sizeof(Digit) == sizeof(hn::TFromD<D>)) {
    return hn::LoadU(d, from);
  } else {
    return hn::PromoteTo(d, hn::LoadU(hn::Rebind<Digit, D>(), from));
  }
}

void JoinDigits(std::span<const Digits> places, std::size_t first,
                std::span<std::uint32_t> numbers) {
  // In rows. Between two calls the processor loses track of so many arrays.
  constexpr std::size_t kLookAhead = 2048;
  const hn::CappedTag<std::uint32_t, 16> d;
  const std::size_t lanes = hn::Lanes(d);
  if (numbers.size() < 4 * lanes) {
    std::ranges::fill(numbers, 0);
    for (const Digits& place : places) {
      for (std::size_t row = first; std::uint32_t& number : numbers) {
        const auto digit = [&](const auto* digits) -> std::uint32_t { return digits[row++]; };
        number = (number * place.radix) + std::visit(digit, place.of_rows);
      }
    }
    return;
  }
  for (std::size_t next = 0; next < numbers.size(); next += 4 * lanes) {
    const std::size_t at = std::min(next, numbers.size() - (4 * lanes));
    auto v0 = hn::Zero(d);
    auto v1 = v0;
    auto v2 = v0;
    auto v3 = v0;
    for (const Digits& place : places) {
      const auto append = [&]<class Digit>(const Digit* digits) HWY_ATTR {
        const auto radix = hn::Set(d, place.radix);
        const Digit* from = digits + first + at;
        __builtin_prefetch(from + kLookAhead);
        v0 = hn::MulAdd(v0, radix, Widened(d, from));
        v1 = hn::MulAdd(v1, radix, Widened(d, from + lanes));
        v2 = hn::MulAdd(v2, radix, Widened(d, from + (2 * lanes)));
        v3 = hn::MulAdd(v3, radix, Widened(d, from + (3 * lanes)));
      };
      // std::visit isn't compiled for this target, so it would keep the vectors in memory.
      if (const auto* bytes = std::get_if<0>(&place.of_rows)) append(*bytes);
      if (const auto* pairs = std::get_if<1>(&place.of_rows)) append(*pairs);
      if (const auto* words = std::get_if<2>(&place.of_rows)) append(*words);
    }
    hn::StoreU(v0, d, &numbers[at]);
    hn::StoreU(v1, d, &numbers[at + lanes]);
    hn::StoreU(v2, d, &numbers[at + (2 * lanes)]);
    hn::StoreU(v3, d, &numbers[at + (3 * lanes)]);
  }
}

}  // namespace shellcube::cube::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::cube {

HWY_EXPORT(FoldRecords);
HWY_EXPORT(AppendDigits);
HWY_EXPORT(JoinDigits);

void FoldRecords(RecordShape shape, const Line* records, std::span<const std::uint32_t> cell_of_row,
                 Line* cells) {
  HWY_DYNAMIC_DISPATCH(FoldRecords)(shape, records, cell_of_row, cells);
}

void AppendDigits(std::span<std::uint32_t> codes, std::uint32_t radix,
                  const std::uint32_t* digits) {
  HWY_DYNAMIC_DISPATCH(AppendDigits)(codes, radix, digits);
}

void JoinDigits(std::span<const Digits> places, std::size_t first,
                std::span<std::uint32_t> numbers) {
  HWY_DYNAMIC_DISPATCH(JoinDigits)(places, first, numbers);
}

}  // namespace shellcube::cube
#endif
