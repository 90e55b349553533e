// The chosen rows of a block, and their codes and values. Everything lives in scratch memory.
#pragma once

#include <absl/functional/function_ref.h>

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

// Some elements of an array, from a whole word on: as bits or, if they are few, as a list.
struct Choice {
  std::size_t first_word = 0;
  std::size_t words = 0;
  std::size_t count = 0;
  const Word* bits = nullptr;
  const std::uint16_t* list = nullptr;

  [[nodiscard]] std::span<const std::uint16_t> List() const;
};

class Selection {
 public:
  // Replaces codes or entities with other numbers. It is given only those that chosen rows have,
  // and before they are repeated for each row.
  using Translator = absl::FunctionRef<void(std::span<std::uint32_t>)>;

  // The segments that have a chosen row. Where those rows are few, or are entities, each stands
  // for a segment of its own.
  struct Segments : Choice {
    const Word* heads = nullptr;  // For each chosen row, whether it is the first of its segment.
  };

  // `mask` must stay as it is while this is used.
  Selection(const Block& block, const Word* mask);

  [[nodiscard]] const Block& block() const { return block_; }
  [[nodiscard]] const Word* mask() const { return rows_.bits; }
  [[nodiscard]] std::size_t size() const { return rows_.count; }

  // They are kept, so the scratch frame of the first call must outlast the last. Reading codes
  // or entities may be that call.
  const Segments& segments();
  const std::uint32_t* segment_entities();  // One for each of those segments.

  // Of `bits`, which has one for each row of the block, those of the chosen rows.
  [[nodiscard]] const Word* Among(const Word* bits) const;

  // The inverse: the block's mask, with only the chosen rows whose bit is set.
  [[nodiscard]] const Word* MaskWhere(const Word* bits) const;

  // Each writes one number for each chosen row. Requires: `out` came from Take.
  void ReadCodes(const fragment::LevelView& level, std::uint32_t* out,
                 Translator translate = Unchanged);
  void ReadEntities(std::uint32_t* out, Translator translate = Unchanged);

  [[nodiscard]] Values ReadMeasure(const fragment::MeasureView& measure, Nulls nulls) const;

 private:
  static void Unchanged(std::span<std::uint32_t> /*numbers*/) {}

  // The chosen rows among those that `marks` has. Their elements begin at `first_element`.
  [[nodiscard]] Choice Within(const Word* marks, std::size_t first_element) const;
  [[nodiscard]] Choice Within(const fragment::RankedBits& marks) const;
  [[nodiscard]] Choice OwnersOf(const fragment::RankedBits& marks,
                                std::span<const std::uint16_t> rows) const;
  // Whether a chosen row has an element in about every cache line of such an array.
  [[nodiscard]] bool IsDense(std::size_t bits_each) const {
    return 8 * size() >= bits_each * block_.words;
  }
  [[nodiscard]] bool IsWhole() const { return size() == 64 * block_.words; }
  [[nodiscard]] std::span<const std::uint16_t> Lacking(const Word* bits) const;
  void Decode(fragment::Planes planes, const Choice& choice, std::uint32_t* out) const;

  const Block& block_;
  Choice rows_;
  std::optional<Segments> segments_;
  const std::uint32_t* segment_entities_ = nullptr;
};

}  // namespace shellcube::query::scan
