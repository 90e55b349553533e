// Finds the group of each chosen row, in every grouping set at once.
#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <span>
#include <vector>

#include "base/error.h"
#include "proto/cuboid.pb.h"
#include "query/merge/partial.h"
#include "query/scan/group/key_reader.h"
#include "query/scan/group/level_cells.h"
#include "query/scan/group/path_key.h"
#include "query/scan/group/tuple_numbering.h"
#include "query/scan/selection.h"

namespace shellcube::query::scan {

struct Groups {
  const std::uint32_t* ids = nullptr;  // One for each row. Null means that all are in group 0.
  std::size_t rows = 0;
  std::size_t count = 0;  // More than any id.

  // The rows whose bit is set, or clear if `invert`. Null bits are all set.
  [[nodiscard]] Groups Where(const Word* bits, std::size_t kept, bool invert = false) const;
  // The groups of a few rows.
  [[nodiscard]] Groups At(std::span<const std::uint16_t> listed) const;
};

class Grouper {
 public:
  // `cuboid` must outlive this. If `may_number_all`, a set that has rows for a fair share of its
  // keys' combinations numbers them all by arithmetic. The caller must then call DropEmpty.
  explicit Grouper(const pb::Cuboid& cuboid, bool may_number_all = false);

  // Has it read a level and all those above it as one key, if the first source allows that.
  // Requires: it hasn't been bound.
  void AllowPaths() { may_find_paths_ = true; }

  // Returns false if the source lacks a path that it reads. It can then read no more.
  bool Bind(Source& source);

  // One for each set. They live in the current scratch frame.
  Result<std::span<const Groups>> Read(Selection& selection);

  [[nodiscard]] std::size_t GroupCount(std::size_t set) const;
  // Of the groups from `first` on, and of some.
  [[nodiscard]] std::vector<Column> Keys(std::size_t set, std::uint32_t first = 0) const;
  [[nodiscard]] std::vector<Column> Keys(std::size_t set,
                                         std::span<const std::uint32_t> groups) const;
  // Drops the groups that no row had from the set's table, which has just the cuboid's aggregates.
  void DropEmpty(std::size_t set, GroupTable& table) const;
  // The set's groups, if they are found by hashing, and otherwise 0.
  [[nodiscard]] std::size_t HashedGroups(std::size_t set) const;
  // How many values each of the set's keys has had.
  [[nodiscard]] std::vector<std::size_t> KeyValues(std::size_t set) const;
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  // Where one of the keys that were asked for is read.
  struct Origin {
    std::size_t position = 0;  // In its set's `keys`.
    const PathKey* path = nullptr;
    ColumnId level{};  // In that path.
  };
  struct Set {
    std::vector<std::size_t> keys;
    std::vector<Origin> origins;
    std::optional<TupleNumbering> tuples;  // For several keys.
    std::optional<std::size_t> count;      // The position of an aggregate that any row raises.
    bool numbers_all = false;
  };

  // Of the key that is asked for at that position of each set, or else empty.
  using Paths = std::vector<std::vector<const PathKey*>>;

  Paths FindPaths(Source& source);
  void ChooseReaders(const Paths& paths);
  [[nodiscard]] bool IsDense(const Set& set, Selection& selection) const;
  void ChooseDenseSets(Selection& selection);
  [[nodiscard]] bool MayJoinLevels() const;
  Status ReadKey(std::size_t key, Selection& selection);
  // Null if the set's rows must be hashed. Requires: the keys that aren't joined have been read.
  const std::uint32_t* NumberJoined(Set& set, Selection& selection);

  const pb::Cuboid& cuboid_;
  std::list<PathKey> paths_;
  bool may_find_paths_ = false;
  std::vector<KeyReader> keys_;
  LevelCells joined_;
  std::vector<Digits> digits_;  // Of each key, in the present block.
  std::vector<Set> sets_;
  std::vector<Groups> groups_;
  bool may_number_all_;  // Until the first rows have come.
  bool has_empty_groups_ = false;
};

}  // namespace shellcube::query::scan
