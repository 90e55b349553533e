#include "fragment/row_index.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <ranges>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fragment/row_index.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::fragment::HWY_NAMESPACE {

template <class T>
HWY_INLINE void FindCodeAs(const void* array, std::size_t words, T code, Word* HWY_RESTRICT out) {
  const Lanes<T> d;
  for (std::size_t w = 0; w < words; ++w) {
    const T* codes = static_cast<const T*>(array) + (64 * w);
    Word rows = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::MaxLanes(d)) {
      rows |= WordFromMask(d, hn::Eq(hn::LoadU(d, codes + lane), hn::Set(d, code))) << lane;
    }
    out[w] = rows;
  }
}

void FindCode(const void* array, std::size_t width, std::size_t words, std::uint32_t code,
              Word* out) {
  if (width == 1) return FindCodeAs<std::uint8_t>(array, words, code, out);
  if (width == 2) return FindCodeAs<std::uint16_t>(array, words, code, out);
  FindCodeAs<std::uint32_t>(array, words, code, out);
}

}  // namespace shellcube::fragment::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::fragment {
namespace {

HWY_EXPORT(FindCode);

constexpr double kMakingNsAByte = 1;
// Making one takes at most so much for a moment, for which no statement is charged.
constexpr std::size_t kMakingBytesARow = 32;
constexpr std::size_t kCacheShare = 4;
// Adding a word of a bitmap takes about as long as marking one row.
constexpr std::size_t kRowsACommonCode = 64;

std::uint32_t CodeAt(const void* array, std::size_t width, std::size_t row) {
  if (width == 1) return static_cast<const std::uint8_t*>(array)[row];
  if (width == 2) return static_cast<const std::uint16_t*>(array)[row];
  return static_cast<const std::uint32_t*>(array)[row];
}

std::size_t RowsIn(std::span<const Fragment> fragments) {
  return fragments.back().first_row + fragments.back().rows;
}

// They ascend. It goes by a sample.
std::vector<std::uint32_t> CommonCodes(const LevelView& level,
                                       std::span<const Fragment> fragments) {
  constexpr std::size_t kSampledRows = 4096;
  const std::size_t stride = (RowsIn(fragments) / kSampledRows) + 1;
  WorkVector<std::uint32_t> counts(level.labels.size);
  for (const auto [number, fragment] : std::views::enumerate(fragments)) {
    BlockReader reader = level.Open(number);
    for (std::size_t row = 0; row < fragment.rows; row += stride) {
      ++counts[CodeAt(reader.Read(row / kBlockRows), level.width, row % kBlockRows)];
    }
  }
  const std::size_t all = std::reduce(counts.begin(), counts.end());
  return std::views::iota(0U, level.labels.size) |
         std::views::filter([&](auto code) { return kRowsACommonCode * counts[code] > all; }) |
         std::ranges::to<std::vector>();
}

}  // namespace

RowIndex::RowIndex(const LevelView& level, std::span<const Fragment> fragments)
    : starts_(level.labels.size + 1) {
  for (const Fragment& fragment : fragments) words_ += WordsFor(fragment.rows);
  for (const std::uint32_t code : CommonCodes(level, fragments)) common_.push_back({.code = code});
  bitmaps_.resize(words_ * common_.size());
  WorkVector<RareRow> rare;
  for (std::size_t first = 0; const auto [number, fragment] : std::views::enumerate(fragments)) {
    BlockReader reader = level.Open(number);
    for (std::size_t row = 0; row < fragment.rows; row += kBlockRows) {
      const std::size_t rows = std::min(kBlockRows, fragment.rows - row);
      AddBlock(reader.Read(row / kBlockRows), level.width, rows, first, rare);
      first += WordsFor(rows);
    }
  }
  std::uint32_t* next = starts_.data() + 1;
  for (const RareRow each : rare) ++next[each.code];
  std::exclusive_scan(next, next + level.labels.size, next, 0U);
  rows_.resize(rare.size());
  for (const RareRow each : rare) rows_[next[each.code]++] = each.row;
}

