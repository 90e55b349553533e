// What a pass reads: the rows of all of a slice's runs, or its entities.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/work_vector.h"
#include "fragment/fetch_queue.h"
#include "fragment/run.h"
#include "proto/cuboid.pb.h"
#include "query/scan/kernels.h"
#include "query/scan/prepared.h"
#include "query/scan/word_kernels.h"
#include "query/scanner.h"
#include "query/slice.h"

namespace shellcube::query::scan {

// No block has more chosen rows, or more words. Positions in it then fit 16 bits.
inline constexpr std::size_t kBlockRows = 16384;
inline constexpr std::size_t kBlockWords = 1024;

// What one scan of a slice knows of each entity.
struct Entities {
  const Slice& slice;
  std::vector<Column> aggregates;       // Those computed so far.
  WorkVector<std::int64_t> listed;      // The values of every LIST: see ListPlace.
  const HasParts* has_parts = nullptr;  // Unless null, each pass asks before it reads.
  std::shared_ptr<Prepared> prepared = std::make_shared<Prepared>();  // Slices may share it.

  [[nodiscard]] const Column& ids() const { return slice.entities(); }
  [[nodiscard]] std::size_t size() const { return ids().size(); }
  // Requires: `leaf` is the entity's column or an entity aggregate.
  [[nodiscard]] const Column& Of(const pb::Expr& leaf) const {
    return leaf.op() == pb::Expr::COLUMN ? ids() : aggregates[leaf.value()];
  }
};

struct Block;

// One fragment of one of the slice's parts.
struct Piece {
  std::uint32_t part = 0;
  std::uint32_t fragment = 0;
};

// A level or a measure in all the parts. A part that is older than the column reads it as NULL.
struct SliceColumn {
  struct InPart {
    bool is_viewed = false;
    std::optional<fragment::LevelView> level;
    std::optional<fragment::MeasureView> measure;
    std::uint32_t code_offset = 0;  // Added to its codes, other than 0, to give the column's.
    std::optional<fragment::BlockReader> by_entity;
  };

  ColumnId id{};
  // Whether a level is read as a measure, since the pass has no room for more levels' members.
  std::optional<bool> is_deferred;
  absl::InlinedVector<InPart, 1> parts;
  std::vector<std::optional<fragment::BlockReader>> readers;  // By piece.

  bool is_fetched = false;  // Ahead of each block.

  // The rest is of the parts that may still be read, once Source::Find has given the column.
  bool is_summed_up = false;
  bool is_level = false;
  bool is_measure = false;

  // None if some part has codes of its own. A label may then have several.
  fragment::CodebookId codebook = fragment::kNoCodebook;
  fragment::Labels labels;
  std::map<const pb::Expr*, Prepared::ByCode> by_code;  // For look-ups, if it has no codebook.

  bool has_nulls = false;
  // If all parts store the measure alike: the divisor of its doubles, or 0, and the bounds of the
  // integers that are stored.
  double divisor = 0;
  std::optional<Bounds> stored_bounds;
};

// The words of a block that are of one piece.
struct Strip {
  std::uint32_t piece = 0;
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
};

// Whole tiles' entities. All of their rows come before any of the next band's.
struct Band {
  std::uint32_t first = 0;
  std::uint32_t size = 0;

  bool operator==(const Band&) const = default;
};

class Source;

// Some words of 64 rows, from anywhere in a source. Masks have a word for each, in this order.
// In a strip they ascend, and a word's rows are of one tile.
struct Block {
  Source& source;
  std::span<const Strip> strips;
  const std::uint32_t* numbers = nullptr;  // Of each word, in its piece.
  const std::uint32_t* tiles = nullptr;
  std::size_t words = 0;
  Band band;
  // The one that will follow, if that is known, and its chosen rows.
  const Block* next = nullptr;
  const Word* chosen = nullptr;
  const std::uint32_t* chosen_ends = nullptr;  // How many they are, up to the end of each strip.
};

// Its methods throw Work::Stopped at damage, as fragment::BlockReader::Read does.
class Source {
 public:
  // Is given some of a strip's words, and the position of the first in its block.
  using UseWords = absl::FunctionRef<void(const ArrayWords&, std::size_t)>;

  // If the rows are the entities, it has one piece, of no part.
  Source(const Entities& entities, ScanStats& stats, bool is_of_entities);

  const Entities& entities;
  ScanStats& stats;
  const bool is_of_entities;
  int bitmaps_left = 128;  // That indexes may yet fill, each for one run and the whole pass.

  [[nodiscard]] std::span<const Piece> pieces() const { return pieces_; }
  // From now on no row of the part is read, so columns needn't be viewed in it.
  void Exclude(std::size_t part) { is_excluded_[part] = true; }

  // As Run::Foresee, in each part that may be read.
  void Foresee(std::span<const ColumnId> columns) const;

  // The column, which stays where it is, and its view in one part.
  SliceColumn& Get(ColumnId id);
  const SliceColumn::InPart& View(SliceColumn& column, std::size_t part) const;
  // Null unless `expr` is a column other than the entity's.
  SliceColumn* Find(const pb::Expr& expr);
  // Each row's place in its tile.
  SliceColumn& places() { return places_; }

  // A level's code for each entity. Requires: the part stores it so.
  const void* ByEntity(SliceColumn& column, std::size_t part) const;
  // Shows `use` the strip's words of the column. It may leave out some whose masks are 0.
  // Requires: the strip's part has the column, with an element for each row.
  void Read(SliceColumn& column, const Block& block, const Strip& strip, const Word* masks,
            UseWords use);
  // Has the lines that the last block's columns have of the next one fetched meanwhile. A first
  // touch takes half a microsecond, and a strip is too short for the processor to foresee.
  void BeginBlock(const Block& block);
  // Frees the readers' buffers if they are many. Call it between blocks.
  void Trim();

  // The entities for which `condition` holds, as PassingEntities gives them, or null if it might
  // fail. They are found once.
  const WorkVector<Word>* Passing(const pb::Expr& condition);

 private:
  void SumUp(SliceColumn& column) const;
  [[nodiscard]] bool MakeRoomFor(ColumnId level) const;
  // Null unless the part has an element of the column for each row.
  const fragment::ColumnView* RowsOf(const SliceColumn& column, std::size_t part);
  fragment::BlockReader& ReaderOf(SliceColumn& column, const fragment::ColumnView& view,
                                  std::size_t piece);
  void Fetch(SliceColumn& column, const Block& block, void (*fetch)(const fragment::ChosenLines&));

  absl::InlinedVector<Piece, 32> pieces_;
  absl::InlinedVector<bool, 16> is_excluded_;
  absl::node_hash_map<ColumnId, SliceColumn> columns_;
  absl::InlinedVector<std::optional<fragment::ColumnView>, 4> place_views_;  // By part.
  SliceColumn places_;
  absl::InlinedVector<SliceColumn*, 16> fetched_;
  std::size_t buffers_ = 0;
  mutable std::size_t level_bytes_ = 0;
  std::map<const pb::Expr*, std::optional<WorkVector<Word>>> passing_;
};

}  // namespace shellcube::query::scan
