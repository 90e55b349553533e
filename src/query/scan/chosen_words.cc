#include "query/scan/chosen_words.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/work.h"

namespace shellcube::query::scan {
namespace {

using fragment::kTileEntities;
using fragment::WordsFor;

size_t Env(const char* name, size_t d) {
  const char* v = getenv(name);
  return v ? atol(v) : d;
}
// A block's working arrays then stay near the first-level cache.
const std::size_t kHandedRows = Env("BR", 2048);
// What a band's distinct counts need stays there too, while each piece still gives a few lines.
const std::size_t kBandRows = Env("BAND", 8192);

const fragment::Fragment& FragmentOf(const Source& source, std::uint32_t piece) {
  const auto [part, fragment] = source.pieces()[piece];
  return source.entities.slice.parts()[part].fragments[fragment];
}

// A fragment may begin anywhere in a word of its run's rows.
void ClearRemoved(const Source& source, std::uint32_t piece, std::span<const std::uint32_t> numbers,
                  Word* masks) {
  const RemovedRows& removed = source.entities.slice.parts()[source.pieces()[piece].part].removed;
  if (!removed) return;
  const std::size_t first_row = FragmentOf(source, piece).first_row;
  const std::span<const Word> words = std::span(*removed).subspan(first_row / 64);
  for (const std::size_t number : numbers) {
    const Word next = number + 1 < words.size() ? words[number + 1] : 0;
    *masks++ &= ~((words[number] >> (first_row % 64)) | (next << 1 << (63 - (first_row % 64))));
  }
}

}  // namespace

ChosenWords::ChosenWords(Source& source, const std::atomic<bool>& cancelled,
                         std::span<const std::uint32_t> pieces)
    : source_(source), cancelled_(cancelled) {
  std::size_t room = 2 * fragment::kWriteAhead;
  for (const std::uint32_t piece : pieces) {
    if (source.is_of_entities) {
      room += source.entities.slice.used_numbers().size();
    } else {
      const fragment::Fragment& fragment = FragmentOf(source, piece);
      room += WordsFor(fragment.rows) + fragment.tile_ends.size() + (fragment.rows / kBlockWords);
    }
  }
  numbers_ = MakeWorkArray<std::uint32_t>(room);
  tiles_ = MakeWorkArray<std::uint32_t>(room);
  masks_ = MakeWorkArray<Word>(room);
}

Status ChosenWords::Check() const {
  if (cancelled_.load(std::memory_order_relaxed)) {
    return Fail(code::kCancelled, "the query was cancelled");
  }
  Checkpoint();
  source_.Trim();
  return {};
}

std::size_t ChosenWords::ListRows(std::uint32_t piece, std::size_t row, std::size_t& tile) {
  std::uint32_t* __restrict numbers = numbers_.get();
  std::uint32_t* __restrict tiles = tiles_.get();
  Word* __restrict masks = masks_.get();
  std::size_t size = size_;
  const std::size_t full = size + kBlockWords;
  if (source_.is_of_entities) {
    const std::span used = source_.entities.slice.used_numbers();
    for (; row < 64 * used.size() && size < full; row += 64) {
      numbers[size] = row / 64;
      tiles[size] = row / kTileEntities;
      masks[size] = used[row / 64];
      size += used[row / 64] != 0 ? 1 : 0;
    }
    size_ = size;
    return row;
  }
  const fragment::Fragment& fragment = FragmentOf(source_, piece);
  while (row < fragment.rows && size < full) {
    while (fragment.tile_ends[tile] <= row) ++tile;
    const std::uint32_t first = row / 64;
    const std::size_t end =
        std::min<std::size_t>(fragment.tile_ends[tile], 64 * (first + full - size));
    const std::size_t count = WordsFor(end) - first;
    // Whole steps make for fewer different lengths of the loop.
    constexpr std::uint32_t kStep = 8;
    for (std::uint32_t i = 0; i < count; i += kStep) {
      for (std::uint32_t k = 0; k < kStep; ++k) (numbers + size + i)[k] = first + i + k;
      for (std::uint32_t k = 0; k < kStep; ++k) (tiles + size + i)[k] = tile;
      for (std::uint32_t k = 0; k < kStep; ++k) (masks + size + i)[k] = ~Word{0};
    }
    masks[size] <<= row % 64;
    size += count;
    masks[size - 1] &= ~Word{0} >> (-end % 64);
    row = end;
  }
  size_ = size;
  return row;
}

Result<std::size_t> ChosenWords::Add(std::uint32_t piece, const Filter& filter) {
  const std::size_t all =
      source_.is_of_entities ? source_.entities.size() : FragmentOf(source_, piece).rows;
  const std::size_t begin = size_;
  for (std::size_t row = 0, tile = 0; row < all;) {
    SC_TRY(Check());
    const std::size_t first = size_;
    row = ListRows(piece, row, tile);
    if (!source_.is_of_entities) {
      ClearRemoved(source_, piece, {numbers_.get() + first, size_ - first}, masks_.get() + first);
    }
    size_ = first + SC_TRY(filter.Narrow(piece, {numbers_.get() + first, size_ - first},
                                         tiles_.get() + first, masks_.get() + first));
  }
  const std::size_t rows = fragment::CountBits(masks_.get() + begin, size_ - begin);
  if (rows != 0) strips_.emplace_back(piece, begin, size_);
  rows_ += rows;
  source_.stats.rows_scanned += all;
  source_.stats.rows_selected += rows;
  return rows;
}

Result<bool> ChosenWords::HandOn(bool in_bands, Take take) {
  if (rows_ == 0) return true;
  const std::size_t all_tiles = std::max<std::size_t>(source_.entities.slice.tiles(), 1);
  const std::size_t band_tiles =
      in_bands ? std::clamp<std::size_t>(kBandRows * all_tiles / rows_, 1, all_tiles) : all_tiles;
  std::vector<Strip> left = std::exchange(strips_, {});
  size_ = rows_ = 0;

  const ScratchFrame frame;
  auto* __restrict numbers = scan::Take<std::uint32_t>(kBlockWords);
  auto* __restrict tiles = scan::Take<std::uint32_t>(kBlockWords);
  auto* __restrict masks = scan::Take<Word>(kBlockWords);
  std::vector<Strip> strips;
  std::size_t words = 0;
  std::size_t rows = 0;
  for (std::size_t first_tile = 0; first_tile < all_tiles; first_tile += band_tiles) {
    const std::size_t end_tile = std::min(first_tile + band_tiles, all_tiles);
    const auto flush = [&] -> Result<bool> {
      SC_TRY(Check());
      const ScratchFrame own;
      const Block block{
          .source = source_,
          .strips = strips,
          .numbers = numbers,
          .tiles = tiles,
          .words = std::exchange(words, 0),
          .band = {.first = static_cast<std::uint32_t>(kTileEntities * first_tile),
                   .size = static_cast<std::uint32_t>(kTileEntities * (end_tile - first_tile))}};
      Selection selection(block, masks);
      const bool wants_more = SC_TRY(take(selection));
      strips.clear();
      rows = 0;
      return wants_more;
    };
    for (Strip& rest : left) {
      while (rest.begin < rest.end && tiles_[rest.begin] < end_tile) {
        const std::size_t most = std::min<std::size_t>(rest.end - rest.begin, kBlockWords - words);
        const std::uint32_t* own_tiles = &tiles_[rest.begin];
        const Word* own_masks = &masks_[rest.begin];
        std::size_t count = 0;
        for (; count < most && own_tiles[count] < end_tile && rows < kHandedRows; ++count) {
          rows += std::popcount(own_masks[count]);
        }
        std::copy_n(&numbers_[rest.begin], count, numbers + words);
        std::copy_n(own_tiles, count, tiles + words);
        std::copy_n(own_masks, count, masks + words);
        strips.emplace_back(rest.piece, words, words + count);
        words += count;
        rest.begin += count;
        if ((rows >= kHandedRows || words == kBlockWords) && !SC_TRY(flush())) return false;
      }
    }
    if (words != 0 && !SC_TRY(flush())) return false;
  }
  return true;
}

}  // namespace shellcube::query::scan
