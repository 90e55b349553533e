#include "query/scan/read_ahead.h"

#include <algorithm>

namespace shellcube::query::scan {
namespace {

using fragment::RankedBits;

struct Stretch {
  std::size_t begin = 0;
  std::size_t end = 0;
};

void Fetch(const void* array, Stretch elements, std::size_t bits_each) {
  const auto* bytes = static_cast<const char*>(array);
  const std::size_t end = elements.end * bits_each / 8;
  for (std::size_t at = elements.begin * bits_each / 8; at <= end; at += 64) {
    __builtin_prefetch(bytes + at, 0, 0);  // Read once, so it needn't stay in the cache.
  }
}

// Fetches the bitmap of the rows, and gives the elements that it marks.
Stretch Marked(const RankedBits& marks, Stretch rows) {
  if (marks.words == nullptr) return rows;
  Fetch(marks.words, rows, 1);
  constexpr std::size_t kStep = 64 * RankedBits::kStepWords;
  return {.begin = marks.ranks[rows.begin / kStep], .end = marks.ranks[(rows.end - 1) / kStep + 1]};
}

template <class Read>
void ForRowsAhead(const Block& block, Read read) {
  if (block.is_first) {
    read({.begin = 64 * block.first_word, .end = 64 * (block.first_word + block.words)});
  }
  if (block.next_begin < block.next_end) read({.begin = block.next_begin, .end = block.next_end});
}

}  // namespace

void ReadAhead(const Block& block, const fragment::LevelView& level) {
  ForRowsAhead(block, [&](Stretch rows) {
    const Stretch codes = Marked(level.stored, rows);
    for (std::size_t plane = 0; plane < level.planes.bits; ++plane) {
      Fetch(level.planes.first + plane * level.planes.stride, codes, 1);
    }
  });
}

void ReadAhead(const Block& block, const fragment::MeasureView& measure, bool with_values) {
  ForRowsAhead(block, [&](Stretch rows) {
    const Stretch values = Marked(measure.present, rows);
    if (with_values)
      Fetch(measure.values.data, measure.skips_nulls ? values : rows, measure.values.packing.width);
  });
}

void ReadSegmentsAhead(const Block& block, bool with_entities) {
  const Slice::Part& part = *block.source.part;
  ForRowsAhead(block, [&](Stretch rows) {
    const Stretch segments = Marked(part.segment_starts, rows);
    if (with_entities) Fetch(part.segment_entities.data(), segments, 32);
  });
}

void ReadTablesAhead(const fragment::LevelView& level, std::size_t rows) {
  constexpr std::size_t kFirstFew = 256;
  for (const fragment::PackedInts& table : {level.labels, level.zones}) {
    Fetch(table.data, {.end = std::min(table.count, kFirstFew)}, table.packing.width);
  }
  __builtin_prefetch(level.starts.words);
  __builtin_prefetch(level.starts.ranks);
  if (level.stored.ranks != nullptr) {
    Fetch(level.stored.ranks, {.end = rows / (64 * RankedBits::kStepWords)}, 32);
  }
}

}  // namespace shellcube::query::scan
