// Fetches an answer of any size a piece at a time, each from its own slices of the one version. See
// journal/extracts.md.
#pragma once

#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

// Lives in a memory context. It holds no answer, so a copy is a bookmark.
class Pieces {
 public:
  // Requires: the cuboid has ungrouped rows, or one set of groups that never span slices. It
  // outlives this.
  Pieces(const Snapshot& snapshot, const FactTable& table, pb::Cuboid& cuboid);

  // Keeps one of `parts` equal runs of the slices. Requires: nothing has been fetched.
  void KeepPart(int part, int parts);
  // Goes on from where that one is. Requires: they have the same rows, however those are encoded.
  void ResumeFrom(const Pieces& other);

  [[nodiscard]] bool is_done() const { return at_.slice == at_.end; }
  // Gives one table, perhaps empty, in the current memory context. A failure doesn't move it on.
  // Requires: it isn't done.
  Outcome Next();

 private:
  struct Position {
    std::size_t slice = 0;
    std::size_t end = 0;
    std::uint64_t rows = 0;  // Of that slice, that have been fetched.
    std::size_t stride = 1;  // How many slices the next piece has.
  };

  const Snapshot* snapshot_;
  const FactTable* table_;
  pb::Cuboid* cuboid_;
  std::uint64_t piece_rows_;
  std::span<const std::uint32_t> starts_;
  Position at_;
};

// How many rows of so many columns a piece should have.
std::int64_t PieceRows(std::int64_t columns);

// Where each of the cuboid's slices starts, ascending. It lasts as long as the memory context.
std::span<const std::uint32_t> SliceStarts(const Snapshot& snapshot, const FactTable& table,
                                           pb::Cuboid& cuboid);

}  // namespace shellcube::postgres
