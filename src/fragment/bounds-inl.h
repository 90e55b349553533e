// The lowest and highest of some integers. Highway includes it once per target.
#if defined(SHELLCUBE_FRAGMENT_BOUNDS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef SHELLCUBE_FRAGMENT_BOUNDS_INL_H_
#undef SHELLCUBE_FRAGMENT_BOUNDS_INL_H_
#else
#define SHELLCUBE_FRAGMENT_BOUNDS_INL_H_
#endif

#include <cstddef>
#include <utility>

#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::fragment::HWY_NAMESPACE {

// Requires: n > 0.
template <class T>
HWY_INLINE std::pair<T, T> BoundsOf(const T* values, std::size_t n) {
  const Lanes<T> d;
  const auto first = hn::Set(d, values[0]);
  const std::size_t whole = n / hn::Lanes(d) * hn::Lanes(d);
  auto low = hn::LoadNOr(first, d, values + whole, n - whole);
  auto high = low;
  for (std::size_t i = 0; i < whole; i += hn::Lanes(d)) {
    low = hn::Min(low, hn::LoadU(d, values + i));
    high = hn::Max(high, hn::LoadU(d, values + i));
  }
  return {hn::ReduceMin(d, low), hn::ReduceMax(d, high)};
}

}  // namespace shellcube::fragment::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
