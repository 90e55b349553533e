#include "query/scan/chosen_words.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <tuple>

#include "base/bytes.h"
#include "base/work.h"

namespace shellcube::query::scan {
namespace {

using fragment::kTileEntities;
using fragment::WordsFor;

// Fewer would keep a block's arrays in the first-level cache, but each block has its set-up.
constexpr std::size_t kHandedRows = 4096;
// The lines of this block and the next then fit the second-level cache.
constexpr std::size_t kHandedWords = 512;
// A band's distinct counts then stay in the cache, while each piece still gives a few lines.
constexpr std::size_t kBandRows = 16384;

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
  constexpr int kFetchedPieces = 12;  // A burst of more would be dropped.
  for (const std::uint32_t& piece : pieces) {
    if (source.is_of_entities) {
      room += source.entities.slice.used_numbers().size();
    } else {
      const fragment::Fragment& fragment = FragmentOf(source, piece);
      if (&piece - pieces.data() < kFetchedPieces)
        fragment::FetchBytes(fragment.tile_ends.data(),
                             std::min(fragment.tile_ends.size_bytes(), 256UZ));
      room += WordsFor(fragment.rows) + fragment.tile_ends.size() + (fragment.rows / kBlockWords);
    }
  }
  MakeRoom(room);
  strips_.reserve(pieces.size());
}

void ChosenWords::MakeRoom(std::size_t words) {
  room_ = source_.entities.prepared->Borrow(2 * words);
  masks_ = room_.get();
  numbers_ = reinterpret_cast<std::uint32_t*>(masks_ + words);
  tiles_ = numbers_ + words;
}

Status ChosenWords::Check() const {
  if (cancelled_.load(std::memory_order_relaxed)) {
    return Fail(code::kCancelled, "the query was cancelled");
  }
  Checkpoint();
  source_.Trim();
  return {};
}

std::size_t ChosenWords::ListRows(std::uint32_t piece, std::size_t row) {
  std::uint32_t* __restrict numbers = numbers_;
  std::uint32_t* __restrict tiles = tiles_;
  Word* __restrict masks = masks_;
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
  size_ += ListWords(FragmentOf(source_, piece).tile_ends, row, kBlockWords, numbers + size,
                     tiles + size, masks + size);
  return row;
}

// Whole words, since one row costs a cache line of each column, as they do.
void ChosenWords::Thin(std::uint32_t piece, std::size_t first, std::uint32_t halvings) {
  const std::uint64_t turn = Mix(piece + Mix(std::to_underlying(source_.entities.slice.id())));
  for (std::size_t word = first; word < size_; ++word) {
    if ((numbers_[word] + turn) % (std::uint64_t{1} << halvings) != 0) masks_[word] = 0;
  }
  size_ = first + DropEmptyWords(&numbers_[first], &tiles_[first], &masks_[first], size_ - first);
}

Result<std::size_t> ChosenWords::Add(std::uint32_t piece, const Filter& filter,
                                     std::uint32_t halvings) {
  const std::size_t all =
      source_.is_of_entities ? source_.entities.size() : FragmentOf(source_, piece).rows;
  const std::size_t begin = size_;
  for (std::size_t row = 0; row < all;) {
    SC_TRY(Check());
    const std::size_t first = size_;
    row = ListRows(piece, row);
    if (halvings != 0) Thin(piece, first, halvings);
    if (!source_.is_of_entities) {
      ClearRemoved(source_, piece, {numbers_ + first, size_ - first}, masks_ + first);
    }
    size_ = first + SC_TRY(filter.Narrow(piece, {numbers_ + first, size_ - first}, tiles_ + first,
                                         masks_ + first));
  }
  const std::size_t rows = fragment::CountBits(masks_ + begin, size_ - begin);
  if (rows != 0) strips_.emplace_back(piece, begin, size_);
  rows_ += rows;
  source_.stats.rows_scanned += all;
  source_.stats.rows_selected += rows;
  return rows;
}

void ChosenWords::PutInBands(std::size_t band_tiles) {
  const auto room = room_;
  const auto [numbers, tiles, masks] = std::tuple(numbers_, tiles_, masks_);
  MakeRoom(size_ + fragment::kWriteAhead);
  std::vector<Strip> left = std::exchange(strips_, {});
  strips_.reserve(
      std::min(size_, left.size() * ((source_.entities.slice.tiles() / band_tiles) + 1)));
  for (std::uint32_t size = 0, end_tile = band_tiles; size < size_; end_tile += band_tiles) {
    for (Strip& rest : left) {
      const std::uint32_t* own = tiles + rest.begin;
      std::uint32_t count = 0;
      for (const std::uint32_t step : {16, 1}) {
        while (rest.begin + count + step <= rest.end && own[count + step - 1] < end_tile)
          count += step;
      }
      if (count == 0) continue;
      std::copy_n(&numbers[rest.begin], count, &numbers_[size]);
      std::copy_n(&tiles[rest.begin], count, &tiles_[size]);
      std::copy_n(&masks[rest.begin], count, &masks_[size]);
      strips_.emplace_back(rest.piece, size, size + count);
      rest.begin += count;
      size += count;
    }
  }
}

std::vector<Block> ChosenWords::CutBlocks(std::size_t band_tiles, std::vector<Strip>& strips,
                                          std::vector<std::uint32_t>& ends) const {
  // Each block adds at most one strip, and all but a band's last are full.
  strips.reserve((2 * strips_.size()) + (rows_ / kHandedRows) + (size_ / kHandedWords) + 1);
  ends.reserve(strips.capacity());
  std::vector<Block> blocks;
  blocks.reserve(strips.capacity());
  const std::size_t rows_a_word = std::max(rows_ / size_, 1UZ);
  const Word* masks = masks_;
  std::size_t rows = 0;
  for (const auto [piece, begin, end] : strips_) {
    const auto size = static_cast<std::uint32_t>(kTileEntities * band_tiles);
    const Band band{.first = static_cast<std::uint32_t>(tiles_[begin] / band_tiles * size),
                    .size = size};
    for (std::size_t at = begin; at < end;) {
      if (blocks.empty() || blocks.back().band != band || rows >= kHandedRows ||
          blocks.back().words == kHandedWords) {
        blocks.push_back({.source = source_,
                          .strips = {strips.data() + strips.size(), 0},
                          .numbers = &numbers_[at],
                          .tiles = &tiles_[at],
                          .band = band,
                          .chosen = masks + at,
                          .chosen_ends = ends.data() + ends.size()});
        rows = 0;
      }
      Block& block = blocks.back();
      const std::size_t first = at;
      const std::size_t last = std::min<std::size_t>(end, at + kHandedWords - block.words);
      while (at < last && rows < kHandedRows) {
        const std::size_t words =
            std::min({last - at, ((kHandedRows - rows) / rows_a_word) + 4, 2 * kHandedRows / 64});
        rows += fragment::CountBits(masks + at, words);
        at += words;
      }
      strips.emplace_back(piece, block.words, block.words + at - first);
      block.strips = {block.strips.data(), block.strips.size() + 1};
      block.words += at - first;
      ends.push_back(rows);
    }
  }
  for (std::size_t i = 1; i < blocks.size(); ++i) blocks[i - 1].next = &blocks[i];
  return blocks;
}

Result<bool> ChosenWords::HandOn(bool in_bands, Take take) {
  if (rows_ == 0) return true;
  const std::size_t all_tiles = std::max<std::size_t>(source_.entities.slice.tiles(), 1);
  const std::size_t band_tiles =
      in_bands ? std::min(std::bit_floor((kBandRows * all_tiles / rows_) | 1), all_tiles)
               : all_tiles;
  if (band_tiles < all_tiles) PutInBands(band_tiles);
  std::vector<Strip> strips;
  std::vector<std::uint32_t> ends;
  const std::vector<Block> blocks = CutBlocks(band_tiles, strips, ends);
  strips_.clear();
  size_ = rows_ = 0;
  for (const Block& block : blocks) {
    SC_TRY(Check());
    source_.BeginBlock(block);
    const ScratchFrame frame;
    Selection selection(block, block.chosen);
    if (!SC_TRY(take(selection))) return false;
  }
  return true;
}

}  // namespace shellcube::query::scan