void RowIndex::AddBlock(const void* array, std::size_t width, std::size_t rows,
                        std::size_t first_word, WorkVector<RareRow>& rare) {
  const std::size_t words = WordsFor(rows);
  std::array<Word, kBlockRows / 64> left;  // NOLINT(*-member-init)
  left.fill(~Word{0});
  left[words - 1] >>= -rows % 64;
  for (Word* bits = bitmaps_.data(); Common& common : common_) {
    Word* own = std::exchange(bits, bits + words_) + first_word;
    HWY_DYNAMIC_DISPATCH(FindCode)(array, width, words, common.code, own);
    own[words - 1] &= left[words - 1];
    common.rows += CountBits(own, words);
    Intersect(left.data(), own, true, words, left.data());
  }
  std::array<std::uint16_t, kBlockRows + kWriteAhead> listed;  // NOLINT(*-member-init)
  const std::size_t count = CountBits(left.data(), words);
  Positions(left.data(), words, count, listed.data());
  rare.resize(rare.size() + count);
  for (auto [each, row] : std::views::zip(std::span(rare).last(count), listed)) {
    each.row = (64 * first_word) + row;
    each.code = CodeAt(array, width, row);
  }
}

std::span<const std::uint32_t> RowIndex::ListOf(std::uint32_t code) const {
  if (code + 1 >= starts_.size()) return {};  // Another run has added it to the codebook since.
  return {rows_.data() + starts_[code], rows_.data() + starts_[code + 1]};
}

RowIndex::Extent RowIndex::Measure(std::span<const std::uint32_t> codes) const {
  Extent extent;
  for (const Common& common : common_) {
    if (!std::ranges::binary_search(codes, common.code)) continue;
    extent.rows += common.rows;
    ++extent.bitmaps;
  }
  if (extent.bitmaps == codes.size()) return extent;
  for (const std::uint32_t code : codes) {
    const std::span rows = ListOf(code);
    __builtin_prefetch(rows.data());
    extent.listed_rows += rows.size();
  }
  extent.rows += extent.listed_rows;
  return extent;
}

void RowIndex::Mark(std::span<const std::uint32_t> codes, Word* bits) const {
  for (const auto [number, common] : std::views::enumerate(common_)) {
    if (std::ranges::binary_search(codes, common.code)) {
      Unite(&bitmaps_[number * words_], words_, bits);
    }
  }
  static constexpr std::array<std::uint8_t, 8> kBits = {1, 2, 4, 8, 16, 32, 64, 128};
  // A row seldom shares its byte with the last, and so seldom waits for it.
  auto* bytes = reinterpret_cast<std::uint8_t*>(bits);
  for (const std::uint32_t code : codes) {
#pragma GCC unroll 4
    for (const std::uint32_t row : ListOf(code)) bytes[row / 8] |= kBits[row % 8];
  }
}

RowIndexes::OfLevel& RowIndexes::Find(ColumnId id) {
  if (const std::scoped_lock lock(mutex_); levels_.contains(id)) return levels_.at(id);
  const Work::Outside shared;
  const std::scoped_lock lock(mutex_);
  return levels_[id];
}

std::shared_ptr<const RowIndex> RowIndexes::Get(ColumnId id, const LevelView& level,
                                                std::span<const Fragment> fragments,
                                                double saving_ns,
                                                absl::FunctionRef<bool()> may_read) {
  auto& [slot, unspent_ns] = Find(id);
  slot.Credit(cache::Worth(saving_ns));
  if (auto kept = slot.Get()) return kept;
  const Work::Outside shared;
  const std::size_t level_bytes = level.width * RowsIn(fragments);
  const double price_ns = kMakingNsAByte * static_cast<double>(level_bytes);
  // An index is usually about twice as large as its level.
  if ((unspent_ns += saving_ns) < price_ns ||
      kMakingBytesARow * RowsIn(fragments) > cache::Limit() / kCacheShare || !may_read() ||
      !slot.MakeRoom(2 * level_bytes) || unspent_ns.exchange(0) < price_ns) {
    return nullptr;
  }
  const auto made = std::make_shared<const RowIndex>(level, fragments);
  slot.Put(made, made->bytes());
  return made;
}

}  // namespace shellcube::fragment
#endif
