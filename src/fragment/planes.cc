#include "fragment/planes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <numeric>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fragment/planes.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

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

// Four vectors of a bitmap, so that independent work hides each step's latency.
using WordLanes = Lanes<Word>;
struct Four {
  hn::Vec<WordLanes> a, b, c, e;
};

template <class Op>
HWY_INLINE Four Each(const Four& x, const Four& y, Op op) {
  return {.a = op(x.a, y.a), .b = op(x.b, y.b), .c = op(x.c, y.c), .e = op(x.e, y.e)};
}

HWY_INLINE Four LoadFour(const Word* at) {
  const WordLanes d;
  const std::size_t lanes = hn::Lanes(d);
  return {.a = hn::LoadU(d, at),
          .b = hn::LoadU(d, at + lanes),
          .c = hn::LoadU(d, at + 2 * lanes),
          .e = hn::LoadU(d, at + 3 * lanes)};
}

HWY_INLINE Four AndFour(const Four& x, const Four& y) {
  return Each(x, y, [](auto p, auto q) HWY_ATTR { return hn::And(p, q); });
}

// Those of `live` whose codes are in the range.
HWY_INLINE Four InRange(Planes planes, CodeRange range, const Four& live) {
  const WordLanes d;
  const auto bit_of = [&](std::uint32_t code, std::uint32_t bit)
                          HWY_ATTR { return hn::Set(d, -Word{(code >> bit) & 1}); };
  const auto plane_of = [&](std::uint32_t bit) HWY_ATTR {
    return LoadFour(planes.first + (planes.bits - 1 - bit) * planes.stride);
  };
  // Above the highest bit where the bounds differ, a code must equal them both.
  const std::uint32_t differing = std::bit_width(range.low ^ range.high);
  Four result = live;
  for (std::uint32_t bit = planes.bits; bit-- > differing;) {
    const auto wanted = bit_of(range.low, bit);
    result = Each(result, plane_of(bit), [&](auto so_far, auto plane) HWY_ATTR {
      return hn::AndNot(hn::Xor(plane, wanted), so_far);
    });
  }
  // Trailing zeros of the low bound and ones of the high bound rule nothing out.
  Four above = live;
  Four below = live;
  for (auto bit = static_cast<std::uint32_t>(std::countr_zero(range.low | ~range.high));
       bit < differing; ++bit) {
    const Four plane = plane_of(bit);
    const auto low = bit_of(range.low, bit);
    const auto high = bit_of(range.high, bit);
    above = Each(above, plane, [&](auto so_far, auto x) HWY_ATTR {
      return hn::BitwiseIfThenElse(hn::Xor(x, low), x, so_far);
    });
    below = Each(below, plane, [&](auto so_far, auto x) HWY_ATTR {
      return hn::BitwiseIfThenElse(hn::Xor(x, high), high, so_far);
    });
  }
  return AndFour(result, AndFour(above, below));
}

void MatchRanges(Planes planes, std::size_t words, const CodeRange* ranges, std::size_t n,
                 Word* mask) {
  const WordLanes d;
  const std::size_t lanes = hn::Lanes(d);
  for (std::size_t w = 0; w < words; w += 4 * lanes) {
    if (w % 64 == 0) FetchSome();
    const Four live = LoadFour(mask + w);
    if (hn::AllBits0(d, hn::Or(hn::Or3(live.a, live.b, live.c), live.e))) continue;
    Four any{.a = hn::Zero(d), .b = hn::Zero(d), .c = hn::Zero(d), .e = hn::Zero(d)};
    for (std::size_t range = 0; range < n; ++range) {
      any = Each(any, InRange(planes.From(w), ranges[range], live),
                 [](auto p, auto q) HWY_ATTR { return hn::Or(p, q); });
    }
    hn::StoreU(any.a, d, mask + w);
    hn::StoreU(any.b, d, mask + w + lanes);
    hn::StoreU(any.c, d, mask + w + 2 * lanes);
    hn::StoreU(any.e, d, mask + w + 3 * lanes);
  }
}

// The whole set fits two shuffles.
HWY_INLINE void MatchSmallSet(Planes planes, std::size_t words, const Word* wanted, Word* mask) {
  const Lanes<std::uint8_t> d;
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(wanted);
  const auto low = hn::LoadDup128(d, bytes);
  const auto high = hn::LoadDup128(d, bytes + 16);
  const auto powers =
      hn::Dup128VecFromValues(d, 1, 2, 4, 8, 16, 32, 64, 128, 0, 0, 0, 0, 0, 0, 0, 0);
  for (std::size_t row = 0; row < 64 * words; row += 4 * hn::Lanes(d)) {
    if (row % 4096 == 0) FetchSome();
    DecodeFour(d, planes, row, [&](auto codes, std::size_t first) HWY_ATTR {
      const auto index = hn::And(hn::ShiftRight<3>(codes), hn::Set(d, 15));
      const auto byte =
          hn::IfThenElse(hn::TestBit(codes, hn::Set(d, 128)), hn::TableLookupBytes(high, index),
                         hn::TableLookupBytes(low, index));
      const auto power = hn::TableLookupBytes(powers, hn::And(codes, hn::Set(d, 7)));
      mask[first / 64] &= ~(WordFromMask(d, hn::Not(hn::TestBit(byte, power))) << (first % 64));
    });
  }
}

