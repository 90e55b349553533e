// The builder's inner loop: it folds rows into cells, all measures at once, one lane for each.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <variant>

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

// One place of some rows' numbers in mixed radix.
struct Digits {
  std::variant<const std::uint8_t*, const std::uint16_t*, const std::uint32_t*> of_rows;
  std::uint32_t radix = 0;
};
// Writes the numbers of the rows from `first` on. The most significant place comes first.
void JoinDigits(std::span<const Digits> places, std::size_t first,
                std::span<std::uint32_t> numbers);

}  // namespace shellcube::cube
