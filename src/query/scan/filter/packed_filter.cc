#include "query/scan/filter/packed_filter.h"

#include <array>
#include <numeric>

#include "fragment/stored_column.h"

namespace shellcube::query::scan {
namespace {

using fragment::NumberSet;

constexpr std::size_t kWordsAStoredBlock = fragment::kBlockRows / 64;

std::size_t FragmentOf(const Block& block) {
  return block.source.pieces()[block.strips[0].piece].fragment;
}

}  // namespace

bool PackedFilter::Apply(const fragment::LevelView& level, MatchCodes match, const Block& block,
                         Word* masks) {
  if (level.IsUnpacked(FragmentOf(block))) return false;
  const fragment::StoredColumn& stored = *level.stored;
  const std::size_t words = fragment::WordsFor(1UZ << stored.bits());
  // Testing what each stored number stands for takes as long as testing that many rows.
  if (stored.bits() > NumberSet::kMostListedBits || (!numbers_ && words > 4 * block.words) ||
      stored.IsWorthKeepingForMatches(FragmentOf(block))) {
    return false;
  }
  if (!numbers_) {
    WorkVector<std::uint32_t> all(words + fragment::kWriteAhead);
    std::iota(all.begin(), all.end() - fragment::kWriteAhead, 0);
    WorkVector<Word> passing(all.size(), ~Word{0});
    match({.data = stored.elements(), .width = level.width, .words = all.data(), .size = words},
          passing.data());
    numbers_ = std::make_unique<NumberSet>(NumberSet::Of(std::move(passing), stored.bits()));
  }
  Narrow(level, block, masks);
  return true;
}

bool PackedFilter::Apply(const fragment::MeasureView& measure, std::span<const ElementRange> ranges,
                         bool invert, const Block& block, Word* masks) {
  if (measure.width == sizeof(std::int64_t) || measure.IsUnpacked(FragmentOf(block)) ||
      measure.stored->IsWorthKeepingForMatches(FragmentOf(block))) {
    return false;
  }
  if (!numbers_) {
    numbers_ = std::make_unique<NumberSet>(NumberSet{.is_inverted = invert});
    for (const auto [low, span] : ranges) numbers_->ranges.emplace_back(low, low + span);
  }
  Narrow(measure, block, masks);
  return true;
}

void PackedFilter::Narrow(const fragment::ColumnView& view, const Block& block,
                          Word* __restrict masks) const {
  const std::size_t fragment = FragmentOf(block);
  const std::span numbers(block.numbers, block.words);
  if (numbers.empty()) return;
  block.source.stats.bytes_read += 64 * view.width * numbers.size();
  view.stored->Announce(fragment);
  std::array<Word, kWordsAStoredBlock + 8> passing;  // NOLINT(*-member-init)
  for (std::size_t begin = 0, end = 0; begin < numbers.size(); begin = end) {
    const std::size_t stored = numbers[begin] / kWordsAStoredBlock;
    end = begin + 1;
    if (masks[begin] == 0) continue;
    view.stored->Match(fragment, stored, *numbers_, passing.data());
    for (end = begin; end < numbers.size() && numbers[end] / kWordsAStoredBlock == stored; ++end) {
      masks[end] &= passing[numbers[end] % kWordsAStoredBlock];
    }
  }
}

}  // namespace shellcube::query::scan
