// Converts between Highway's masks and words of a bitmap. Highway includes it once per target.
#if defined(SHELLCUBE_FRAGMENT_MASK_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef SHELLCUBE_FRAGMENT_MASK_INL_H_
#undef SHELLCUBE_FRAGMENT_MASK_INL_H_
#else
#define SHELLCUBE_FRAGMENT_MASK_INL_H_
#endif

#include <hwy/highway.h>

#include <cstdint>

#include "fragment/byte_tables.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::fragment::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// At most 512 bits, so that a whole number of vectors covers a word's 64 rows.
template <class T>
using Lanes = hn::CappedTag<T, 64 / sizeof(T)>;

// As many as StoreChosen takes at its quickest.
template <class T>
using ChosenLanes = hn::CappedTag<T, HWY_TARGET == HWY_AVX2 ? 8 : 64 / sizeof(T)>;

// Uses the low bits of `word`.
template <class D>
HWY_INLINE hn::Mask<D> MaskFromWord(D d, std::uint64_t word) {
  return hn::LoadMaskBits(d, reinterpret_cast<const std::uint8_t*>(&word));
}

// How many of the low bits of `word` that a vector uses are set.
template <class D>
HWY_INLINE std::size_t CountChosen(D d, std::uint64_t word) {
  return hwy::PopCount(word & (~std::uint64_t{0} >> (64 - hn::Lanes(d))));
}

template <class D, class T>
HWY_INLINE hn::Vec<D> LoadWidened(D d, const T* values) {
  const auto loaded = hn::LoadU(hn::Rebind<T, D>(), values);
  if constexpr (sizeof(T) == sizeof(hn::TFromD<D>)) {
    return loaded;
  } else {
    return hn::PromoteTo(d, loaded);
  }
}

// Whether a vector is for one byte of a bitmap, and so can be rearranged by kByteTables.
template <class D>
inline constexpr bool kUsesByteTables =
    HWY_TARGET == HWY_AVX2 && sizeof(hn::TFromD<D>) == 4 && hn::MaxLanes(D()) == 8;

// Requires: kUsesByteTables<D>.
template <class D>
HWY_INLINE hn::Vec<D> Rearrange(D d, hn::Vec<D> lanes, const ByteTables::Table& table,
                                std::uint64_t word) {
  const auto order = LoadWidened(hn::RebindToUnsigned<D>(), table[word & 255].data());
  return hn::TableLookupLanes(lanes, hn::IndicesFromVec(d, order));
}

// The chosen lanes side by side, and then anything.
template <class D>
HWY_INLINE hn::Vec<D> Compressed(D d, hn::Vec<D> lanes, std::uint64_t word) {
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX3_DL
  // Highway's form zeroes the other lanes, and on Zen that waits for the register's last value.
  using T = hn::TFromD<D>;
  if constexpr (hwy::IsInteger<T>() && hn::MaxLanes(d) * sizeof(T) == 64) {
    const __m512i raw = lanes.raw;
    if constexpr (sizeof(T) == 1) return {_mm512_mask_compress_epi8(raw, word, raw)};
    if constexpr (sizeof(T) == 2) return {_mm512_mask_compress_epi16(raw, word, raw)};
    if constexpr (sizeof(T) == 4) return {_mm512_mask_compress_epi32(raw, word, raw)};
    if constexpr (sizeof(T) == 8) return {_mm512_mask_compress_epi64(raw, word, raw)};
  }
#endif
  return hn::Compress(lanes, MaskFromWord(d, word));
}

// Stores the chosen lanes side by side, and then anything up to a whole vector. Returns how many.
template <class D>
HWY_INLINE std::size_t StoreChosen(D d, hn::Vec<D> lanes, std::uint64_t word, hn::TFromD<D>* out) {
  if constexpr (kUsesByteTables<D>) {
    hn::StoreU(Rearrange(d, lanes, kByteTables.set_bits, word), d, out);
  } else if constexpr (HWY_TARGET == HWY_AVX2 && hn::MaxLanes(d) == 8) {
    const hn::Repartition<std::uint8_t, D> bytes;
    const auto order =
        hn::Load(bytes, sizeof(*out) == 1 ? kByteTables.set_bits[word & 255].data()
                                          : kByteTables.set_pairs[word & 255].data());
    hn::StoreU(hn::BitCast(d, hn::TableLookupBytes(hn::BitCast(bytes, lanes), order)), d, out);
  } else if constexpr (HWY_TARGET == HWY_AVX2 && sizeof(*out) == 8 && hn::MaxLanes(d) == 4) {
    const hn::Repartition<std::uint32_t, D> halves;
    const auto order = hn::SetTableIndices(halves, kByteTables.wide_set_pairs[word & 15].data());
    hn::StoreU(hn::BitCast(d, hn::TableLookupLanes(hn::BitCast(halves, lanes), order)), d, out);
  } else {
    hn::StoreU(Compressed(d, lanes, word), d, out);
  }
  return CountChosen(d, word);
}

template <class D>
HWY_INLINE std::uint64_t WordFromMask(D d, hn::Mask<D> mask) {
  std::uint64_t word = 0;
  hn::StoreMaskBits(d, mask, reinterpret_cast<std::uint8_t*>(&word));
  return word;
}

}  // namespace shellcube::fragment::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
