// Finds the rows whose codes are in some ranges, or in a set.
#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <numeric>

#include "fragment/planes.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fragment/planes_match.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "fragment/decode-inl.h"
#include "fragment/fetch_queue.h"
#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::fragment::HWY_NAMESPACE {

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
HWY_EXPORT(MatchRanges);
HWY_EXPORT(MatchSet);
}  // namespace

void MatchRanges(Planes planes, std::size_t words, std::span<const CodeRange> ranges, Word* mask) {
  HWY_DYNAMIC_DISPATCH(MatchRanges)(planes, words, ranges.data(), ranges.size(), mask);
}

void MatchSet(Planes planes, std::size_t words, const Word* wanted, Word* mask) {
  HWY_DYNAMIC_DISPATCH(MatchSet)(planes, words, wanted, mask);
}

}  // namespace shellcube::fragment
#endif
