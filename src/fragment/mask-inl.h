// Converts between Highway's masks and words of a bitmap. Highway includes it once per target.
#if defined(SHELLCUBE_FRAGMENT_MASK_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef SHELLCUBE_FRAGMENT_MASK_INL_H_
#undef SHELLCUBE_FRAGMENT_MASK_INL_H_
#else
#define SHELLCUBE_FRAGMENT_MASK_INL_H_
#endif

#include <hwy/highway.h>

#include <cstdint>

HWY_BEFORE_NAMESPACE();
namespace shellcube::fragment::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// At most 512 bits, so that a whole number of vectors covers a word's 64 rows.
template <class T>
using Lanes = hn::CappedTag<T, 64 / sizeof(T)>;

// Uses the low bits of `word`.
template <class D>
HWY_INLINE hn::Mask<D> MaskFromWord(D d, std::uint64_t word) {
  return hn::LoadMaskBits(d, reinterpret_cast<const std::uint8_t*>(&word));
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
