// A cell for each integer of a range: a byte that counts how often it occurs, or a bit that only
// says whether it does.
//
// A thread sees about as many rows as a wide column has values, so anything larger than a byte
// would take longer to clear and merge than to fill. Whoever adds to a cell keeps its carries.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/packing.h"
#include "base/work_vector.h"

namespace shellcube::query {

struct Tally {
  static constexpr std::int64_t kStepBytes = 64;
  static constexpr std::int64_t kCarry = 256;

  [[nodiscard]] bool empty() const { return bytes.empty(); }
  [[nodiscard]] std::int64_t cells_in_a_byte() const { return of_bits ? 8 : 1; }
  [[nodiscard]] std::size_t cells() const { return bytes.size() * cells_in_a_byte(); }
  [[nodiscard]] std::int64_t last() const { return first + static_cast<std::int64_t>(cells() - 1); }
  // It is at least cells() if `value` has none.
  [[nodiscard]] std::uint64_t PlaceOf(std::int64_t value) const {
    return static_cast<std::uint64_t>(value) - static_cast<std::uint64_t>(first);
  }
  [[nodiscard]] bool Covers(std::int64_t value) const { return PlaceOf(value) < cells(); }

  // Makes sure that there are cells from `low` to `high`.
  void Cover(std::int64_t low, std::int64_t high);
  // Each adds to `carried` the integers whose cells carried.
  // Requires: it covers the integers, and the other tally has the same kind of cells.
  void Add(std::span<const std::int64_t> integers, WorkVector<std::int64_t>& carried);
  void Add(const Tally& other, WorkVector<std::int64_t>& carried);
  // Empties the integer's cell, if it has one, and returns what that held.
  std::int64_t Take(std::int64_t integer);

  // How many cells aren't 0.
  [[nodiscard]] std::size_t Used() const;
  [[nodiscard]] std::int64_t Sum() const;
  // Writes the integer and the count of each used cell.
  void List(std::span<std::int64_t> integers, std::span<std::int64_t> counts) const;

  bool of_bits = false;
  std::int64_t first = 0;          // A multiple of the cells in a step.
  WorkVector<std::uint8_t> bytes;  // Whole steps.
};

// Each step takes as many bit planes as the greatest of its bytes needs. But where few cells are
// used they are listed, and where many are empty a bitmap says which, before a tally of the others.
void PackTally(const Tally& tally, Packer& out);
// If `in` fails, the tally is unusable.
Tally UnpackTally(Unpacker& in);

}  // namespace shellcube::query
