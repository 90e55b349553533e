// The chosen rows of a block, and their codes and values. Everything lives in scratch memory.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "query/scan/kernels.h"
#include "query/scan/scratch.h"
#include "query/scan/source.h"

namespace shellcube::query::scan {

using PositionList = std::span<const std::uint16_t>;

// Lists the set bits among the first `length`.
PositionList ListBits(const Word* bits, std::size_t length);

// The values of the chosen rows that aren't NULL.
struct Values {
  std::span<const std::int64_t> values;  // Has only a length, if the values weren't asked for.
  const Word* present = nullptr;         // A bit for each chosen row. Null if none is NULL.
};

class Selection {
 public:
  // `mask` must stay as it is while this is used.
  Selection(const Block& block, const Word* mask)
      : block_(block), mask_(mask), size_(fragment::CountBits(mask, block.words)) {}

  [[nodiscard]] const Block& block() const { return block_; }
  [[nodiscard]] const Word* mask() const { return mask_; }
  [[nodiscard]] std::size_t size() const { return size_; }

  // These two are kept, so the scratch frame of their first call must outlast their last.
  PositionList rows();
  // Each row's segment, within the window of the block's segments.
  PositionList segments();

  // Of `bits`, which has one for each row of the block, those of the chosen rows.
  [[nodiscard]] const Word* Among(const Word* bits) const;

  void ReadEntities(std::uint32_t* out);
  Values ReadMeasure(const fragment::MeasureView& measure, bool with_values);

  // out[i] = map(the code of chosen row i). It is called only with codes that chosen rows have.
  template <class Map>
  void MapCodes(const fragment::LevelView& level, std::uint32_t* out, Map map);

 private:
  // Where the chosen rows are among the elements that `bits` marks, within `window`.
  [[nodiscard]] PositionList Within(const fragment::RankedBits& bits, const Window& window) const;

  // Calls use(i, the code at positions[i]).
  template <class Use>
  void ForEachCode(fragment::Planes planes, std::size_t words, PositionList positions, Use use);

  const Block& block_;
  const Word* mask_;
  std::size_t size_;
  PositionList rows_;
  PositionList segments_;
};

template <class Use>
void Selection::ForEachCode(fragment::Planes planes, std::size_t words, PositionList positions,
                            Use use) {
  block_.source.stats.bytes_read += planes.bits * std::min(8 * words, 64 * positions.size());
  if (positions.size() < words) {
    auto* codes = Take<std::uint32_t>(positions.size());
    PickCodes(planes, positions, codes);
    for (std::size_t i = 0; i < positions.size(); ++i) use(i, codes[i]);
    return;
  }
  const auto decode = [&]<class Code>(Code* codes) {
    DecodePlanes(planes, words, codes);
    const std::uint16_t* at = positions.data();
    const std::size_t count = positions.size();
    Use local = use;  // A copy, which no store can alias.
#pragma GCC unroll 4
    for (std::size_t i = 0; i < count; ++i) local(i, codes[at[i]]);
  };
  if (planes.bits <= 8) {
    decode(Take<std::uint8_t>(64 * words));
  } else if (planes.bits <= 16) {
    decode(Take<std::uint16_t>(64 * words));
  } else {
    decode(Take<std::uint32_t>(64 * words));
  }
}

template <class Map>
void Selection::MapCodes(const fragment::LevelView& level, std::uint32_t* out, Map map) {
  const auto in_order = [=](std::size_t i, std::uint32_t code) { out[i] = map(code); };
  if (level.storage == pb::RunDimension::EVERY_ROW) {
    const PositionList positions = rows();
    const ScratchFrame frame;
    ForEachCode(level.planes.From(block_.first_word), block_.words, positions, in_order);
    return;
  }
  const Window window = Window::Of(level.stored, block_);
  const fragment::Planes planes = level.planes.From(window.first_word);
  if (level.storage == pb::RunDimension::EVERY_SEGMENT) {
    const PositionList positions = segments();
    const ScratchFrame frame;
    ForEachCode(planes, window.words, positions, in_order);
    return;
  }
  const ScratchFrame frame;
  const PositionList uncommon = ListBits(Among(level.stored.words + block_.first_word), size_);
  if (uncommon.size() < size_) std::fill_n(out, size_, map(level.common_code));
  ForEachCode(planes, window.words, Within(level.stored, window),
              [=](std::size_t i, std::uint32_t code) { out[uncommon[i]] = map(code); });
}

}  // namespace shellcube::query::scan
