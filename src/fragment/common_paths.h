// The paths of a sample of a batch, which all its feeders and builders share. A chunk
// names them by rank, so it needn't list them, and costs about the same for each row however few
// rows it has. See journal/night-moves-less.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/column.h"
#include "base/error.h"
#include "fragment/facts.h"
#include "fragment/members.h"

namespace shellcube::fragment {

// Thread-safety: any thread.
class CommonPaths {
 public:
  struct Dimension {
    std::vector<ColumnId> levels;
    std::vector<Column> paths;  // paths[level][rank], the commonest first.
    PathSet ranks;

    [[nodiscard]] std::uint32_t size() const { return paths.front().size(); }
  };

  // Of PathCounter::Finish's bytes. code::kCorrupt if they are malformed.
  static Result<CommonPaths> Read(std::string_view bytes);

  // Never 0.
  [[nodiscard]] std::uint64_t checksum() const { return checksum_; }
  // By its place among the facts' dimensions. Null if there are fewer.
  [[nodiscard]] const Dimension* Find(std::size_t place) const {
    return place < dimensions_.size() ? &dimensions_[place] : nullptr;
  }

 private:
  std::uint64_t checksum_ = 0;
  std::vector<Dimension> dimensions_;
};

// Thread-safety: one thread at a time.
class PathCounter {
 public:
  // Requires: all have the same dimensions in the same order.
  void Add(const Facts& facts);

  [[nodiscard]] std::string Finish() const;

 private:
  struct Dimension {
    std::vector<ColumnId> levels;
    PathSet paths;
    std::vector<std::uint32_t> counts;
  };

  std::uint64_t rows_ = 0;
  std::vector<Dimension> dimensions_;
};

}  // namespace shellcube::fragment
