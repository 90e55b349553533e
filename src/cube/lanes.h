// The builder's inner loop: it folds rows into cells, all measures at once, one lane for each.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace shellcube::cube {

// A row or a cell is a record: some lines of lanes that add up, then some that keep their minimum.
struct alignas(64) Line {
  static constexpr std::size_t kLanes = 8;
  std::int64_t lanes[kLanes];
};

struct RecordShape {
  std::size_t sum_lines = 0;
  std::size_t min_lines = 0;

  [[nodiscard]] std::size_t lines() const { return sum_lines + min_lines; }
  bool operator==(const RecordShape&) const = default;
};

// Folds each of `records` into its cell.
void FoldRecords(RecordShape shape, const Line* records, std::span<const std::uint32_t> cell_of_row,
                 Line* cells);

// codes[i] = codes[i] * radix + digits[i]. Requires: both have room for a multiple of 16.
void AppendDigits(std::span<std::uint32_t> codes, std::uint32_t radix, const std::uint32_t* digits);
// The same for digits of 8, 16 or 32 bits. It touches nothing past the codes' number.
template <class Digit>
void AppendExactly(std::span<std::uint32_t> codes, std::uint32_t radix, const Digit* digits);

}  // namespace shellcube::cube
