#include "query/cuboid/screen.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <utility>

#include "query/cuboid/building.h"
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

WorkVector<std::uint64_t> RadicesOf(const pb::Screen& screen) {
  WorkVector<std::uint64_t> radices;
  for (const pb::Screen::Key& key : screen.keys()) {
    radices.push_back(key.listed_size() + std::uint64_t{key.spare()});
  }
  return radices;
}

// The keys' positions, from the highest digit of a packed code to the lowest.
std::vector<int> PackedOrder(const pb::Screen& screen) {
  std::vector<int> order(screen.keys_size());
  std::ranges::iota(order, 0);
  std::ranges::stable_sort(order, std::greater(),
                           [&](int position) { return screen.keys(position).listed_size(); });
  return order;
}

void PackCodes(std::span<const std::uint64_t> codes, pb::Screen& screen) {
  screen.mutable_candidates()->resize(static_cast<int>(codes.size()), 0);
  std::adjacent_difference(codes.begin(), codes.end(), screen.mutable_candidates()->begin());
}

WorkVector<std::uint64_t> UnpackCodes(const pb::Screen& screen) {
  WorkVector<std::uint64_t> codes(screen.candidates_size());
  std::inclusive_scan(screen.candidates().begin(), screen.candidates().end(), codes.begin());
  return codes;
}

// Calls `use` with each key's position, and every candidate's digit for it.
template <class Use>
void ForEachDigit(const pb::Screen& screen, Use use) {
  WorkVector<std::uint64_t> codes = UnpackCodes(screen);
  WorkVector<std::uint32_t> digits(codes.size());
  for (const int position : PackedOrder(screen) | std::views::reverse) {
    const std::uint64_t radix = screen.keys(position).listed_size();
    for (auto [code, digit] : std::views::zip(codes, digits)) {
      digit = code % radix;
      code /= radix;
    }
    use(position, digits);
  }
}

// Whether a census's third set is as a floor needs.
bool CountsFloor(const pb::Cuboid& census) {
  const auto& own = census.sets(kRestSet).aggregates();
  return own.size() == kFloorAt + 1 && std::ranges::all_of(own | std::views::drop(1), [&](int at) {
           return census.aggregates(at).function() == pb::Aggregate::COUNT;
         });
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
  const WorkVector<std::uint32_t> spare = SpareDigits(keys, listed);
  for (std::size_t position = 0; position < keys.size(); ++position) {
    pb::Screen::Key& key = *screen.add_keys();
    *key.mutable_expr() = *keys[position].expr;
    key.set_spare(spare[position]);
    for (const std::uint32_t row : listed[position].firsts) {
      if (!candidates[position][row]) key.set_null_at(key.listed_size());
      key.add_listed(candidates[position].values[row]);
    }
  }
  WorkVector<std::uint64_t> codes(count);
  for (const int position : PackedOrder(screen)) {
    for (auto [code, digit] : std::views::zip(codes, listed[position].ids)) {
      code = (code * listed[position].groups()) + digit;
    }
  }
  // Sorted codes have short steps. But the first are the commonest, and nodes should meet them
  // first.
  constexpr std::size_t kFirstTier = 512;
  for (std::size_t first = 0, end = kFirstTier; first < count;
       first = std::exchange(end, 8 * end)) {
    std::ranges::sort(std::span(codes).first(std::min(end, count)).subspan(first));
  }
  PackCodes(codes, screen);
  return screen;
}

std::vector<Column> CandidateKeys(const pb::Screen& screen) {
  std::vector<Column> columns(screen.keys_size());
  ForEachDigit(screen, [&](int position, std::span<const std::uint32_t> digits) {
    const pb::Screen::Key& key = screen.keys(position);
    Column listed{.values = {key.listed().begin(), key.listed().end()}};
    listed.resize(key.listed_size());
    if (key.has_null_at()) listed.nulls[key.null_at()] = 1;
    columns[position] = Gather(listed, digits);
  });
  return columns;
}

pb::Screen MakeLooseScreen(std::span<const ScreenKey> keys, std::uint32_t dropped_bits) {
  constexpr double kDigitsForAValue = 16;  // Few values then share one, and few keys need a word.
  pb::Screen screen;
  screen.set_bucket_bits(1);
  screen.set_dropped_bits(dropped_bits);
  for (const auto& [expr, values] : keys) {
    pb::Screen::Key& key = *screen.add_keys();
    *key.mutable_expr() = *expr;
    // An even radix would push bits of the earlier digits out of the code.
    key.set_spare(static_cast<std::uint32_t>(std::min(kDigitsForAValue * values, kMostSpare)) | 1U);
  }
  return screen;
}

