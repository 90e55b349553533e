// Counts the different entities in some pieces of cells, by the entities' own groups.
#pragma once

#include <cstdint>
#include <span>

#include "base/work_vector.h"
#include "query/cells/choice.h"

namespace shellcube::query::cells {

class Tallier {
 public:
  struct Tally {
    std::uint32_t group = 0;
    std::uint32_t entities = 0;  // Never 0.
  };

  // Only the `passing` entities count, unless that is empty. `groups` has a number below
  // `group_count` for each entity, or is empty if all are in group 0. It will be given about
  // `unions` lists of pieces. What it is given must outlive it.
  Tallier(const Cells& cells, std::span<const Word> passing, std::span<const std::uint32_t> groups,
          std::size_t group_count, std::size_t unions);

  // Adds a tally for each group that has an entity in the pieces.
  void Count(std::span<const Choice::Piece> pieces, WorkVector<Tally>& tallies);

 private:
  void UniteByFlags(std::span<const Choice::Piece> pieces);
  // Puts the entities in `found_`, and returns how many there are.
  std::size_t ListFew(std::span<const Choice::Piece> pieces);
  void CountFound(std::size_t count, WorkVector<Tally>& tallies);
  void CountByBitmaps(WorkVector<Tally>& tallies);

  const Cells& cells_;
  const std::size_t words_;
  const std::span<const Word> passing_;
  const std::span<const std::uint32_t> groups_;
  const std::size_t group_count_;
  const std::size_t unions_;

  WorkVector<Word> united_;
  WorkVector<Word> both_;
  WorkVector<std::uint8_t> is_new_;  // Between calls, whether each entity passes.
  WorkVector<Number> found_;
  WorkVector<std::uint32_t> counts_;  // All 0 between calls.
  WorkVector<std::uint32_t> counted_;
  WorkVector<Word> group_bitmaps_;
  WorkVector<std::uint8_t> flags_;
};

}  // namespace shellcube::query::cells
