#include "query/scan/selection.h"

#include <algorithm>

#include "query/scan/read_ahead.h"

namespace shellcube::query::scan {
namespace {

using fragment::CountBits;
using fragment::WordsFor;

// With fewer chosen in each word than these, taking them one at a time beats whole words.
constexpr std::size_t kFewRows = 1;
constexpr std::size_t kFewSegments = 2;
constexpr std::size_t kRankWords = 16;  // Counting as many costs the same as ranking one row.
constexpr std::size_t FewValues(std::size_t width) { return 2 + width / 3; }

}  // namespace

std::span<const std::uint16_t> ListBits(const Word* bits, std::size_t length) {
  const std::size_t words = WordsFor(length);
  return Choice{.words = words, .count = CountBits(bits, words), .bits = bits}.List();
}

std::span<const std::uint16_t> Choice::List() const {
  if (list != nullptr) return {list, count};
  auto* positions = Take<std::uint16_t>(count);
  if (count != 0) fragment::Positions(bits, words, count, positions);
  return {positions, count};
}

Selection::Selection(const Block& block, const Word* mask)
    : block_(block),
      rows_{.first_word = block.first_word,
            .words = block.words,
            .count = CountBits(mask, block.words),
            .bits = mask} {
  if (size() < kFewRows * block.words) rows_.list = rows_.List().data();
}

const Word* Selection::Among(const Word* bits) const {
  if (IsWhole()) return bits;
  Word* among = Take<Word>(WordsFor(size()));
  if (rows_.list == nullptr) {
    fragment::Extract(bits, mask(), block_.words, 0, among);
    return among;
  }
  for (std::size_t first = 0; first < size(); first += 64) {
    Word word = 0;
    for (std::size_t i = std::min(size(), first + 64); i-- > first;) {
      word = 2 * word + (fragment::TestBit(bits, rows_.list[i]) ? 1 : 0);
    }
    among[first / 64] = word;
  }
  return among;
}

const Word* Selection::MaskWhere(const Word* bits) const {
  Word* narrowed = Take<Word>(block_.words);
  fragment::Deposit(bits, 0, mask(), block_.words, narrowed);
  return narrowed;
}

// The few chosen rows whose bit is clear, as positions among the chosen.
std::span<const std::uint16_t> Selection::Lacking(const Word* bits) const {
  if (rows_.list != nullptr) {
    auto* among = Take<std::uint16_t>(size());
    std::size_t count = 0;
    for (std::size_t i = 0; i < size(); ++i) {
      among[count] = i;
      count += fragment::TestBit(bits, rows_.list[i]) ? 0 : 1;
    }
    return {among, count};
  }
  Word* lacking = Take<Word>(block_.words);
  fragment::Intersect(mask(), bits, true, block_.words, lacking);
  const auto rows = ListBits(lacking, 64 * block_.words);
  if (IsWhole() || rows.empty()) return rows;
  auto* among = Take<std::uint16_t>(rows.size());
  fragment::Ranks(mask(), block_.words, rows.data(), rows.size(), -1, among);
  return {among, rows.size()};
}

Choice Selection::OwnersOf(const fragment::RankedBits& marks,
                           std::span<const std::uint16_t> rows) const {
  const Window window = Window::Of(marks, block_);
  auto* owners = Take<std::uint16_t>(rows.size());
  if (rows.size() < block_.words / kRankWords) {
    std::ranges::transform(rows, owners, [&](std::size_t row) {
      return marks.OwnerOf((64 * block_.first_word) + row) - (64 * window.first_word);
    });
  } else {
    fragment::Ranks(marks.words + block_.first_word, block_.words, rows.data(), rows.size(),
                    window.skip - 1, owners);
  }
  block_.source.stats.bytes_read += 8 * block_.words;
  return {
      .first_word = window.first_word, .words = window.words, .count = rows.size(), .list = owners};
}

Choice Selection::Within(const Word* marks, std::size_t first_element) const {
  Word* bits = Take<Word>(block_.words);
  const std::size_t words =
      WordsFor(fragment::Extract(mask(), marks, block_.words, first_element % 64, bits));
  block_.source.stats.bytes_read += 8 * block_.words;
  return {.first_word = first_element / 64,
          .words = words,
          .count = CountBits(bits, words),
          .bits = bits};
}

Choice Selection::Within(const fragment::RankedBits& marks) const {
  const Word* bits = marks.words + block_.first_word;
  if (rows_.list == nullptr) return Within(bits, marks.BeforeWord(block_.first_word));
  auto* marked = Take<std::uint16_t>(size());
  std::size_t count = 0;
  for (const std::uint16_t row : rows_.List()) {
    marked[count] = row;
    count += fragment::TestBit(bits, row) ? 1 : 0;
  }
  return OwnersOf(marks, {marked, count});
}

const Selection::Segments& Selection::segments() {
  if (segments_) return *segments_;
  Segments& found = segments_.emplace();
  Choice& choice = found;
  const Slice::Part* part = block_.source.part;
  if (part != nullptr) ReadSegmentsAhead(block_, false);
  if (part == nullptr || rows_.list != nullptr) {
    choice = part == nullptr ? rows_ : OwnersOf(part->segment_starts, rows_.List());
    Word* heads = Take<Word>(WordsFor(size()));
    std::fill_n(heads, WordsFor(size()), ~Word{0});
    found.heads = heads;
    return found;
  }
  Word* firsts = Take<Word>(block_.words);
  fragment::FirstChosen(mask(), part->segment_starts.words + block_.first_word, block_.words,
                        firsts);
  choice = Within(firsts, part->segment_starts.OwnerOf(64 * block_.first_word));
  found.heads = Among(firsts);
  return found;
}

const std::uint32_t* Selection::segment_entities() {
  if (segment_entities_ != nullptr) return segment_entities_;
  const Segments& found = segments();
  const Slice::Part* part = block_.source.part;
  if (part != nullptr && IsDense(16)) ReadSegmentsAhead(block_, true);
  const std::size_t first = 64 * found.first_word;
  auto* entities = Take<std::uint32_t>(found.count);
  if (part == nullptr) {
    std::ranges::transform(found.List(), entities, [=](std::size_t at) { return first + at; });
  } else if (found.list != nullptr || found.count < kFewSegments * found.words) {
    std::ranges::transform(found.List(), entities,
                           [=](std::size_t at) { return part->EntityOf(first + at); });
  } else {
    fragment::KeepNarrow(&part->low_halves[first], found.bits, found.words, entities);
    if (!part->high_halves.empty()) {
      const ScratchFrame frame;
      auto* high = Take<std::uint32_t>(found.count);
      fragment::KeepNarrow(&part->high_halves[first], found.bits, found.words, high);
      JoinIndexes({.low = entities, .high = high, .stride = 1 << 16}, found.count, entities);
    }
  }
  return segment_entities_ = entities;
}

void Selection::Decode(fragment::Planes planes, const Choice& choice, std::uint32_t* out) const {
  block_.source.stats.bytes_read += planes.bits * std::min(8 * choice.words, 64 * choice.count);
  planes = planes.From(choice.first_word);
  if (choice.count < choice.words) {
    PickCodes(planes, choice.List(), out);
  } else if (choice.bits != nullptr) {
    SelectCodes(planes, choice.bits, choice.words, out);
  } else {
    auto* all = Take<std::uint32_t>(64 * choice.words);
    DecodePlanes(planes, choice.words, all);
    std::ranges::transform(choice.List(), out, [all](std::size_t at) { return all[at]; });
  }
}

void Selection::ReadCodes(const fragment::LevelView& level, std::uint32_t* out,
                          Translator translate) {
  if (IsDense(1)) ReadAhead(block_, level);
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
  const std::uint32_t* entities = segment_entities();
  const ScratchFrame frame;
  auto* numbers = Take<std::uint32_t>(found.count);
  std::copy_n(entities, found.count, numbers);
  translate({numbers, found.count});
  fragment::Expand(numbers, found.heads, size(), std::nullopt, out);
}

Values Selection::ReadMeasure(const fragment::MeasureView& measure, Nulls nulls) const {
  const bool is_dense = IsDense(measure.values.packing.width);
  ReadAhead(block_, measure, nulls != Nulls::kOnlyFound && is_dense);
  Values read;
  Choice choice = rows_;
  if (measure.present.words != nullptr) {
    const Word* present = measure.present.words + block_.first_word;
    if (!measure.skips_nulls && nulls != Nulls::kDropped) {
      read.blanks = Lacking(present);
    } else {
      read.present = Among(present);
      read.dropped = size() - CountBits(read.present, WordsFor(size()));
    }
    if (nulls == Nulls::kOnlyFound) return read;
    if (measure.skips_nulls) {
      choice = Within(measure.present);
    } else if (nulls == Nulls::kDropped) {
      Word* both = Take<Word>(block_.words);
      fragment::Intersect(mask(), present, false, block_.words, both);
      choice = Selection(block_, both).rows_;
    }
  }
  if (nulls == Nulls::kOnlyFound) return read;

  auto* values = Take<std::int64_t>(choice.count);
  read.values = {values, choice.count};
  const fragment::Packing& packing = measure.values.packing;
  const std::size_t first = (64 * choice.first_word) - block_.source.ValuesBefore(measure);
  if (choice.count == 64 * choice.words && choice.list == nullptr) {
    measure.values.Unpack(first, choice.count, values);
  } else if (choice.list != nullptr || choice.count < FewValues(packing.width) * choice.words ||
             !measure.values.Select(first, choice.bits, choice.words, values)) {
    const ScratchFrame frame;
    const auto list = choice.List();
    // A loop that does nothing else keeps more misses in flight.
    for (std::size_t i = 0; !is_dense && i < list.size(); ++i) {
      __builtin_prefetch(measure.values.data + ((first + list[i]) * packing.width / 8));
    }
    measure.values.Gather(first, list, values);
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