WorkVector<std::int64_t> LooseHashes(const pb::Screen& screen, std::span<const Column> groups) {
  WorkVector<std::int64_t> hashes(groups.empty() ? 0 : groups[0].size());
  for (std::size_t row = 0; row < hashes.size(); ++row) {
    std::uint64_t code = 0;
    for (const auto& [key, values] : std::views::zip(screen.keys(), groups)) {
      code = (code * key.spare()) + SpareDigit(values[row], key.spare());
    }
    hashes[row] = static_cast<std::int64_t>((code * kHashFactor) >> screen.dropped_bits());
  }
  return hashes;
}

pb::Screen WithLooseCandidates(pb::Screen screen, WorkVector<std::int64_t> hashes) {
  std::ranges::sort(hashes);
  PackCodes(WorkVector<std::uint64_t>(hashes.begin(), std::ranges::unique(hashes).begin()), screen);
  return screen;
}

WorkVector<std::uint64_t> CandidateHashes(const pb::Screen& screen) {
  if (screen.dropped_bits() != 0) {
    WorkVector<std::uint64_t> hashes = UnpackCodes(screen);
    for (std::uint64_t& hash : hashes) hash <<= screen.dropped_bits();
    return hashes;
  }
  const WorkVector<std::uint64_t> weights = WeightsOf(screen);
  WorkVector<std::uint64_t> hashes(screen.candidates_size());
  ForEachDigit(screen, [&](int position, std::span<const std::uint32_t> digits) {
    for (auto [hash, digit] : std::views::zip(hashes, digits)) hash += weights[position] * digit;
  });
  return hashes;
}

pb::Screen Wanting(const pb::Screen& census, WorkVector<std::int64_t> slots) {
  std::ranges::sort(slots);
  const WorkVector<std::uint64_t> codes = UnpackCodes(census);
  const WorkVector<std::uint64_t> hashes = CandidateHashes(census);
  const std::int64_t before = std::ssize(codes);
  WorkVector<std::uint64_t> kept;
  WorkVector<std::int64_t> wanted;
  for (std::int64_t slot = 0; slot < before; ++slot) {
    const auto bucket = static_cast<std::int64_t>(hashes[slot] >> (64 - census.bucket_bits()));
    const bool is_wanted = std::ranges::binary_search(slots, slot);
    if (is_wanted) wanted.push_back(std::ssize(kept));
    if (is_wanted || std::ranges::binary_search(slots, before + bucket))
      kept.push_back(codes[slot]);
  }
  for (const std::int64_t slot : slots) {
    if (slot >= before) wanted.push_back(slot - before + std::ssize(kept));
  }
  pb::Screen screen = census;
  screen.clear_rows_for_a_floor();
  PackCodes(kept, screen);
  *screen.mutable_wanted() = SetOf(std::move(wanted));
  return screen;
}

pb::ValueSet FirstSlots(std::int64_t count) {
  pb::ValueSet slots;
  if (count == 0) return slots;
  slots.add_bounds(0);
  slots.add_bounds(count - 1);
  return slots;
}

WorkVector<std::uint64_t> WeightsOf(const pb::Screen& screen) {
  const WorkVector<std::uint64_t> radices = RadicesOf(screen);
  WorkVector<std::uint64_t> weights(radices.size());
  std::exclusive_scan(radices.rbegin(), radices.rend(), weights.rbegin(), kHashFactor,
                      std::multiplies());
  return weights;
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
    if (screen.dropped_bits() != 0) continue;
    if (__builtin_mul_overflow(codes, radix, &codes)) return false;
    if (key.listed().empty() && !screen.candidates().empty()) return false;
  }
  if (screen.bucket_bits() == 0 || screen.bucket_bits() > kMostBucketBits ||
      screen.dropped_bits() > 64 - kStretchBits) {
    return false;
  }
  if (screen.has_repeats() && (screen.has_wanted() || cuboid.aggregates_size() != 1)) return false;
  const auto& wanted = screen.wanted().bounds();
  if (screen.has_wanted()) {
    if (HasFloor(cuboid)) return false;
    return wanted.empty() || (wanted[0] >= 0 && *wanted.rbegin() < SlotsOf(screen));
  }

  if (cuboid.sets_size() != kRestSet + 1 || cuboid.has_row_limit() ||
      cuboid.sets(kRestSet).aggregates().empty() ||
      (screen.bucket_bits() > kMostTotalledBucketBits &&
       !cuboid.sets(kBucketsSet).aggregates().empty())) {
    return false;
  }
  if (HasFloor(cuboid) && !CountsFloor(cuboid)) return false;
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
