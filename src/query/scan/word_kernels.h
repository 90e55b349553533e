// Kernels that go through a list of words of 64 rows in one unpacked array. Each word has a mask.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "fragment/bits.h"

namespace shellcube::query::scan {

using fragment::Word;

// How to move a word's chosen bytes together, 16 rows at a time. Processors that can't compress
// bytes work it out once for all the columns.
struct WordShuffle {
  std::array<std::uint8_t, 64> order;
  std::array<std::uint8_t, 4> ends;  // How many rows are chosen up to the end of each 16.
};

// Some words of one array. A word may be listed once for each tile that it has rows of.
struct ArrayWords {
  const void* data = nullptr;
  std::size_t width = 1;         // Of an element, in bytes.
  std::uint32_t first_word = 0;  // The one at `data`.
  const std::uint32_t* words = nullptr;
  const std::uint32_t* tiles = nullptr;
  std::size_t size = 0;
};

// The elements from `low` to `low + span`, which may wrap.
struct ElementRange {
  std::uint64_t low = 0;
  std::uint64_t span = 0;
};

// A set of codes, in pages of 1,024 bits.
struct CodeBits {
  static constexpr std::size_t kPageWords = 16;

  const Word* bits = nullptr;            // Whole pages, for every code that a row has.
  std::span<const std::uint32_t> pages;  // Those that have a bit.
  // Null, or 256 bits for its codes' low bytes and 256 for their MixedByte, which rule most rows
  // out.
  const Word* screens = nullptr;

  static constexpr std::uint16_t kMixer = 0x9e37;
  static constexpr std::uint8_t MixedByte(std::uint32_t code) { return (code * kMixer) >> 8; }
};

// Each of these clears the bits of the rows that are outside the set, or with `invert` inside it.
void MatchRanges(const ArrayWords& array, std::span<const ElementRange> ranges, bool invert,
                 Word* masks);
void MatchCodes(const ArrayWords& array, const CodeBits& codes, bool invert, Word* masks);
// The array has entities' places, and `entities` a bit for each entity of whole tiles.
void MatchEntities(const ArrayWords& array, const Word* entities, Word* masks);

// Each writes the elements of the masks' rows, and up to 64 more. They return how many.
// Requires: the array is 8 bytes wide for the second, and narrower for the first.
std::size_t Choose(const ArrayWords& array, const Word* masks, std::uint32_t* out);
std::size_t Choose(const ArrayWords& array, const Word* masks, std::int64_t* out);
// The same from an array of places, giving each row's entity.
std::size_t ChooseEntities(const ArrayWords& places, const Word* masks, std::uint32_t* out);
// The same, giving its entity's element of `by_entity`. Requires: CanChooseByEntity(width).
std::size_t ChooseByEntity(const ArrayWords& places, const Word* masks, const void* by_entity,
                           std::size_t width, std::uint32_t* out);
// Whether this processor can keep a tile's elements in its registers.
bool CanChooseByEntity(std::size_t width);

// Whether these are quicker than Choose, for so many rows in each word.
bool PaysToShuffle(std::size_t rows_a_word);
void MakeShuffles(const Word* masks, std::size_t words, WordShuffle* out);
// Requires: the array is 1 or 2 bytes wide. With `as_entities`, it has places in the first 256
// tiles.
std::size_t ChooseShuffled(const ArrayWords& array, const WordShuffle* shuffles, bool as_entities,
                           std::uint32_t* out);

// With fewer chosen rows in each word than this, taking them one at a time is quicker.
std::size_t FewRowsAWord();

// Lists the rows of `size` words, and the first entity of each one's tile, and up to 64 more.
// `count` is how many they are.
void ListRows(const std::uint32_t* words, const std::uint32_t* tiles, const Word* masks,
              std::size_t size, std::size_t count, std::uint32_t* rows, std::uint32_t* entities);

// out[i] = data[rows[i] - first_row].
void Pick(const void* data, std::size_t width, std::span<const std::uint32_t> rows,
          std::uint32_t first_row, std::uint32_t* out);
void Pick(const void* data, std::span<const std::uint32_t> rows, std::uint32_t first_row,
          std::int64_t* out);

// out[i] = base + step * elements[i], and up to 64 more.
void Scale(const std::uint32_t* elements, std::size_t n, std::int64_t base, std::int64_t step,
           std::int64_t* out);
// Each becomes offset + step * itself, but stays 0 if `keeps_zeros`. So may up to 64 more.
void Rebase(std::uint32_t* elements, std::size_t n, std::uint32_t offset, std::uint32_t step,
            bool keeps_zeros);
// flags[i] becomes whether values[i] differs from `null`, and so for up to 64 more.
void FlagPresent(const std::int64_t* values, std::size_t n, std::int64_t null,
                 std::uint32_t* flags);

// Lists a fragment's words from `row` on, once for each tile that has rows in them, and up to 16
// more. It moves `row` on, and returns how many there are: at most `most`.
std::size_t ListWords(std::span<const std::uint32_t> tile_ends, std::size_t& row, std::size_t most,
                      std::uint32_t* words, std::uint32_t* tiles, Word* masks);

// Drops the words whose masks are 0, and returns how many remain.
std::size_t DropEmptyWords(std::uint32_t* words, std::uint32_t* tiles, Word* masks,
                           std::size_t size);

}  // namespace shellcube::query::scan
