// The words of a source that have rows which pass a filter, and their cutting into blocks.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/error.h"
#include "query/scan/filter/condition.h"

namespace shellcube::query::scan {

class ChosenWords {
 public:
  // Returns whether it wants more.
  using Take = absl::FunctionRef<Result<bool>(Selection&)>;

  // There is room for all the words of `pieces`. The first two must outlive this.
  ChosenWords(Source& source, const std::atomic<bool>& cancelled,
              std::span<const std::uint32_t> pieces);

  // Adds the piece's rows that are facts and pass, and returns how many. It tries about one row in
  // two to the power of `halvings`.
  Result<std::size_t> Add(std::uint32_t piece, const Filter& filter, std::uint32_t halvings);

  // Hands on all that were added, and forgets them. With `in_bands`, a few tiles' rows come
  // together, from all pieces, and nothing may be added afterwards. Returns whether `take` wants
  // more.
  Result<bool> HandOn(bool in_bands, Take take);

 private:
  // Points the arrays at new room for so many words.
  void MakeRoom(std::size_t words);
  // Lists at most kBlockWords more from `row` on, and returns the row after them.
  std::size_t ListRows(std::uint32_t piece, std::size_t row);
  // Keeps a sample of the rows of the words from `first` on.
  void Thin(std::uint32_t piece, std::size_t first, std::uint32_t halvings);
  // Sorts the words by band, and cuts the strips where bands end.
  void PutInBands(std::size_t band_tiles);
  // The blocks point into `strips` and `ends`.
  std::vector<Block> CutBlocks(std::size_t band_tiles, std::vector<Strip>& strips,
                               std::vector<std::uint32_t>& ends) const;
  Status Check() const;

  Source& source_;
  const std::atomic<bool>& cancelled_;
  std::shared_ptr<Word[]> room_;  // NOLINT(*-avoid-c-arrays): it has the next three.
  std::uint32_t* numbers_ = nullptr;
  std::uint32_t* tiles_ = nullptr;
  Word* masks_ = nullptr;
  std::size_t size_ = 0;
  std::size_t rows_ = 0;
  std::vector<Strip> strips_;  // One for each piece that has a word.
};

}  // namespace shellcube::query::scan
