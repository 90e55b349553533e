#include "query/scan/level_filter.h"

#include <algorithm>
#include <bit>

#include "query/scan/read_ahead.h"
#include "query/scan/scratch.h"

namespace shellcube::query::scan {

using fragment::CodeRange;
using fragment::TestBit;
using fragment::WordsFor;

LevelFilter::LevelFilter(const fragment::LevelView& level, const ValueFilter& labels,
                         std::size_t fragments)
    : level_(level), verdicts_(fragments) {
  FindCodes(labels);
  FindRanges();
  for (std::size_t fragment = 0; fragment < fragments; ++fragment) {
    const CodeRange zone = level.ZoneOf(fragment);
    const auto range = std::ranges::lower_bound(ranges_, zone.low, {}, &CodeRange::high);
    if (range == ranges_.end() || range->low > zone.high) continue;
    const bool covers = range->low <= zone.low && zone.high <= range->high;
    verdicts_[fragment] = covers ? Verdict::kAll : Verdict::kSome;
  }
  // Each bound costs one step a plane. Decoding costs as much as 20 bounds, or 60 for long codes.
  std::size_t bounds = 0;
  for (const CodeRange range : ranges_) bounds += range.low == range.high ? 1 : 2;
  compares_ranges_ = bounds <= (level.planes.bits <= 8 ? 20 : 60);
}

void LevelFilter::FindCodes(const ValueFilter& labels) {
  const fragment::PackedInts& packed = level_.labels;
  std::vector<Word> members(WordsFor(packed.count) + 2);
  constexpr std::size_t kStep = 2048;
  for (std::size_t first = 0; first < packed.count; first += kStep) {
    const ScratchFrame frame;
    const std::size_t count = std::min(kStep, packed.count - first);
    auto* values = Take<std::int64_t>(count);
    packed.Unpack(first, count, values);
    Word* matches = &members[first / 64];
    labels.Mark({values, count}, matches);
    if (const Value null = packed.packing.null_value) {
      std::array<Word, kStep / 64> nulls{};
      MarkWithin(values, count, {.low = *null, .high = *null}, nulls.data());
      for (std::size_t w = 0; w < WordsFor(count); ++w) {
        matches[w] = labels.has_null() ? matches[w] | nulls[w] : matches[w] & ~nulls[w];
      }
    }
  }
  const std::size_t codes = std::size_t{1} << level_.planes.bits;
  codes_.resize(std::max<std::size_t>(WordsFor(codes) + 1, fragment::kLeastSetWords));
  fragment::Spread(members.data(), 0, false, level_.starts.words, WordsFor(codes), codes_.data());
  if (codes < 64) codes_[0] &= (Word{1} << codes) - 1;
}

void LevelFilter::FindRanges() {
  Word before = 0;
  for (std::size_t w = 0; w < codes_.size(); ++w) {
    for (Word edges = codes_[w] ^ (codes_[w] << 1 | before); edges != 0; edges &= edges - 1) {
      const std::uint32_t code = 64 * w + std::countr_zero(edges);
      if (TestBit(codes_.data(), code)) {
        ranges_.push_back({.low = code});
      } else {
        ranges_.back().high = code - 1;
      }
    }
    before = codes_[w] >> 63;
  }
}

void LevelFilter::Match(const Block& block, std::size_t first_word, std::size_t words,
                        Word* mask) const {
  const fragment::Planes planes = level_.planes.From(first_word);
  std::fill_n(mask + words, fragment::kMatchWords, 0);
  if (compares_ranges_) {
    MatchRanges(planes, words, ranges_, mask);
  } else {
    MatchSet(planes, words, codes_.data(), mask);
  }
  block.source.stats.bytes_read += 8 * words * planes.bits;
}

void LevelFilter::Apply(const Block& block, Word* mask) const {
  const auto [least, most] = std::ranges::minmax(
      std::span(verdicts_).first(block.end_fragment).subspan(block.first_fragment));
  if (least == Verdict::kAll) return;
  if (most == Verdict::kNone) {
    std::fill_n(mask, block.words, 0);
    return;
  }
  ReadAhead(block, level_);
  if (level_.storage == pb::RunDimension::EVERY_ROW) {
    Match(block, block.first_word, block.words, mask);
    return;
  }

  const ScratchFrame frame;
  const Window window = Window::Of(level_.stored, block);
  Word* matches = Take<Word>(window.words);
  std::fill_n(matches, window.words, ~Word{0});
  Match(block, window.first_word, window.words, matches);
  const Word* stored = level_.stored.words + block.first_word;
  block.source.stats.bytes_read += 8 * block.words;
  Word* passes = Take<Word>(block.words);
  Word others = 0;
  if (level_.storage == pb::RunDimension::EVERY_SEGMENT) {
    SpreadSegments(matches, window, stored, block.words, passes);
  } else {
    fragment::Deposit(matches, window.skip, stored, block.words, passes);
    if (TestBit(codes_.data(), level_.common_code)) others = ~Word{0};
  }
  for (std::size_t w = 0; w < block.words; ++w) mask[w] &= passes[w] | (others & ~stored[w]);
}

}  // namespace shellcube::query::scan
