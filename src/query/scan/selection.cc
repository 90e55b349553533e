#include "query/scan/selection.h"

namespace shellcube::query::scan {

using fragment::WordsFor;

PositionList ListBits(const Word* bits, std::size_t length) {
  auto* positions = Take<std::uint16_t>(fragment::CountBits(bits, WordsFor(length)));
  return {positions, fragment::Positions(bits, WordsFor(length), positions)};
}

PositionList Selection::rows() {
  if (rows_.data() == nullptr) rows_ = ListBits(mask_, 64 * block_.words);
  return rows_;
}

PositionList Selection::segments() {
  if (segments_.data() != nullptr) return segments_;
  const fragment::RankedBits& starts = block_.source.part->segment_starts;
  auto* segments = Take<std::uint16_t>(size_);
  fragment::Ranks(starts.words + block_.first_word, block_.words, rows().data(), size_,
                  Window::Of(starts, block_).skip - 1, segments);
  block_.source.stats.bytes_read += 8 * block_.words;
  return segments_ = {segments, size_};
}

const Word* Selection::Among(const Word* bits) const {
  Word* among = Take<Word>(WordsFor(size_));
  fragment::Extract(bits, mask_, block_.words, 0, among);
  return among;
}

PositionList Selection::Within(const fragment::RankedBits& bits, const Window& window) const {
  Word* chosen = Take<Word>(window.words);
  chosen[0] = 0;
  const std::size_t whole = window.skip / 64;
  const std::size_t length = fragment::Extract(mask_, bits.words + block_.first_word, block_.words,
                                               window.skip % 64, chosen + whole);
  block_.source.stats.bytes_read += 8 * block_.words;
  return ListBits(chosen, 64 * whole + length);
}

void Selection::ReadEntities(std::uint32_t* out) {
  const Slice::Part* part = block_.source.part;
  if (part == nullptr) {
    const PositionList positions = rows();
    for (std::size_t i = 0; i < size_; ++i) out[i] = 64 * block_.first_word + positions[i];
    return;
  }
  const std::uint32_t* entities =
      part->segment_entities.data() + 64 * Window::Of(part->segment_starts, block_).first_word;
  const PositionList positions = segments();
#pragma GCC unroll 4
  for (std::size_t i = 0, count = size_; i < count; ++i) out[i] = entities[positions[i]];
}

Values Selection::ReadMeasure(const fragment::MeasureView& measure, bool with_values) {
  Values read;
  std::size_t count = size_;
  if (measure.present.words != nullptr) {
    read.present = Among(measure.present.words + block_.first_word);
    count = fragment::CountBits(read.present, WordsFor(size_));
  }
  auto* values = Take<std::int64_t>(with_values ? count : 0);
  read.values = {values, count};
  if (!with_values) return read;

  if (read.present == nullptr) {
    measure.values.Gather(64 * block_.first_word, rows(), values);
  } else {
    const ScratchFrame frame;
    const Window window = Window::Of(measure.present, block_);
    measure.values.Gather(64 * window.first_word, Within(measure.present, window), values);
  }
  block_.source.stats.bytes_read +=
      std::min(64 * count, 8 * block_.words * measure.values.packing.width);
  if (measure.divisor != 0) DivideToDoubles(values, count, measure.divisor);
  return read;
}

}  // namespace shellcube::query::scan
