#include "query/scan/selection.h"

#include <algorithm>
#include <ranges>

#include "query/expression/vector_kernels.h"

namespace shellcube::query::scan {
namespace {

using fragment::CountBits;
using fragment::WordsFor;

// While no more than one row in so many is NULL, listing those is quicker than dropping them.
constexpr std::size_t kRowsABlank = 8;

const std::uint32_t* CountStrips(const Block& block, const Word* mask) {
  auto* ends = Take<std::uint32_t>(block.strips.size());
  std::uint32_t rows = 0;
  for (std::uint32_t* end = ends; const Strip& strip : block.strips) {
    *end++ = rows += CountBits(mask + strip.begin, strip.end - strip.begin);
  }
  return ends;
}

bool IsNarrow(const SliceColumn& measure) {
  const auto is_wide = [](const SliceColumn::InPart& part) {
    return part.measure && part.measure->width == 8;
  };
  const std::optional<Bounds>& bounds = measure.stored_bounds;
  return bounds && Int128{bounds->high} - bounds->low < UINT32_MAX &&
         std::ranges::none_of(measure.parts, is_wide);
}

}  // namespace

std::span<const std::uint16_t> ListBits(const Word* bits, std::size_t length) {
  const std::size_t count = CountBits(bits, WordsFor(length));
  auto* positions = Take<std::uint16_t>(count);
  if (count != 0) fragment::Positions(bits, WordsFor(length), count, positions);
  return {positions, count};
}

Selection::Selection(const Block& block, const Word* mask)
    : block_(block),
      mask_(mask),
      strip_ends_(mask == block.chosen ? block.chosen_ends : CountStrips(block, mask)),
      size_(strip_ends_[block.strips.size() - 1]) {
  entities_ = Take<std::uint32_t>(size_);
  if (size_ == 0) return;
  if (size_ < FewRowsAWord() * block.words || block.source.is_of_entities) {
    rows_ = Take<std::uint32_t>(size_);
    ListRows(block.numbers, block.tiles, mask, block.words, size_, rows_, entities_);
  } else if (PaysToShuffle(size_ / block.words)) {
    shuffles_ = Take<WordShuffle>(block.words);
  }
}

const WordShuffle* Selection::Shuffles(std::size_t word) const {
  if (!std::exchange(has_shuffles_, true)) MakeShuffles(mask_, block_.words, shuffles_);
  return shuffles_ + word;
}

const Word* Selection::Among(const Word* bits) const {
  Word* among = Take<Word>(WordsFor(size()));
  fragment::Extract(bits, mask_, block_.words, 0, among);
  return among;
}

const Word* Selection::MaskWhere(const Word* bits) const {
  Word* narrowed = Take<Word>(block_.words);
  fragment::Deposit(bits, 0, mask_, block_.words, narrowed);
  return narrowed;
}

template <class Use>
void Selection::ForEachStrip(Use use) const {
  std::size_t first = 0;
  for (const std::uint32_t* end = strip_ends_; const Strip& strip : block_.strips) {
    if (*end != first) use(strip, block_.source.pieces()[strip.piece].part, first, *end - first);
    first = *end++;
  }
}

template <class Out>
void Selection::ReadElements(SliceColumn& column, const Strip& strip, std::size_t first,
                             Out* out) const {
  block_.source.Read(column, block_, strip, mask_, [&](const ArrayWords& array, std::size_t at) {
    if constexpr (sizeof(Out) == 4) {
      if (shuffles_ != nullptr && array.width <= 2) {
        out += ChooseShuffled(array, Shuffles(at), false, out);
        return;
      }
    }
    if (rows_ == nullptr) {
      out += Choose(array, mask_ + at, out);
      return;
    }
    const std::size_t end = at + array.size == strip.end
                                ? strip_ends_[&strip - block_.strips.data()]
                                : first + CountBits(mask_ + at, array.size);
    const std::span rows(rows_ + first, end - first);
    if constexpr (sizeof(Out) == 8) {
      Pick(array.data, rows, 64 * array.first_word, out);
    } else {
      Pick(array.data, array.width, rows, 64 * array.first_word, out);
    }
    first += rows.size();
    out += rows.size();
  });
}

const std::uint32_t* Selection::entities() {
  Source& source = block_.source;
  if (source.is_of_entities) return rows_;
  if (has_entities_) return entities_;
  const ScratchFrame frame;
  auto* places = Take<std::uint32_t>(size_);
  ForEachStrip([&](const Strip& strip, std::size_t, std::size_t first, std::size_t) {
    if (rows_ != nullptr) return ReadElements(source.places(), strip, first, places + first);
    std::uint32_t* out = entities_ + first;
    source.Read(source.places(), block_, strip, mask_, [&](const ArrayWords& array, auto at) {
      out += shuffles_ != nullptr && array.tiles[array.size - 1] <= UINT8_MAX
                 ? ChooseShuffled(array, Shuffles(at), true, out)
                 : ChooseEntities(array, mask_ + at, out);
    });
  });
  if (rows_ != nullptr) AddAndMask(places, size_, UINT32_MAX, entities_);
  has_entities_ = true;
  return entities_;
}

void Selection::ReadEntities(std::uint32_t* out) { std::copy_n(entities(), size_, out); }

void Selection::ReadByEntity(SliceColumn& level, const Strip& strip, std::size_t first,
                             std::size_t count, std::uint32_t* out) {
  Source& source = block_.source;
  const std::size_t part = source.pieces()[strip.piece].part;
  const void* codes = source.ByEntity(level, part);
  const std::size_t width = level.parts[part].level->width;
  if (rows_ != nullptr || !CanChooseByEntity(width)) {
    return Pick(codes, width, {entities() + first, count}, 0, out);
  }
  source.Read(source.places(), block_, strip, mask_, [&](const ArrayWords& array, auto at) {
    out += ChooseByEntity(array, mask_ + at, codes, width, out);
  });
}

void Selection::ReadCodes(SliceColumn& level, std::uint32_t* out) {
  ForEachStrip([&](const Strip& strip, std::size_t part, std::size_t first, std::size_t count) {
    const SliceColumn::InPart& own = level.parts[part];
    const std::span codes(out + first, count);
    if (!own.level) {
      std::ranges::fill(codes, 0);
    } else if (own.level->is_by_entity) {
      ReadByEntity(level, strip, first, count, codes.data());
    } else {
      ReadElements(level, strip, first, codes.data());
    }
    if (const std::uint32_t offset = own.code_offset; offset != 0) {
      for (std::uint32_t& code : codes) code += code != 0 ? offset : 0;
    }
  });
}

Numbers Selection::ReadNarrow(SliceColumn& measure) const {
  const std::uint64_t base = static_cast<std::uint64_t>(measure.stored_bounds->low) - 1;
  auto* elements = Take<std::uint32_t>(size_);
  ForEachStrip([&](const Strip& strip, std::size_t part, std::size_t first, std::size_t count) {
    const std::optional<fragment::MeasureView>& view = measure.parts[part].measure;
    if (!view || view->low > view->high) {
      std::fill_n(elements + first, count, 0);
      return;
    }
    ReadElements(measure, strip, first, elements + first);
    if (const std::uint32_t offset = view->base - base; offset != 0 || view->step != 1) {
      Rebase(elements + first, count, offset, view->step, view->has_nulls);
    }
  });
  return {.elements = elements, .base = static_cast<std::int64_t>(base)};
}

Numbers Selection::ReadWide(SliceColumn& measure, bool as_stored) const {
  auto* values = Take<std::int64_t>(size_);
  auto* elements = Take<std::uint32_t>(size_);
  ForEachStrip([&](const Strip& strip, std::size_t part, std::size_t first, std::size_t count) {
    const std::optional<fragment::MeasureView>& view = measure.parts[part].measure;
    std::int64_t* out = values + first;
    std::uint32_t* flags = elements + first;
    if (!view || view->low > view->high) {
      std::fill_n(flags, count, 0);
      std::fill_n(out, count, 0);
      return;
    }
    if (view->width == 8) {
      ReadElements(measure, strip, first, out);
      if (view->has_nulls) FlagPresent(out, count, view->null, flags);
    } else {
      ReadElements(measure, strip, first, flags);
      Scale(flags, count, view->base, view->step, out);
    }
    if (measure.has_nulls && !view->has_nulls) std::fill_n(flags, count, 1);
    if (view->divisor != 0 && !as_stored) DivideToDoubles(out, count, view->divisor);
  });
  return {.elements = measure.has_nulls ? elements : nullptr, .values = values};
}

Numbers Selection::ReadNumbers(SliceColumn& measure, bool needs_values, bool as_stored) const {
  if (!needs_values && !measure.has_nulls) return {};
  as_stored = (as_stored && measure.divisor != 0) || !needs_values;
  Numbers read = IsNarrow(measure) ? ReadNarrow(measure) : ReadWide(measure, as_stored);
  if (as_stored || measure.divisor == 0) {
    read.bounds = measure.stored_bounds;
    return read;
  }
  const auto divided = [&](std::int64_t stored) {
    return EncodeDouble(static_cast<double>(stored) / measure.divisor);
  };
  read.bounds = {divided(measure.stored_bounds->low), divided(measure.stored_bounds->high)};
  if (read.values == nullptr) {
    auto* values = Take<std::int64_t>(size_);
    Scale(read.elements, size_, std::exchange(read.base, 0), 1, values);
    DivideToDoubles(values, size_, measure.divisor);
    read.values = values;
  }
  return read;
}

Values Selection::ReadMeasure(SliceColumn& measure, Nulls nulls, bool as_stored) const {
  const bool reads_values = nulls != Nulls::kOnlyFound;
  const Numbers numbers = ReadNumbers(measure, reads_values, as_stored);
  auto* values = const_cast<std::int64_t*>(numbers.values);  // They are in scratch memory.
  if (reads_values && values == nullptr) {
    values = Take<std::int64_t>(size_);
    Scale(numbers.elements, size_, numbers.base, 1, values);
  }
  Values read{.values = {values, reads_values ? size_ : 0}, .bounds = numbers.bounds};
  if (!measure.has_nulls) return read;
  const std::size_t words = WordsFor(size_);
  Word* present = Take<Word>(words);
  MarkNumbers(numbers.elements, size_, 1, UINT32_MAX, present);
  if (words != 0) present[words - 1] &= ~Word{0} >> (-size_ % 64);
  const std::size_t absent = size_ - CountBits(present, words);
  if (absent == 0) return read;
  if (nulls != Nulls::kDropped && absent <= size_ / kRowsABlank) {
    for (Word& word : std::span(present, words)) word = ~word;
    present[words - 1] &= ~Word{0} >> (-size_ % 64);
    read.blanks = ListBits(present, size_);
    return read;
  }
  read.present = present;
  read.dropped = absent;
  if (reads_values) read.values = {values, KeepValues(values, present, words, values)};
  return read;
}

}  // namespace shellcube::query::scan
