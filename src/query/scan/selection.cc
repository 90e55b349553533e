#include "query/scan/selection.h"

#include <algorithm>

#include "query/scan/read_ahead.h"

namespace shellcube::query::scan {
namespace {

using fragment::CountBits;
using fragment::WordsFor;

// With fewer chosen in each word than these, reading one at a time beats decoding whole words.
constexpr std::size_t kFewCodes = 1;
constexpr std::size_t kFewValues = 6;

}  // namespace

std::span<const std::uint16_t> ListBits(const Word* bits, std::size_t length) {
  auto* positions = Take<std::uint16_t>(CountBits(bits, WordsFor(length)));
  return {positions, fragment::Positions(bits, WordsFor(length), positions)};
}

Selection::Selection(const Block& block, const Word* mask)
    : block_(block),
      rows_{.first_word = block.first_word,
            .words = block.words,
            .bits = mask,
            .count = CountBits(mask, block.words)} {}

const Word* Selection::Among(const Word* bits) const {
  Word* among = Take<Word>(WordsFor(size()));
  fragment::Extract(bits, mask(), block_.words, 0, among);
  return among;
}

Choice Selection::Within(const Word* marks, std::size_t first_element) const {
  Word* bits = Take<Word>(block_.words);
  const std::size_t words =
      WordsFor(fragment::Extract(mask(), marks, block_.words, first_element % 64, bits));
  block_.source.stats.bytes_read += 8 * block_.words;
  return {.first_word = first_element / 64,
          .words = words,
          .bits = bits,
          .count = CountBits(bits, words)};
}

Choice Selection::Within(const fragment::RankedBits& marks) const {
  return Within(marks.words + block_.first_word, marks.BeforeWord(block_.first_word));
}

const Selection::Segments& Selection::segments() {
  if (segments_) return *segments_;
  Segments& found = segments_.emplace();
  const Slice::Part* part = block_.source.part;
  if (part == nullptr) {
    static_cast<Choice&>(found) = rows_;
    found.heads = Among(mask());
    auto* entities = Take<std::uint32_t>(size());
    std::ranges::transform(ListBits(mask(), 64 * block_.words), entities,
                           [&](std::size_t row) { return 64 * block_.first_word + row; });
    found.entities = entities;
    return found;
  }
  ReadSegmentsAhead(block_);
  Word* firsts = Take<Word>(block_.words);
  fragment::FirstChosen(mask(), part->segment_starts.words + block_.first_word, block_.words,
                        firsts);
  static_cast<Choice&>(found) =
      Within(firsts, part->segment_starts.OwnerOf(64 * block_.first_word));
  found.heads = Among(firsts);
  auto* entities = Take<std::uint32_t>(found.count);
  fragment::Keep(&part->segment_entities[64 * found.first_word], 64 * found.words, found.bits,
                 false, entities);
  found.entities = entities;
  return found;
}

void Selection::Decode(fragment::Planes planes, const Choice& choice, std::uint32_t* out) const {
  block_.source.stats.bytes_read += planes.bits * std::min(8 * choice.words, 64 * choice.count);
  if (choice.count < kFewCodes * choice.words) {
    PickCodes(planes.From(choice.first_word), ListBits(choice.bits, 64 * choice.words), out);
  } else {
    SelectCodes(planes.From(choice.first_word), choice.bits, choice.words, out);
  }
}

void Selection::ReadCodes(const fragment::LevelView& level, std::uint32_t* out,
                          Translator translate) {
  if (size() >= block_.words / 8) ReadAhead(block_, level);
  if (level.storage == pb::RunDimension::EVERY_ROW) {
    Decode(level.planes, rows_, out);
    translate({out, size()});
    return;
  }
  const bool by_segment = level.storage == pb::RunDimension::EVERY_SEGMENT;
  const Choice stored = by_segment ? Choice(segments()) : Within(level.stored);
  const ScratchFrame frame;
  auto* codes = Take<std::uint32_t>(stored.count);
  Decode(level.planes, stored, codes);
  if (by_segment) {
    translate({codes, stored.count});
    fragment::Expand(codes, segments().heads, size(), std::nullopt, out);
    return;
  }
  codes[stored.count] = level.common_code;
  translate({codes, std::min(stored.count + 1, size())});
  fragment::Expand(codes, Among(level.stored.words + block_.first_word), size(),
                   codes[stored.count], out);
}

void Selection::ReadEntities(std::uint32_t* out, Translator translate) {
  const Segments& found = segments();
  const ScratchFrame frame;
  auto* numbers = Take<std::uint32_t>(found.count);
  std::copy_n(found.entities, found.count, numbers);
  translate({numbers, found.count});
  fragment::Expand(numbers, found.heads, size(), std::nullopt, out);
}

Values Selection::ReadMeasure(const fragment::MeasureView& measure, bool with_values) const {
  ReadAhead(block_, measure, with_values && size() >= block_.words);
  Values read;
  Choice choice = rows_;
  if (measure.present.words != nullptr) {
    read.present = Among(measure.present.words + block_.first_word);
    choice = Within(measure.present);
  }
  auto* values = Take<std::int64_t>(with_values ? choice.count : 0);
  read.values = {values, choice.count};
  if (!with_values) return read;

  const fragment::Packing& packing = measure.values.packing;
  if (choice.count < kFewValues * choice.words || packing.width > 32) {
    const ScratchFrame frame;
    measure.values.Gather(64 * choice.first_word, ListBits(choice.bits, 64 * choice.words), values);
  } else {
    measure.values.Select(64 * choice.first_word, choice.bits, choice.words, values);
  }
  block_.source.stats.bytes_read += std::min(64 * choice.count, 8 * choice.words * packing.width);
  if (measure.divisor != 0) {
    DivideToDoubles(values, choice.count, measure.divisor);
  } else if (std::int64_t high = 0; !__builtin_add_overflow(packing.base, packing.Mask(), &high)) {
    read.bounds = {.low = packing.base, .high = high};
  }
  return read;
}

}  // namespace shellcube::query::scan
