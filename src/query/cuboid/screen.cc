#include "query/cuboid/screen.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "query/merge/grouping.h"

namespace shellcube::query {
namespace {

constexpr double kCodeBits = 63.9;  // A little under 64, for the rounding of logarithms.
constexpr double kMostSpare = 1 << 30;
// Buckets need only some of a group's keys, and more than these would each have too few digits.
constexpr std::size_t kMostKeys = 24;

// Spare digits keep apart the values that no candidate has, and so keep bounds tight. Each key gets
// the same multiple of its values: the most that the code has room for.
WorkVector<std::uint32_t> SpareDigits(std::span<const ScreenKey> keys,
                                      std::span<const Grouping> listed) {
  WorkVector<std::uint32_t> spare(keys.size());
  for (double factor = kMostSpare;; factor *= 0.7) {
    double bits = 0;
    for (auto [digits, key, values] : std::views::zip(spare, keys, listed)) {
      // An odd number spreads multiples of ten, or of a power of two, more evenly.
      digits = static_cast<std::uint32_t>(std::min(factor * key.values, kMostSpare)) | 1U;
      bits += std::log2(static_cast<double>(values.groups() + digits));
    }
    if (bits <= kCodeBits) return spare;
  }
}

}  // namespace

pb::Screen MakeScreen(std::span<const ScreenKey> keys, std::span<const Column> candidates,
                      std::uint32_t bucket_bits) {
  std::size_t count = candidates.empty() || keys.size() > kMostKeys ? 0 : candidates[0].size();
  keys = keys.first(std::min(keys.size(), kMostKeys));
  std::vector<Grouping> listed(keys.size());
  for (; count != 0; count /= 2) {
    double bits = 0;
    for (auto [values, column] : std::views::zip(listed, candidates)) {
      Column first;
      Append(first, column, 0, count);
      values = GroupRows(std::array<const Column*, 1>{&first}, count);
      bits += std::log2(static_cast<double>(values.groups() + 1));
    }
    if (bits <= kCodeBits) break;
    std::ranges::fill(listed, Grouping());
  }

  pb::Screen screen;
  screen.set_bucket_bits(bucket_bits);
  screen.mutable_candidates()->resize(static_cast<int>(count), 0);
  const WorkVector<std::uint32_t> spare = SpareDigits(keys, listed);
  for (std::size_t position = 0; position < keys.size(); ++position) {
    pb::Screen::Key& key = *screen.add_keys();
    *key.mutable_expr() = *keys[position].expr;
    key.set_spare(spare[position]);
    for (const std::uint32_t row : listed[position].firsts) {
      if (!candidates[position][row]) key.set_null_at(key.listed_size());
      key.add_listed(candidates[position].values[row]);
    }
    const std::uint64_t radix = listed[position].groups() + key.spare();
    for (auto [code, digit] : std::views::zip(*screen.mutable_candidates(), listed[position].ids)) {
      code = (code * radix) + digit;
    }
  }
  for (std::uint64_t& code : *screen.mutable_candidates()) code *= kHashFactor;
  return screen;
}

pb::Screen MakeLooseScreen(std::span<const ScreenKey> keys, std::span<const Column> candidates,
                           std::uint32_t dropped_bits) {
  constexpr double kDigitsForAValue = 16;  // Few values then share one, and few keys need a word.
  pb::Screen screen;
  screen.set_bucket_bits(1);
  screen.set_dropped_bits(dropped_bits);
  WorkVector<std::uint64_t> codes(candidates.empty() ? 0 : candidates[0].size());
  for (std::size_t position = 0; position < keys.size(); ++position) {
    pb::Screen::Key& key = *screen.add_keys();
    *key.mutable_expr() = *keys[position].expr;
    // An even radix would push bits of the earlier digits out of the code.
    const double digits = std::min(kDigitsForAValue * keys[position].values, kMostSpare);
    key.set_spare(static_cast<std::uint32_t>(digits) | 1U);
    for (std::size_t row = 0; row < codes.size(); ++row) {
      codes[row] = (codes[row] * key.spare()) + SpareDigit(candidates[position][row], key.spare());
    }
  }
  for (const std::uint64_t code : codes) {
    screen.add_candidates((code * kHashFactor) >> dropped_bits << dropped_bits);
  }
  return screen;
}

WorkVector<std::uint64_t> RadicesOf(const pb::Screen& screen) {
  WorkVector<std::uint64_t> radices;
  for (const pb::Screen::Key& key : screen.keys()) {
    radices.push_back(key.listed_size() + std::uint64_t{key.spare()});
  }
  return radices;
}

std::int64_t SizeOf(const pb::ValueSet& slots) {
  std::int64_t size = 0;
  for (int i = 0; i < slots.bounds_size(); i += 2)
    size += slots.bounds(i + 1) - slots.bounds(i) + 1;
  return size;
}

bool HasSoundScreen(const pb::Cuboid& cuboid) {
  const pb::Screen& screen = cuboid.screen();
  std::uint64_t codes = 1;
  for (const auto& [key, radix] : std::views::zip(screen.keys(), RadicesOf(screen))) {
    if (key.spare() == 0 || radix >= 1U << 31) return false;
    if (__builtin_mul_overflow(codes, radix, &codes) && screen.dropped_bits() == 0) return false;
  }
  if (screen.bucket_bits() == 0 || screen.bucket_bits() > kMostBucketBits ||
      screen.dropped_bits() > 64 - kStretchBits) {
    return false;
  }
  if (screen.has_repeats() && (screen.has_wanted() || cuboid.aggregates_size() != 1)) return false;
  const auto& wanted = screen.wanted().bounds();
  if (screen.has_wanted()) {
    return wanted.empty() || (wanted[0] >= 0 && *wanted.rbegin() < SlotsOf(screen));
  }

  if (cuboid.sets_size() != kRestSet + 1 || cuboid.has_row_limit() ||
      cuboid.sets(kRestSet).aggregates().empty() ||
      (screen.bucket_bits() > kMostTotalledBucketBits &&
       !cuboid.sets(kBucketsSet).aggregates().empty())) {
    return false;
  }
  const std::uint32_t* tally = cuboid.sets(kRestSet).aggregates().data();
  return std::ranges::all_of(cuboid.sets(), [&](const pb::GroupingSet& set) {
    return set.keys().empty() && std::ranges::all_of(set.aggregates(), [&](const auto& index) {
             const auto function = cuboid.aggregates(static_cast<int>(index)).function();
             return &index == tally ? function == pb::Aggregate::BUCKET_ROWS
                                    : function <= pb::Aggregate::MAX;
           });
  });
}

}  // namespace shellcube::query
