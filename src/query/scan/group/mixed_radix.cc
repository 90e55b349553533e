#include "query/scan/group/mixed_radix.h"

#include <array>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/scan/group/mixed_radix.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "fragment/mask-inl.h"
#include "query/cuboid/screen.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::scan::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;
using fragment::HWY_NAMESPACE::Lanes;
using fragment::HWY_NAMESPACE::LoadWidened;

void JoinTerms(std::span<const MixedRadix::Term> terms, const Digits* keys, std::size_t first,
               std::size_t rows, std::uint32_t* HWY_RESTRICT out) {
  const Lanes<std::uint32_t> d;
  constexpr std::size_t kLanes = hn::MaxLanes(d);
  for (std::size_t row = 0; row < rows; row += 4 * kLanes) {
    std::array sums{hn::Zero(d), hn::Zero(d), hn::Zero(d), hn::Zero(d)};
    for (const auto [key, stride] : terms) {
      const std::uint32_t* digits = keys[key].numbers + first + row;
#pragma GCC unroll 4
      for (std::size_t i = 0; i < 4; ++i) {
        sums[i] = hn::MulAdd(hn::LoadU(d, digits + (i * kLanes)), hn::Set(d, stride), sums[i]);
      }
    }
#pragma GCC unroll 4
    for (std::size_t i = 0; i < 4; ++i) hn::StoreU(sums[i], d, out + row + (i * kLanes));
  }
}

void AddMultiples(const std::uint32_t* words, std::size_t rows, std::uint64_t factor, bool is_first,
                  std::uint64_t* HWY_RESTRICT out) {
  const Lanes<std::uint64_t> d;
  for (std::size_t row = 0; row < rows; row += hn::Lanes(d)) {
    const auto more = hn::Mul(LoadWidened(d, words + row), hn::Set(d, factor));
    hn::StoreU(is_first ? more : hn::Add(more, hn::LoadU(d, out + row)), d, out + row);
  }
}

}  // namespace shellcube::query::scan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query::scan {
namespace {
HWY_EXPORT(JoinTerms);
HWY_EXPORT(AddMultiples);
}  // namespace

MixedRadix::MixedRadix(std::span<const std::uint64_t> radices) : words_(1) {
  std::uint64_t stride = 1;
  for (auto key = static_cast<std::uint32_t>(radices.size()); key-- > 0;) {
    if (radices[key] <= 1) continue;
    if (radices[key] > (std::uint64_t{1} << 32) / stride) {
      words_.push_back({.weight = words_.back().weight * stride});
      stride = 1;
    }
    words_.back().terms.push_back({.key = key, .stride = static_cast<std::uint32_t>(stride)});
    stride *= radices[key];
  }
}

void MixedRadix::Join(std::span<const Digits> keys, std::size_t rows, std::uint32_t* out) const {
  HWY_DYNAMIC_DISPATCH(JoinTerms)(words_[0].terms, keys.data(), 0, rows, out);
}

void MixedRadix::Hash(std::span<const Digits> keys, std::size_t first, std::size_t rows,
                      std::uint64_t* out) const {
  alignas(64) std::array<std::uint32_t, kMostRows> joined;  // NOLINT(*-member-init)
  for (const Word& word : words_) {
    HWY_DYNAMIC_DISPATCH(JoinTerms)(word.terms, keys.data(), first, rows, joined.data());
    HWY_DYNAMIC_DISPATCH(AddMultiples)(joined.data(), rows, word.weight * kHashFactor,
                                       &word == words_.data(), out);
  }
}

}  // namespace shellcube::query::scan
#endif
