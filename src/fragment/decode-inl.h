// Turns planes into vectors of codes. Highway includes it once per target.
#if defined(SHELLCUBE_FRAGMENT_DECODE_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef SHELLCUBE_FRAGMENT_DECODE_INL_H_
#undef SHELLCUBE_FRAGMENT_DECODE_INL_H_
#else
#define SHELLCUBE_FRAGMENT_DECODE_INL_H_
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>

#include "fragment/mask-inl.h"
#include "fragment/planes.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::fragment::HWY_NAMESPACE {

// Decodes four vectors of codes, from row `row` on, and passes each to `use` with its first row.
template <class D, class Use>
HWY_INLINE void DecodeFour(D d, Planes planes, std::size_t row, Use use) {
  const std::size_t lanes = hn::Lanes(d);
  auto weight = hn::Set(d, (1U << planes.bits) >> 1);
  const auto* at = reinterpret_cast<const std::uint8_t*>(planes.first) + row / 8;
  const auto append = [&](hn::Vec<D> codes, std::size_t first) HWY_ATTR {
    const auto set = lanes < 8 ? MaskFromWord(d, at[first / 8] >> (first % 8))
                               : hn::LoadMaskBits(d, at + first / 8);
    return hn::MaskedAddOr(codes, set, codes, weight);
  };
  auto a = hn::Zero(d);
  auto b = a;
  auto c = a;
  auto e = a;
  for (std::uint32_t plane = 0; plane < planes.bits; ++plane, at += 8 * planes.stride) {
    a = append(a, 0);
    b = append(b, lanes);
    c = append(c, 2 * lanes);
    e = append(e, 3 * lanes);
    // The bit never crosses into another lane, and bytes have no shift of their own.
    weight = hn::BitCast(d, hn::ShiftRight<1>(hn::BitCast(Lanes<std::uint32_t>(), weight)));
  }
  use(a, row);
  use(b, row + lanes);
  use(c, row + 2 * lanes);
  use(e, row + 3 * lanes);
}

constexpr std::size_t kTransposedRows = 256;

// Writes eight bits of kTransposedRows codes, from bit `low` up. Without mask registers, turning
// eight planes round together takes a third of the steps that appending each one does.
HWY_INLINE void TransposeBytes(Planes planes, std::uint32_t low, std::uint8_t* HWY_RESTRICT out) {
  const hn::CappedTag<std::uint8_t, kTransposedRows / 8> d;
  const hn::Repartition<std::uint16_t, decltype(d)> pairs;
  const hn::Repartition<std::uint32_t, decltype(d)> quads;
  for (std::size_t first = 0; first < kTransposedRows / 8; first += hn::Lanes(d)) {
    std::array<hn::Vec<decltype(d)>, 8> v;  // NOLINT(*-member-init)
#pragma GCC unroll 8
    for (std::uint32_t bit = 0; bit < 8; ++bit) {
      v[bit] = hn::Zero(d);
      if (low + bit >= planes.bits) continue;
      const Word* plane = planes.first + (planes.bits - 1 - low - bit) * planes.stride;
      v[bit] = hn::LoadU(d, reinterpret_cast<const std::uint8_t*>(plane) + first);
    }
    // Afterwards byte k of v[j] is the code of row 8k + j.
    const auto swap_bits = [&]<int kApart>(std::uint16_t lower) HWY_ATTR {
#pragma GCC unroll 8
      for (std::size_t i = 0; i < 8; ++i) {
        if ((i & kApart) != 0) continue;
        const auto a = hn::BitCast(pairs, v[i]);
        const auto b = hn::BitCast(pairs, v[i + kApart]);
        const auto differ = hn::And(hn::Xor(hn::ShiftRight<kApart>(a), b), hn::Set(pairs, lower));
        v[i] = hn::BitCast(d, hn::Xor(a, hn::ShiftLeft<kApart>(differ)));
        v[i + kApart] = hn::BitCast(d, hn::Xor(b, differ));
      }
    };
    swap_bits.operator()<1>(0x5555);
    swap_bits.operator()<2>(0x3333);
    swap_bits.operator()<4>(0x0f0f);
    // Afterwards each 16 bytes of v[i] are rows 16i to 16i + 15 of their 128.
    const auto interleave = [&](auto units, std::size_t apart) HWY_ATTR {
      const auto before = v;
#pragma GCC unroll 4
      for (std::size_t pair = 0; pair < 4; ++pair) {
        const std::size_t i = pair / apart * 2 * apart + pair % apart;
        const auto a = hn::BitCast(units, before[i]);
        const auto b = hn::BitCast(units, before[i + apart]);
        v[2 * pair] = hn::BitCast(d, hn::InterleaveLower(units, a, b));
        v[2 * pair + 1] = hn::BitCast(d, hn::InterleaveUpper(units, a, b));
      }
    };
    interleave(d, 1);
    interleave(pairs, 2);
    interleave(quads, 4);
    const hn::FixedTag<std::uint8_t, 16> block;
#pragma GCC unroll 8
    for (std::size_t i = 0; i < 8; ++i) {
      hn::StoreU(hn::ExtractBlock<0>(v[i]), block, out + 8 * first + 16 * i);
#if HWY_MAX_BYTES > 16
      hn::StoreU(hn::ExtractBlock<1>(v[i]), block, out + 8 * first + 128 + 16 * i);
#endif
    }
  }
}

// Writes 64 codes for each word, or as bytes, up to a multiple of kTransposedRows.
template <class T>
HWY_INLINE void Decode(Planes planes, std::size_t words, T* HWY_RESTRICT out) {
  if (HWY_TARGET <= HWY_AVX3 || planes.bits <= 2 / sizeof(T)) {
    const Lanes<T> d;
    for (std::size_t row = 0; row < 64 * words; row += 4 * hn::Lanes(d)) {
      DecodeFour(d, planes, row, [&](auto codes, std::size_t first) HWY_ATTR {
        if (first < 64 * words) hn::StoreU(codes, d, out + first);
      });
    }
    return;
  }
  for (std::size_t row = 0; row < 64 * words; row += kTransposedRows) {
    if constexpr (sizeof(T) == 1) {
      TransposeBytes(planes.From(row / 64), 0, out + row);
    } else {
      const std::size_t rows = std::min(kTransposedRows, 64 * words - row) / 64 * 64;
      HWY_ALIGN std::array<std::uint8_t, kTransposedRows> bytes;  // NOLINT(*-member-init)
      for (std::uint32_t low = 0; low < planes.bits; low += 8) {
        TransposeBytes(planes.From(row / 64), low, bytes.data());
        if (low == 0) std::copy_n(bytes.begin(), rows, out + row);
        for (std::size_t i = 0; low != 0 && i < rows; ++i) out[row + i] |= T{bytes[i]} << low;
      }
    }
  }
}

}  // namespace shellcube::fragment::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
