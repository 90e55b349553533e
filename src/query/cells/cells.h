// The entities of one slice that have facts in each combination of some dimensions' members.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/work_vector.h"
#include "fragment/bits.h"
#include "fragment/packed.h"
#include "query/cells/shape.h"
#include "query/slice.h"

namespace shellcube::query::cells {

using fragment::Word;

// The number of an entity in its slice, or of a member on its axis.
using Number = std::uint16_t;
inline constexpr std::size_t kMostNumbers = std::size_t{1} << 16;

struct Axis {
  Levels levels;
  std::size_t members = 0;
  std::vector<fragment::PackedInts> labels;  // For each level, those of the members.
  std::unique_ptr<std::string> packed;       // What `labels` point into.
  WorkVector<Number> of_cells;               // Empty for a detail.

  // Null if it has no such level.
  [[nodiscard]] const fragment::PackedInts* LabelsOf(ColumnId level) const {
    const auto* found = std::ranges::find(levels, level);
    return found == levels.end() ? nullptr : &labels[found - levels.begin()];
  }
};

// Immutable.
struct Cells {
  static constexpr std::uint32_t kNoBitmap = ~0U;

  // None is empty. Unless the shape lists facts, one that has a bitmap has no entries.
  struct Cell {
    std::uint32_t first_entry = 0;
    std::uint32_t facts = 0;
    std::uint32_t entities = 0;
    std::uint32_t bitmap = kNoBitmap;
  };

  // How the runs that they were made from stand to a slice's.
  enum class Fit : std::uint8_t {
    kSame,
    kEarlier,  // The slice has those first, and so numbers their entities alike.
    kGone,     // No version that is in use has them all.
    kOther,
  };

  Shape shape;
  std::vector<std::weak_ptr<const void>> runs;  // See Slice::Part::identity.
  std::size_t entities = 0;

  std::vector<Axis> axes;                 // The longest is first, and the cells are in its order.
  WorkVector<std::uint32_t> first_cells;  // For each member of that axis, and then their count.
  WorkVector<Cell> cells;                 // And one more, where the entries end.
  WorkVector<Number> entries;             // Entities.
  Axis detail;                            // Its members are in the order of their last labels.
  WorkVector<Number> details;             // Of each entry.
  WorkVector<Word> bitmaps;
  // Each entity's member, if the shape is one axis alone and no entity is in two cells.
  WorkVector<Number> member_of;

  [[nodiscard]] std::size_t size() const { return cells.size() - 1; }
  [[nodiscard]] std::size_t words() const { return fragment::WordsFor(entities); }
  [[nodiscard]] const Word* BitmapOf(const Cell& cell) const {
    return &bitmaps[cell.bitmap * words()];
  }
  [[nodiscard]] bool is_of_entities() const { return !member_of.empty(); }
  [[nodiscard]] bool has_lost_runs() const;
  [[nodiscard]] Fit FitTo(const Slice& slice) const;
  [[nodiscard]] std::size_t memory_bytes() const;
};

// Sets the entities' bits.
void SetEach(std::span<const Number> entities, Word* bits);
WorkVector<Number> ListEntities(const Word* bits, std::size_t words);

// Whether a slice can have cells at all.
bool SuitsCells(const Slice& slice);

// Reads only the runs that `earlier` lacks, if that isn't null. Gives null if the axes have too
// many members. Requires: the slice suits, and `earlier` has this shape and the fit kEarlier.
Result<std::shared_ptr<const Cells>> MakeCells(const Shape& shape, const Slice& slice,
                                               const Cells* earlier);

}  // namespace shellcube::query::cells
