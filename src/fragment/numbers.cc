#include "fragment/numbers.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <bit>
#include <tuple>
#include <vector>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fragment/numbers.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "fragment/bounds-inl.h"
#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::fragment::HWY_NAMESPACE {

void Bounds(const std::uint32_t* numbers, std::size_t n, std::uint32_t* bounds) {
  std::tie(bounds[0], bounds[1]) = BoundsOf(numbers, n);
}

void Compare(const std::uint32_t* a, std::size_t n, std::uint32_t value, Word* out) {
  const Lanes<std::uint32_t> d;
  std::size_t at = 0;
  for (; at + 64 <= n; at += 64) {
    Word word = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
      word |= WordFromMask(d, hn::Ne(hn::LoadU(d, a + at + lane), hn::Set(d, value))) << lane;
    }
    out[at / 64] = word;
  }
  if (at == n) return;
  Word word = 0;
  for (std::size_t lane = 0; at + lane < n; lane += hn::Lanes(d)) {
    const auto some = hn::LoadNOr(hn::Set(d, value), d, a + at + lane, n - at - lane);
    word |= WordFromMask(d, hn::Ne(some, hn::Set(d, value))) << lane;
  }
  out[at / 64] = word;
}

std::size_t ListFlags(std::uint8_t* flags, std::size_t n, std::uint32_t* out) {
  const Lanes<std::uint8_t> d;
  std::size_t count = 0;
  for (std::size_t at = 0; at < n; at += hn::Lanes(d)) {
    Word word = WordFromMask(d, hn::Ne(hn::LoadU(d, flags + at), hn::Zero(d)));
    if (word != 0) hn::StoreU(hn::Zero(d), d, flags + at);
    for (; word != 0; word &= word - 1) out[count++] = at + std::countr_zero(word);
  }
  return count;
}

}  // namespace shellcube::fragment::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::fragment {
namespace {
HWY_EXPORT(Bounds);
HWY_EXPORT(Compare);
HWY_EXPORT(ListFlags);

// The copy is read at random, so the narrower it is, the more of it stays in cache.
template <class Narrow>
void ReorderThrough(std::span<std::uint32_t> numbers, std::span<const std::uint32_t> order) {
  const std::vector<Narrow> copy(numbers.begin(), numbers.end());
  const Narrow* from = copy.data();
  std::uint32_t* out = numbers.data();
#pragma GCC unroll 8
  for (const std::uint32_t row : order) *out++ = from[row];
}

}  // namespace

void LookUp(const std::uint32_t* table, std::span<const std::uint32_t> indexes,
            std::uint32_t* out) {
#pragma GCC unroll 8
  for (const std::uint32_t index : indexes) *out++ = table[index];
}

void Scatter(std::span<const std::uint32_t> numbers, const std::uint32_t* places,
             std::uint32_t* out) {
#pragma GCC unroll 8
  for (const std::uint32_t number : numbers) out[*places++] = number;
}

void Reorder(std::span<std::uint32_t> numbers, std::size_t limit,
             std::span<const std::uint32_t> order) {
  if (limit <= 1U << 8) return ReorderThrough<std::uint8_t>(numbers, order);
  if (limit <= 1U << 16) return ReorderThrough<std::uint16_t>(numbers, order);
  ReorderThrough<std::uint32_t>(numbers, order);
}

std::uint32_t CommonNumber(std::span<const std::uint32_t> numbers) {
  absl::flat_hash_map<std::uint32_t, std::uint32_t> counts;
  std::uint32_t common = 0;
  std::uint32_t most = 0;
  for (std::size_t row = 0; row < numbers.size(); row += (numbers.size() / 128) + 1) {
    if (const std::uint32_t count = ++counts[numbers[row]]; count > most) {
      most = count;
      common = numbers[row];
    }
  }
  return common;
}

std::pair<std::uint32_t, std::uint32_t> LowestAndHighest(std::span<const std::uint32_t> numbers) {
  std::array<std::uint32_t, 2> bounds{};
  HWY_DYNAMIC_DISPATCH(Bounds)(numbers.data(), numbers.size(), bounds.data());
  return {bounds[0], bounds[1]};
}

void MarkDifferent(std::span<const std::uint32_t> a, std::uint32_t value, Word* out) {
  HWY_DYNAMIC_DISPATCH(Compare)(a.data(), a.size(), value, out);
}

std::size_t TakeFlags(std::span<std::uint8_t> flags, std::uint32_t* out) {
  return HWY_DYNAMIC_DISPATCH(ListFlags)(flags.data(), flags.size(), out);
}

}  // namespace shellcube::fragment
#endif
