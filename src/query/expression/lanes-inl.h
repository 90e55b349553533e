// Vectors of the engine's values. Highway includes it once per target.
#if defined(SHELLCUBE_QUERY_LANES_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef SHELLCUBE_QUERY_LANES_INL_H_
#undef SHELLCUBE_QUERY_LANES_INL_H_
#else
#define SHELLCUBE_QUERY_LANES_INL_H_
#endif

#include <hwy/highway.h>

#include <cstdint>
#include <limits>

#include "fragment/bits.h"
#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;
using fragment::Word;
using fragment::HWY_NAMESPACE::MaskFromWord;

inline constexpr fragment::HWY_NAMESPACE::Lanes<std::int64_t> kInts;
inline constexpr hn::RebindToFloat<decltype(kInts)> kDoubles;
inline constexpr std::size_t kLanes = hn::MaxLanes(kInts);
inline constexpr double kInfinity = std::numeric_limits<double>::infinity();
using Ints = hn::Vec<decltype(kInts)>;
using Doubles = hn::Vec<decltype(kDoubles)>;
using Mask = hn::Mask<decltype(kInts)>;

HWY_INLINE Ints Int(std::int64_t value) { return hn::Set(kInts, value); }
HWY_INLINE Doubles Double(double value) { return hn::Set(kDoubles, value); }
HWY_INLINE Mask Where(hn::Mask<decltype(kDoubles)> mask) { return hn::RebindMask(kInts, mask); }

HWY_INLINE Ints Flip(Ints bits) {
  return hn::Xor(
      bits, hn::And(hn::BroadcastSignBit(bits), Int(std::numeric_limits<std::int64_t>::max())));
}
HWY_INLINE Doubles Decode(Ints value) { return hn::BitCast(kDoubles, Flip(value)); }
// Requires: no NaN.
HWY_INLINE Ints Encode(Doubles value) { return Flip(hn::BitCast(kInts, value)); }

// Fills `marks` with the masks that step(row) gives for the first row of each vector.
template <class Step>
HWY_INLINE void MarkRows(std::size_t words, Word* marks, Step step) {
  for (std::size_t w = 0; w < words; ++w) {
    Word word = 0;
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < 64; lane += kLanes) {
      word |= fragment::HWY_NAMESPACE::WordFromMask(kInts, step(64 * w + lane)) << lane;
    }
    marks[w] = word;
  }
}

// Calls step(row, word) for each vector, whose bits are the lowest of `word`.
template <class Step>
HWY_INLINE void ForEachVector(const Word* bits, std::size_t words, Step step) {
  for (std::size_t w = 0; w < words; ++w) {
    const Word word = bits[w];
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < 64; lane += kLanes) step(64 * w + lane, word >> lane);
  }
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
