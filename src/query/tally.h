// A byte for each integer of a range, which counts how often that integer occurs.
//
// A thread sees about as many rows as a wide column has values, so anything larger than a byte
// would take longer to clear and merge than to fill. Whoever adds to a cell keeps its carries.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/packing.h"

namespace shellcube::query {

struct Tally {
  // `first` and the number of cells are multiples of this.
  static constexpr std::int64_t kStep = 64;
  static constexpr std::int64_t kCarry = 256;

  [[nodiscard]] bool empty() const { return cells.empty(); }
  [[nodiscard]] std::int64_t last() const { return first + (std::ssize(cells) - 1); }
  // It is at least the number of cells if `value` has none.
  [[nodiscard]] std::uint64_t PlaceOf(std::int64_t value) const {
    return static_cast<std::uint64_t>(value) - static_cast<std::uint64_t>(first);
  }

  // Makes sure that there are cells from `low` to `high`.
  void Cover(std::int64_t low, std::int64_t high);
  // Returns the integers whose cells carried, ascending. Requires: it covers the other's range.
  std::vector<std::int64_t> Add(const Tally& other);
  // Leaves 1 in each cell that isn't 0.
  void ForgetRepeats();

  // How many cells aren't 0.
  [[nodiscard]] std::size_t Used() const;
  [[nodiscard]] std::uint8_t Greatest() const;
  // Of the first `count` cells.
  [[nodiscard]] std::int64_t Sum(std::size_t count) const;
  // Writes the integer and the count of each used cell.
  void List(std::span<std::int64_t> integers, std::span<std::int64_t> counts) const;

  std::int64_t first = 0;
  std::vector<std::uint8_t> cells;
};

// Each kStep cells take as many bit planes as the greatest of them needs.
void PackTally(const Tally& tally, Packer& out);
// If `in` fails, the tally is unusable.
Tally UnpackTally(Unpacker& in);

}  // namespace shellcube::query
