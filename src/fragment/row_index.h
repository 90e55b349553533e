// The rows of each code of a run's level, for the levels that filters often pick a few codes of.
// A common code has a bitmap, and any other a list.
// Thread-safety: any thread.
#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/cache.h"
#include "base/ids.h"
#include "base/work_vector.h"
#include "fragment/unpacked.h"

namespace shellcube::fragment {

// Rows are numbered through the run, but each fragment begins a new word of 64.
class RowIndex {
 public:
  struct Extent {
    std::size_t rows = 0;
    std::size_t listed_rows = 0;
    std::size_t bitmaps = 0;
  };

  // It throws as BlockReader::Read does. Requires: the level has an element for each row.
  RowIndex(const LevelView& level, std::span<const Fragment> fragments);

  // Of the rows that have one of these codes, which ascend.
  [[nodiscard]] Extent Measure(std::span<const std::uint32_t> codes) const;
  // Sets their bits.
  void Mark(std::span<const std::uint32_t> codes, Word* bits) const;

  [[nodiscard]] std::size_t bytes() const {
    return (8 * bitmaps_.size()) + (4 * (starts_.size() + rows_.size()));
  }

 private:
  struct Common {
    std::uint32_t code = 0;
    std::uint32_t rows = 0;
  };
  struct RareRow {
    std::uint32_t row;
    std::uint32_t code;
  };

  void AddBlock(const void* array, std::size_t width, std::size_t rows, std::size_t first_word,
                WorkVector<RareRow>& rare);
  [[nodiscard]] std::span<const std::uint32_t> ListOf(std::uint32_t code) const;

  std::size_t words_ = 0;  // Of each bitmap.
  std::vector<Common> common_;
  WorkVector<Word> bitmaps_;
  WorkVector<std::uint32_t> starts_;  // In `rows_`, of each code's list.
  WorkVector<std::uint32_t> rows_;
};

class RowIndexes {
 public:
  // A smaller run's columns are read in about the time that finding an index takes.
  static constexpr std::size_t kLeastRows = 1 << 14;

  // Notes what an index would save. It gives null until that adds up to the cost of making one, and
  // while the cache has no room or `may_read` says no. It throws as BlockReader::Read does.
  std::shared_ptr<const RowIndex> Get(ColumnId id, const LevelView& level,
                                      std::span<const Fragment> fragments, double saving_ns,
                                      absl::FunctionRef<bool()> may_read);

 private:
  struct OfLevel {
    cache::Slot<RowIndex> slot;
    std::atomic<double> unspent_ns = 0;
  };

  OfLevel& Find(ColumnId id);

  std::mutex mutex_;
  absl::node_hash_map<ColumnId, OfLevel> levels_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace shellcube::fragment