template <class T>
HWY_INLINE void MatchLargeSet(Planes planes, std::size_t words, const Word* wanted, Word* mask) {
  const Lanes<std::int32_t> d;
  const auto* table = reinterpret_cast<const std::int32_t*>(wanted);
  constexpr std::size_t kStep = 8;
  std::array<T, 64 * kStep> codes;  // NOLINT(*-member-init)
  for (std::size_t first = 0; first < words; first += kStep) {
    if (std::all_of(mask + first, mask + first + kStep, [](Word w) { return w == 0; })) continue;
    FetchSome();
    const std::size_t some = std::min(kStep, words - first);
    Decode(planes.From(first), some, codes.data());
    for (std::size_t w = 0; w < some; ++w) {
      Word hits = 0;
      for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
        const auto code =
            hn::BitCast(d, LoadWidened(Lanes<std::uint32_t>(), &codes[64 * w + lane]));
        const auto found = hn::GatherIndex(d, table, hn::ShiftRight<5>(code));
        const auto bit = hn::Shl(hn::Set(d, 1), hn::And(code, hn::Set(d, 31)));
        hits |= WordFromMask(d, hn::TestBit(found, bit)) << lane;
      }
      mask[first + w] &= hits;
    }
  }
}

// Where two registers of bytes can be looked up at once, they hold a page of 1,024 codes' bits.
// Going through the pages that aren't empty beats a gather.
HWY_INLINE void MatchPages(Planes planes, std::size_t words, const Word* wanted, Word* mask) {
  const Lanes<std::uint8_t> d;
  const std::size_t lanes = hn::Lanes(d);
  const std::uint32_t page_bits = std::countr_zero(16 * lanes);
  std::array<std::uint8_t, 256> pages;  // NOLINT(*-member-init)
  std::size_t used = 0;
  for (std::size_t page = 0; page << page_bits < std::size_t{1} << planes.bits; ++page) {
    const Word* first = wanted + (page << page_bits) / 64;
    pages[used] = page;
    used += std::reduce(first, first + lanes / 4, Word{0}, std::bit_or()) != 0 ? 1 : 0;
  }
  const auto planes_of = [&](std::uint32_t below, std::uint32_t bit) {
    below = std::min(below, planes.bits);
    return Planes{.first = planes.first + (planes.bits - below) * planes.stride,
                  .stride = planes.stride,
                  .bits = below - std::min(bit, below)};
  };
  const auto* table = reinterpret_cast<const std::uint8_t*>(wanted);
  const auto powers =
      hn::Dup128VecFromValues(d, 1, 2, 4, 8, 16, 32, 64, 128, 0, 0, 0, 0, 0, 0, 0, 0);
  using Vectors = std::array<hn::Vec<Lanes<std::uint8_t>>, 4>;
  for (std::size_t row = 0; row < 64 * words; row += 4 * lanes) {
    if (row % 1024 == 0) FetchSome();
    const auto decode = [&](std::uint32_t below, std::uint32_t bit) HWY_ATTR {
      Vectors some;  // NOLINT(*-member-init)
      DecodeFour(d, planes_of(below, bit), row, [&](auto codes, std::size_t first) HWY_ATTR {
        some[(first - row) / lanes] = codes;
      });
      return some;
    };
    const Vectors page_of = decode(planes.bits, page_bits);
    const Vectors byte_of = decode(page_bits, 3);
    Vectors found = {hn::Zero(d), hn::Zero(d), hn::Zero(d), hn::Zero(d)};
    for (std::size_t page = 0; page < used; ++page) {
      const auto low = hn::LoadU(d, table + 2 * lanes * pages[page]);
      const auto high = hn::LoadU(d, table + 2 * lanes * pages[page] + lanes);
      const auto number = hn::Set(d, pages[page]);
#pragma GCC unroll 4
      for (std::size_t i = 0; i < 4; ++i) {
        found[i] = hn::IfThenElse(
            hn::Eq(page_of[i], number),
            hn::TwoTablesLookupLanes(d, low, high, hn::IndicesFromVec(d, byte_of[i])), found[i]);
      }
    }
    const Vectors bit_of = decode(3, 0);
#pragma GCC unroll 4
    for (std::size_t i = 0; i < 4; ++i) {
      const auto hits = hn::TestBit(found[i], hn::TableLookupBytes(powers, bit_of[i]));
      const std::size_t first = row + i * lanes;
      mask[first / 64] &= ~(WordFromMask(d, hn::Not(hits)) << (first % 64));
    }
  }
}

void MatchSet(Planes planes, std::size_t words, const Word* wanted, Word* mask) {
  if (planes.bits <= 8) {
    MatchSmallSet(planes, words, wanted, mask);
  } else if (planes.bits <= 16 && HWY_TARGET <= HWY_AVX3_DL) {
    MatchPages(planes, words, wanted, mask);
  } else if (planes.bits <= 16) {
    MatchLargeSet<std::uint16_t>(planes, words, wanted, mask);
  } else {
    MatchLargeSet<std::uint32_t>(planes, words, wanted, mask);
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
HWY_EXPORT(MatchRanges);
HWY_EXPORT(MatchSet);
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

void MatchRanges(Planes planes, std::size_t words, std::span<const CodeRange> ranges, Word* mask) {
  HWY_DYNAMIC_DISPATCH(MatchRanges)(planes, words, ranges.data(), ranges.size(), mask);
}

void MatchSet(Planes planes, std::size_t words, const Word* wanted, Word* mask) {
  HWY_DYNAMIC_DISPATCH(MatchSet)(planes, words, wanted, mask);
}

}  // namespace shellcube::fragment
#endif
