// The chosen rows of a block, and their codes and values. Everything lives in scratch memory.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "query/scan/kernels.h"
#include "query/scan/scratch.h"
#include "query/scan/source.h"

namespace shellcube::query::scan {

// Lists the set bits among the first `length`.
std::span<const std::uint16_t> ListBits(const Word* bits, std::size_t length);

// What a reader of values does about the rows that are NULL.
enum class Nulls : std::uint8_t {
  kOnlyFound,      // No values are read.
  kKeptIfQuicker,  // A NULL row may have a value, which means nothing.
  kDropped,
};

// A reader either drops the NULL rows and gives `present`, or keeps them and gives `blanks`.
struct Values {
  std::span<std::int64_t> values;
  const Word* present = nullptr;          // A bit for each chosen row.
  std::size_t dropped = 0;                // How many of those are clear.
  std::span<const std::uint16_t> blanks;  // Which of the chosen rows are NULL.
  std::optional<Bounds> bounds;
};

// Reading throws as a Source does.
class Selection {
 public:
  // `mask` must stay as it is while this is used, and the present scratch frame must stay open.
  Selection(const Block& block, const Word* mask);

  [[nodiscard]] const Block& block() const { return block_; }
  [[nodiscard]] const Word* mask() const { return mask_; }
  [[nodiscard]] std::size_t size() const { return size_; }

  // Of `bits`, which has one for each row of the block, those of the chosen rows.
  [[nodiscard]] const Word* Among(const Word* bits) const;

  // The inverse: the block's mask, with only the chosen rows whose bit is set.
  [[nodiscard]] const Word* MaskWhere(const Word* bits) const;

  // The number of each chosen row's entity.
  const std::uint32_t* entities();

  // Each writes one number for each chosen row. Requires: `out` came from Take.
  void ReadCodes(SliceColumn& level, std::uint32_t* out);
  void ReadEntities(std::uint32_t* out);

  // With `as_stored`, doubles are left as their multiples of the column's divisor, unless that is
  // 0.
  [[nodiscard]] Values ReadMeasure(SliceColumn& measure, Nulls nulls, bool as_stored = false) const;
  // The same with no row dropped. Unless it `needs_values`, they may only tell which are NULL.
  [[nodiscard]] Numbers ReadNumbers(SliceColumn& measure, bool needs_values,
                                    bool as_stored = false) const;

 private:
  // Calls use(strip, part, first, count) for each strip that has chosen rows.
  template <class Use>
  void ForEachStrip(Use use) const;
  // From that word of the block on.
  [[nodiscard]] const WordShuffle* Shuffles(std::size_t word) const;
  // Writes a strip's elements. `first` is the number of its first chosen row.
  template <class Out>
  void ReadElements(SliceColumn& column, const Strip& strip, std::size_t first, Out* out) const;
  // Requires: its values are within 32 bits of each other, and no part has them in 8 bytes.
  [[nodiscard]] Numbers ReadNarrow(SliceColumn& measure) const;
  [[nodiscard]] Numbers ReadWide(SliceColumn& measure, bool as_stored) const;
  void ReadByEntity(SliceColumn& level, const Strip& strip, std::size_t first, std::size_t count,
                    std::uint32_t* out);

  const Block& block_;
  const Word* mask_;
  const std::uint32_t* strip_ends_;  // How many rows are chosen up to the end of each.
  std::size_t size_ = 0;
  std::uint32_t* rows_ = nullptr;      // In their pieces. Only if the chosen rows are few.
  std::uint32_t* entities_ = nullptr;  // With `rows_`, at first those that begin their tiles.
  bool has_entities_ = false;
  WordShuffle* shuffles_ = nullptr;  // Only where they pay. They are made when first needed.
  mutable bool has_shuffles_ = false;
};

}  // namespace shellcube::query::scan
