// What a scan reads: the rows of one run, or the entities of a slice, a block at a time.
#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/work_vector.h"
#include "fragment/run.h"
#include "proto/cuboid.pb.h"
#include "query/scanner.h"
#include "query/slice.h"

namespace shellcube::query::scan {

// Positions in a block fit 16 bits, and its working arrays fit the second-level cache.
inline constexpr std::size_t kBlockRows = 16384;

// What one scan of a slice knows of each entity.
struct Entities {
  const Slice& slice;
  std::vector<Column> aggregates;   // Those computed so far.
  WorkVector<std::int64_t> listed;  // The values of every LIST: see ListPlace.

  [[nodiscard]] const Column& ids() const { return slice.entities(); }
  [[nodiscard]] std::size_t size() const { return ids().size(); }
  // Requires: `leaf` is the entity's column or an entity aggregate.
  [[nodiscard]] const Column& Of(const pb::Expr& leaf) const {
    return leaf.op() == pb::Expr::COLUMN ? ids() : aggregates[leaf.value()];
  }
};

// If it is neither deferred, a level nor a measure, the run is older than the column, which reads
// as NULL.
struct RunColumn {
  ColumnId id{};
  // Until then a level has only its members, and a measure nothing.
  bool is_loaded = false;
  // A level that there is no room to hold. Only a formula can read it, which opens it each time.
  bool is_deferred = false;
  std::optional<fragment::LevelView> level;
  std::optional<fragment::MeasureView> measure;
  std::optional<fragment::CodeRange> chosen_codes;  // Where the filter bounds the level's codes.
  std::size_t rows_read = 0;                        // As values rather than codes.
  // For the level itself (null) and each look-up of it, the value of every code.
  std::map<const pb::Expr*, Column> by_code;
};

// An array with a stretch for each block.
struct BlockArray {
  const void* data = nullptr;
  std::size_t bits_each = 1;
  std::size_t planes = 1;  // How many such arrays there are, `stride` bytes apart.
  std::size_t stride = 0;
  fragment::RankedBits marks;  // The rows that have an element, unless every row does.
  bool was_read = false;       // In the latest block.
};

struct Source {
  const Entities& entities;
  ScanStats& stats;
  const Slice::Part* part = nullptr;  // Null when the rows are the entities.
  absl::node_hash_map<ColumnId, RunColumn> columns;
  std::vector<BlockArray> arrays;  // Those that are being read ahead.
  // Where the measures' values are only those of a stretch of rows, its first word of rows.
  std::optional<std::size_t> stretch;

  // Reads what a filter needs to judge the fragments. The column stays where it is.
  Result<RunColumn*> Describe(ColumnId id);
  // Verifies the column's other sections, so that reading its rows can't fail.
  Status Load(RunColumn& column) const;

  // How many of the measure's values come before those that it holds. A multiple of 64.
  [[nodiscard]] std::size_t ValuesBefore(const fragment::MeasureView& measure) const;

  // Null unless `expr` is a level or a measure.
  RunColumn* Find(const pb::Expr& expr);
};

// Some whole words of a source's rows.
struct Block {
  Source& source;
  std::size_t first_word = 0;
  std::size_t words = 0;
  // The fragments that the rows to be read are in.
  std::size_t first_fragment = 0;
  std::size_t end_fragment = 0;
  // The rows of the next block, for reading ahead.
  std::size_t next_begin = 0;
  std::size_t next_end = 0;
};

// The part of a shorter array that a block's rows refer to, where a bitmap says which rows have
// an element. It begins on a whole word.
struct Window {
  std::size_t first_word = 0;
  std::size_t skip = 0;  // Elements before the one of the block's first set bit.
  std::size_t words = 0;

  // It includes the element before, to which a block's first rows may belong.
  static Window Of(const fragment::RankedBits& bits, const Block& block);
};

// Gives each row the bit of its segment, from one bit for each segment in the window.
inline void SpreadSegments(const fragment::Word* segments, const Window& window,
                           const fragment::Word* starts, std::size_t words, fragment::Word* out) {
  const bool before = window.skip > 0 && fragment::TestBit(segments, window.skip - 1);
  fragment::Spread(segments, window.skip, before, starts, words, out);
}

}  // namespace shellcube::query::scan
