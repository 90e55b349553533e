#include "fragment/planes.h"

#include <algorithm>
#include <array>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fragment/planes.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "fragment/decode-inl.h"
#include "fragment/fetch_queue.h"
#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::fragment::HWY_NAMESPACE {

void Transpose(const std::uint32_t* codes, std::size_t n, std::uint32_t bits, std::size_t stride,
               Word* HWY_RESTRICT out) {
  const Lanes<std::uint8_t> d;
  for (std::size_t w = 0; w < WordsFor(n); ++w) {
    std::array<std::uint32_t, 64> last;  // NOLINT(*-member-init)
    const std::uint32_t* some = codes + 64 * w;
    if (n - 64 * w < 64) {
      last.fill(0);
      std::copy(some, codes + n, last.begin());
      some = last.data();
    }
    for (std::uint32_t low = 0; low < bits; low += 8) {
      std::array<std::uint8_t, 64> bytes;  // NOLINT(*-member-init)
      for (std::size_t i = 0; i < 64; ++i) bytes[i] = some[i] >> low;
      for (std::uint32_t bit = low; bit < std::min(bits, low + 8); ++bit) {
        Word word = 0;
        for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
          const auto set = hn::TestBit(hn::LoadU(d, &bytes[lane]), hn::Set(d, 1U << (bit - low)));
          word |= WordFromMask(d, set) << lane;
        }
        out[(bits - 1 - bit) * stride + w] = word;
      }
    }
  }
}

void DecodePlanes(Planes planes, std::size_t words, std::uint32_t* out) {
  Decode(planes, words, out);
}

// Narrow codes take fewer vectors, so they are widened only once the unchosen ones are gone.
template <class T>
HWY_INLINE void Select(Planes planes, const Word* chosen, std::size_t words, std::uint32_t* out) {
  const Lanes<T> d;
  constexpr std::size_t kStep = 32;
  HWY_ALIGN std::array<T, 64 * (kStep + 1)> kept;  // NOLINT(*-member-init)
  for (std::size_t begin = 0; begin < words; begin += kStep) {
    FetchSome();
    const std::size_t end = 64 * std::min(words, begin + kStep);
    std::size_t n = 0;
    for (std::size_t row = 64 * begin; row < end; row += 4 * hn::Lanes(d)) {
      DecodeFour(d, planes, row, [&](auto codes, std::size_t first) HWY_ATTR {
        if (first < end) n += StoreChosen(d, codes, chosen[first / 64] >> (first % 64), &kept[n]);
      });
    }
    const Lanes<std::uint32_t> wide;
    for (std::size_t i = 0; i < n; i += hn::Lanes(wide)) {
      hn::StoreU(LoadWidened(wide, &kept[i]), wide, out + i);
    }
    out += n;
  }
}

// The other way round, for processors that compress only 32-bit lanes quickly.
template <class T>
HWY_INLINE void WidenThenSelect(Planes planes, const Word* chosen, std::size_t words,
                                std::uint32_t* out) {
  const Lanes<std::uint32_t> wide;
  constexpr std::size_t kStep = 32;
  HWY_ALIGN std::array<T, 64 * kStep> all;  // NOLINT(*-member-init)
  for (std::size_t begin = 0; begin < words; begin += kStep) {
    FetchSome();
    const std::size_t some = std::min(kStep, words - begin);
    Decode(planes.From(begin), some, all.data());
    for (std::size_t w = 0; w < some; ++w) {
      const Word word = chosen[begin + w];
      for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(wide)) {
        out += StoreChosen(wide, LoadWidened(wide, &all[64 * w + lane]), word >> lane, out);
      }
    }
  }
}

void SelectCodes(Planes planes, const Word* chosen, std::size_t words, std::uint32_t* out) {
  const auto select = [&]<class T>(T) HWY_ATTR {
    if constexpr (HWY_TARGET <= HWY_AVX3_DL) {
      Select<T>(planes, chosen, words, out);
    } else {
      WidenThenSelect<T>(planes, chosen, words, out);
    }
  };
  if (planes.bits <= 8) {
    select(std::uint8_t{});
  } else if (planes.bits <= 16) {
    select(std::uint16_t{});
  } else {
    select(std::uint32_t{});
  }
}

void PickCodes(Planes planes, const std::uint16_t* positions, std::size_t n,
               std::uint32_t* HWY_RESTRICT out) {
  std::fill_n(out, n, 0);
  for (std::uint32_t plane = 0; plane < planes.bits; ++plane) {
    const Word* bits = planes.first + plane * planes.stride;
    for (std::size_t i = 0; i < n; ++i) out[i] = 2 * out[i] + (TestBit(bits, positions[i]) ? 1 : 0);
  }
}

}  // namespace shellcube::fragment::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::fragment {
namespace {
HWY_EXPORT(Transpose);
HWY_EXPORT(DecodePlanes);
HWY_EXPORT(SelectCodes);
HWY_EXPORT(PickCodes);
}  // namespace

std::vector<Word> ToPlanes(std::span<const std::uint32_t> codes, std::uint32_t bits) {
  const std::size_t stride = PlaneStride(codes.size());
  std::vector<Word> planes(stride * bits);
  HWY_DYNAMIC_DISPATCH(Transpose)(codes.data(), codes.size(), bits, stride, planes.data());
  return planes;
}

void DecodePlanes(Planes planes, std::size_t words, std::uint32_t* out) {
  HWY_DYNAMIC_DISPATCH(DecodePlanes)(planes, words, out);
}

void SelectCodes(Planes planes, const Word* chosen, std::size_t words, std::uint32_t* out) {
  HWY_DYNAMIC_DISPATCH(SelectCodes)(planes, chosen, words, out);
}

void PickCodes(Planes planes, std::span<const std::uint16_t> positions, std::uint32_t* out) {
  HWY_DYNAMIC_DISPATCH(PickCodes)(planes, positions.data(), positions.size(), out);
}

}  // namespace shellcube::fragment
#endif
