#include "query/scan/filter/code_set.h"

#include <algorithm>
#include <bit>

#include "query/scan/scratch.h"

namespace shellcube::query::scan {
namespace {

using fragment::TestBit;
using fragment::WordsFor;

constexpr std::size_t kPageWords = CodeBits::kPageWords;
// Looking a label up in the codebook takes as long as testing so many.
constexpr std::size_t kTestsALookUp = 48;
// Comparing with more is slower than looking a code up.
constexpr std::size_t kMostRanges = 6;
// With more codes, the screens let a third of the rows through.
constexpr std::size_t kMostScreened = 200;
constexpr std::size_t kMostListed = 2048;
// A fragment of more members is too seldom spared to repay going through them.
constexpr std::size_t kMostJudgedMembers = 2048;

}  // namespace

CodeSet::CodeSet(const fragment::LevelView& level, const ValueFilter& labels)
    : codebook_(level.codebook != nullptr ? level.codebook->id() : fragment::kNoCodebook),
      size_(level.labels.size),
      bits_(((WordsFor(size_) / kPageWords) + 2) * kPageWords) {
  if (level.codebook == nullptr || !FindEach(*level.codebook, labels.set())) {
    TestAll(level.labels, labels);
  }
  bits_[0] = (bits_[0] & ~Word{1}) | (labels.has_null() ? 1 : 0);
  Summarize();
}

bool CodeSet::FindEach(const fragment::LevelCodebook& codebook, const pb::ValueSet& set) {
  std::uint64_t room = size_ / kTestsALookUp;
  for (int i = 0; i < set.bounds_size(); i += 2) {
    const std::uint64_t more = static_cast<std::uint64_t>(set.bounds(i + 1)) - set.bounds(i);
    if (more >= room) return false;
    room -= more + 1;
  }
  for (int i = 0; i < set.bounds_size(); i += 2) {
    for (std::int64_t step = 0; step <= set.bounds(i + 1) - set.bounds(i); ++step) {
      const std::optional<std::uint32_t> code = codebook.Find(set.bounds(i) + step);
      if (code && *code < size_) fragment::SetBit(bits_.data(), *code);
    }
  }
  return true;
}

void CodeSet::TestAll(const fragment::Labels& labels, const ValueFilter& set) {
  constexpr std::size_t kStep = 2048;
  for (std::size_t first = 0; size_ > 1 && first < size_; first += kStep) {
    const ScratchFrame frame;
    const std::size_t count = std::min(kStep, size_ - first);
    auto* values = Take<std::int64_t>(count);
    std::copy_n(labels.values.get() + first, count, values);
    set.Mark({values, count}, &bits_[first / 64]);
  }
}

void CodeSet::Summarize() {
  const std::span used = std::span(bits_).first(WordsFor(size_));
  const Word last_codes = ~Word{0} >> (-size_ % 64);
  used.back() &= last_codes;
  share_ = static_cast<double>(fragment::CountBits(used.data(), used.size())) / size_;
  is_inverted_ = share_ > 0.5;
  if (is_inverted_) {
    for (Word& word : used) word = ~word;
    used.back() &= last_codes;
  }
  Word before = 0;
  std::size_t edges_seen = 0;
  for (std::size_t w = 0; w <= used.size(); before = bits_[w++] >> 63) {
    const std::uint32_t page = w / kPageWords;
    if (bits_[w] != 0 && (pages_.empty() || pages_.back() != page)) pages_.push_back(page);
    for (Word edges = bits_[w] ^ (bits_[w] << 1 | before);
         edges != 0 && edges_seen <= 2 * kMostRanges; edges &= edges - 1) {
      const std::size_t code = (64 * w) + std::countr_zero(edges);
      if (edges_seen++ % 2 == 0) {
        ranges_.push_back({.low = code});
      } else {
        ranges_.back().span = code - 1 - ranges_.back().low;
      }
    }
  }
  if (const std::size_t count = fragment::CountBits(used.data(), used.size());
      count <= kMostListed) {
    few_.reserve(count);
    for (std::size_t w = 0; w < used.size(); ++w) {
      for (Word word = used[w]; word != 0; word &= word - 1) {
        few_.push_back((64 * w) + std::countr_zero(word));
      }
    }
  }
  if (edges_seen <= 2 * kMostRanges) return;
  ranges_.clear();
  if (size_ <= 256 || few_.empty() || few_.size() > kMostScreened) return;
  Word* screens = screens_.emplace().data();
  for (const std::uint32_t code : few_) {
    fragment::SetBit(screens, code % 256);
    fragment::SetBit(screens + 4, CodeBits::MixedByte(code));
  }
}

double CodeSet::WordNs(std::size_t width) const {
  constexpr double kLineNs = 4;
  constexpr double kLookingUpNs = 16;
  return (kLineNs * static_cast<double>(width)) + (width > 1 && ranges_.empty() ? kLookingUpNs : 0);
}

Verdict CodeSet::On(std::span<const std::uint32_t> codes) const {
  if (pages_.empty() || codes.empty()) return is_inverted_ ? Verdict::kAll : Verdict::kNone;
  const auto has = [bits = bits_.data()](std::uint32_t code) { return TestBit(bits, code); };
  const bool first = has(codes[0]);
  if (codes.size() > kMostJudgedMembers || has(codes.back()) != first ||
      std::ranges::contains(codes, !first, has)) {
    return Verdict::kSome;
  }
  return first != is_inverted_ ? Verdict::kAll : Verdict::kNone;
}

void CodeSet::Match(const ArrayWords& array, Word* masks) const {
  // The codebook may have outgrown a run's bytes, for which ranges would wrap.
  if (ranges_.empty() || (array.width == 1 && (ranges_.size() > 1 || size_ > 256))) {
    MatchCodes(
        array,
        {.bits = bits_.data(), .pages = pages_, .screens = screens_ ? screens_->data() : nullptr},
        is_inverted_, masks);
  } else {
    MatchRanges(array, ranges_, is_inverted_, masks);
  }
}

}  // namespace shellcube::query::scan
