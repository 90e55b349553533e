#include "query/scan/word_kernels.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <type_traits>

#include "fragment/fetch_queue.h"
#include "fragment/unpacked.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/scan/word_kernels.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::scan::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;
using fragment::kByteTables;
using fragment::kTileEntities;
using fragment::HWY_NAMESPACE::ChosenLanes;
using fragment::HWY_NAMESPACE::Lanes;
using fragment::HWY_NAMESPACE::LoadWidened;
using fragment::HWY_NAMESPACE::MaskFromWord;
using fragment::HWY_NAMESPACE::StoreChosen;
using fragment::HWY_NAMESPACE::WordFromMask;

// Whether it can compress bytes, and look them up across two registers.
constexpr bool kPermutesBytes = HWY_TARGET <= HWY_AVX3_DL;

constexpr Lanes<std::uint8_t> kBytes;
constexpr Lanes<std::uint16_t> kHalves;
constexpr Lanes<std::uint32_t> kNumbers;
constexpr Lanes<std::int64_t> kValues;
using Bytes = hn::Vec<Lanes<std::uint8_t>>;

// Calls use(i, elements) for each word. A list has gaps, so the processor can't foresee its lines.
template <class T, class Use>
HWY_INLINE void ForEachWord(const ArrayWords& array, Use use) {
  constexpr std::size_t kAhead = 64 / sizeof(T);
  const auto at = [data = static_cast<const T*>(array.data), words = array.words,
                   first = array.first_word](std::size_t i) {
    return data + (64UZ * (words[i] - first));
  };
  const auto fetch = [at](std::size_t i) {
    for (std::size_t line = 0; line < sizeof(T); ++line) {
      __builtin_prefetch(at(i) + (64 / sizeof(T) * line));
    }
  };
  const std::size_t size = array.size;
  for (std::size_t i = 0; i < std::min(size, kAhead); ++i) fetch(i);
  for (std::size_t i = 0; i < size; ++i) {
    fetch(std::min(i + kAhead, size - 1));
    use(i, at(i));
  }
}

// The same where the lines have been asked for.
template <class T, class Use>
HWY_INLINE void ForEachFetched(const ArrayWords& array, Use use) {
  const auto* data = static_cast<const T*>(array.data);
  const std::uint32_t* words = array.words;
  const std::uint32_t first = array.first_word;
  fragment::Trickle trickle;
  for (std::size_t i = 0, size = array.size; i < size; ++i) {
    trickle.Fetch<(sizeof(T) + 1) / 2>();
    use(i, data + (64UZ * (words[i] - first)));
  }
}

template <class Use>
HWY_INLINE auto ByNarrowWidth(std::size_t width, Use use) {
  if (width == 1) return use(std::uint8_t());
  return width == 2 ? use(std::uint16_t()) : use(std::uint32_t());
}

// The rows of a word for whose vector of elements `test` gives a set lane.
template <class T, class Test>
HWY_INLINE Word RowsWhere(const T* elements, Test test) {
  const Lanes<T> d;
  Word rows = 0;
#pragma GCC unroll 16
  for (std::size_t lane = 0; lane < 64; lane += hn::MaxLanes(d)) {
    rows |= WordFromMask(d, test(hn::LoadU(d, elements + lane))) << lane;
  }
  return rows;
}

template <class T>
HWY_NOINLINE void MatchRangesOf(const ArrayWords& array, std::span<const ElementRange> ranges,
                                Word flip, Word* HWY_RESTRICT masks) {
  const auto within = [](const T* elements, ElementRange range) HWY_ATTR {
    const Lanes<T> d;
    return ~RowsWhere(elements, [&](auto some) HWY_ATTR {
      // AVX2 compares only signed numbers.
      const hn::RebindToSigned<Lanes<T>> as_signed;
      constexpr T kSign = T{1} << ((8 * sizeof(T)) - 1);
      const auto past_low = hn::Sub(some, hn::Set(d, static_cast<T>(range.low) ^ kSign));
      const auto most = hn::Set(d, static_cast<T>(range.span) ^ kSign);
      return hn::RebindMask(d,
                            hn::Gt(hn::BitCast(as_signed, past_low), hn::BitCast(as_signed, most)));
    });
  };
  if (ranges.size() == 1) {
    return ForEachWord<T>(array, [=, only = ranges[0]](std::size_t i, const T* elements)
                                     HWY_ATTR { masks[i] &= within(elements, only) ^ flip; });
  }
  ForEachWord<T>(array, [=](std::size_t i, const T* elements) HWY_ATTR {
    Word rows = 0;
    for (const ElementRange range : ranges) rows |= within(elements, range);
    masks[i] &= rows ^ flip;
  });
}

void MatchRanges(const ArrayWords& array, std::span<const ElementRange> ranges, bool invert,
                 Word* masks) {
  const Word flip = invert ? ~Word{0} : 0;
  if (array.width == 8) return MatchRangesOf<std::uint64_t>(array, ranges, flip, masks);
  ByNarrowWidth(array.width,
                [&]<class T>(T) HWY_ATTR { MatchRangesOf<T>(array, ranges, flip, masks); });
}

// For each byte, the bit that its last three bits number.
HWY_INLINE Bytes BitOf(Bytes bytes) {
  const auto bits = hn::BitCast(kBytes, hn::Set(Lanes<std::uint64_t>(), 0x8040201008040201));
  return hn::TableLookupBytes(bits, hn::And(bytes, hn::Set(kBytes, 7)));
}

// The lanes whose byte has its bit set among the 256 of `set`.
HWY_INLINE auto InSet(Bytes some, const Word* set) {
  const auto* table = reinterpret_cast<const std::uint8_t*>(set);
  const Bytes at = hn::And(hn::ShiftRight<3>(some), hn::Set(kBytes, 15));
  const hn::RebindToSigned<decltype(kBytes)> d;
  const auto half = [&](std::size_t first) HWY_ATTR {
    return hn::BitCast(d, hn::TableLookupBytes(hn::LoadDup128(kBytes, table + first), at));
  };
  const auto byte = hn::IfNegativeThenElse(hn::BitCast(d, some), half(16), half(0));
  return hn::TestBit(hn::BitCast(kBytes, byte), BitOf(some));
}

HWY_INLINE Word RowsInSet(const std::uint8_t* elements, const Word* set) {
  return RowsWhere(elements, [set](Bytes some) HWY_ATTR { return InSet(some, set); });
}

HWY_INLINE Word RowsInScreens(const std::uint16_t* elements, const Word* screens) {
  Word rows = 0;
  for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(kBytes)) {
    const auto first = hn::LoadU(kHalves, elements + lane);
    const auto second = hn::LoadU(kHalves, elements + lane + hn::Lanes(kHalves));
    const auto mixed = [](auto codes) HWY_ATTR {
      return hn::BitCast(kBytes, hn::Mul(codes, hn::Set(kHalves, CodeBits::kMixer)));
    };
    const Bytes low =
        hn::ConcatEven(kBytes, hn::BitCast(kBytes, second), hn::BitCast(kBytes, first));
    const Bytes high = hn::ConcatOdd(kBytes, mixed(second), mixed(first));
    rows |= WordFromMask(kBytes, hn::And(InSet(low, screens), InSet(high, screens + 4))) << lane;
  }
  return rows;
}

void MatchEntities(const ArrayWords& array, const Word* entities, Word* HWY_RESTRICT masks) {
  ForEachWord<std::uint8_t>(
      array, [=, tiles = array.tiles](std::size_t i, const std::uint8_t* places) HWY_ATTR {
        masks[i] &= RowsInSet(places, entities + (kTileEntities / 64 * tiles[i]));
      });
}

// A page's bits fill two registers.
HWY_INLINE Word RowsInPages(const std::uint16_t* elements, const CodeBits& codes) {
  const auto first = hn::LoadU(kHalves, elements);
  const auto second = hn::LoadU(kHalves, elements + hn::Lanes(kHalves));
  const auto bytes_after = [&](int shift) HWY_ATTR {
    return hn::ConcatEven(kBytes, hn::BitCast(kBytes, hn::ShiftRightSame(second, shift)),
                          hn::BitCast(kBytes, hn::ShiftRightSame(first, shift)));
  };
  const auto at = hn::IndicesFromVec(kBytes, hn::And(bytes_after(3), hn::Set(kBytes, 127)));
  const Bytes pages = bytes_after(10);
  Bytes found = hn::Zero(kBytes);
  for (const std::uint32_t page : codes.pages) {
    const auto* table =
        reinterpret_cast<const std::uint8_t*>(codes.bits + (CodeBits::kPageWords * page));
    found = hn::IfThenElse(hn::Eq(pages, hn::Set(kBytes, page)),
                           hn::TwoTablesLookupLanes(kBytes, hn::LoadU(kBytes, table),
                                                    hn::LoadU(kBytes, table + 64), at),
                           found);
  }
  return WordFromMask(kBytes, hn::TestBit(found, BitOf(bytes_after(0))));
}

// It may give rows that aren't wanted.
template <class T>
HWY_INLINE Word RowsInBits(const T* elements, Word wanted, const Word* bits) {
  constexpr int kFewRows = 24;
  Word rows = 0;
  if (std::popcount(wanted) <= kFewRows) {
    do {  // Whole steps make for fewer different lengths of the loop.
#pragma GCC unroll 4
      for (int step = 0; step < 4; ++step, wanted &= wanted - 1) {
        const int row = std::countr_zero(wanted) % 64;
        rows |= Word{fragment::TestBit(bits, elements[row])} << row;
      }
    } while (wanted != 0);
    return rows;
  }
  const hn::RebindToSigned<decltype(kNumbers)> d;
  for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(kNumbers)) {
    const auto codes = LoadWidened(kNumbers, elements + lane);
    const auto found = hn::GatherIndex(kNumbers, reinterpret_cast<const std::uint32_t*>(bits),
                                       hn::BitCast(d, hn::ShiftRight<5>(codes)));
    const auto on_top = hn::Shl(found, hn::AndNot(codes, hn::Set(kNumbers, 31)));
    rows |= WordFromMask(d, hn::IsNegative(hn::BitCast(d, on_top))) << lane;
  }
  return rows;
}

HWY_INLINE void MatchFirstSixteen(const ArrayWords& array, Word set, Word flip,
                                  Word* HWY_RESTRICT masks) {
  const Bytes table = hn::VecFromMask(kBytes, MaskFromWord(kBytes, set * 0x0001000100010001));
  ForEachWord<std::uint8_t>(array, [=](std::size_t i, const std::uint8_t* elements) HWY_ATTR {
    masks[i] &= flip ^ RowsWhere(elements, [table](Bytes some) HWY_ATTR {
                  // A code past 15 gets its top bit set, and so looks up a zero.
                  const Bytes at = hn::SaturatedAdd(some, hn::Set(kBytes, 0x70));
                  return hn::MaskFromVec(hn::TableLookupBytesOr0(table, at));
                });
  });
}

void MatchCodes(const ArrayWords& array, const CodeBits& set, bool invert,
                Word* HWY_RESTRICT masks) {
  const Word flip = invert ? ~Word{0} : 0;
  const CodeBits codes = set;
  // No store to a mask can change these, so they stay in registers.
  std::array<Word, 8> small{};
  std::copy_n(array.width == 1 || set.screens == nullptr ? set.bits : set.screens, 8,
              small.begin());
  if (array.width == 1 && small[0] < 1 << 16 && (small[1] | small[2] | small[3]) == 0) {
    return MatchFirstSixteen(array, small[0], flip, masks);
  }
  ByNarrowWidth(array.width, [&]<class T>(T) HWY_ATTR {
    ForEachWord<T>(array, [=](std::size_t i, const T* elements) HWY_ATTR {
      if constexpr (sizeof(T) == 1) {
        masks[i] &= RowsInSet(elements, small.data()) ^ flip;
      } else if constexpr (sizeof(T) == 2 && kPermutesBytes) {
        masks[i] &= RowsInPages(elements, codes) ^ flip;
      } else {
        Word likely = masks[i];
        if constexpr (sizeof(T) == 2) {
          if (codes.screens != nullptr) likely &= RowsInScreens(elements, small.data());
        }
        masks[i] &= RowsInBits(elements, likely, codes.bits) ^ flip;
      }
    });
  });
}

// Calls step(lane, bits) for each vector of a word. Loading a byte is quicker than shifting it
// down.
template <class D, class Step>
HWY_INLINE void ForEachPart(D d, const Word& mask, Step step) {
  const Word whole = mask;
#pragma GCC unroll 16
  for (std::size_t lane = 0; lane < 64; lane += hn::MaxLanes(d)) {
    step(lane, hn::MaxLanes(d) == 8 ? reinterpret_cast<const std::uint8_t*>(&mask)[lane / 8]
                                    : whole >> lane);
  }
}

// Writes a word's chosen elements plus `first` as `Out`, and returns where they end.
template <class Out, class T>
HWY_INLINE Out* ChooseWord(const T* elements, const Word& mask, Out* out, Out first = 0) {
  if (const Lanes<Out> d; !kPermutesBytes && mask == ~Word{0}) {
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
      hn::StoreU(hn::Add(LoadWidened(d, elements + lane), hn::Set(d, first)), d, out + lane);
    }
    return out + 64;
  }
  const ChosenLanes<Out> d;
  ForEachPart(d, mask, [&](std::size_t lane, Word bits) HWY_ATTR {
    out += StoreChosen(d, hn::Add(LoadWidened(d, elements + lane), hn::Set(d, first)), bits, out);
  });
  return out;
}

template <class T>
HWY_INLINE void Widen(const T* narrow, std::size_t n, std::uint32_t* out) {
  for (std::size_t first = 0; first < n; first += 32) {
    for (std::size_t i = 0; i < 32; i += hn::MaxLanes(kNumbers)) {
      hn::StoreU(LoadWidened(kNumbers, narrow + first + i), kNumbers, out + first + i);
    }
  }
}

// Where narrow elements can be compressed, only the chosen ones are widened.
template <class T>
using Chosen = std::conditional_t<kPermutesBytes || HWY_TARGET == HWY_AVX2, T, std::uint32_t>;

// `choose` is given each word's number, its elements and where to write. It returns the new end.
template <class Element, class Narrow, class ChooseOne>
HWY_INLINE std::size_t ChooseAll(const ArrayWords& array, std::uint32_t* out, ChooseOne choose) {
  if constexpr (sizeof(Narrow) == sizeof(*out)) {
    std::uint32_t* end = out;
    ForEachFetched<Element>(array, [&](std::size_t i, const Element* elements)
                                       HWY_ATTR { end = choose(i, elements, end); });
    return end - out;
  } else {
    constexpr std::size_t kRoom = 2048;
    HWY_ALIGN std::array<Narrow, kRoom + 128> narrow;  // NOLINT(*-member-init)
    Narrow* end = narrow.data();
    std::size_t count = 0;
    const auto widen = [&]() HWY_ATTR {
      Widen(narrow.data(), end - narrow.data(), out + count);
      count += std::exchange(end, narrow.data()) - narrow.data();
    };
    ForEachFetched<Element>(array, [&](std::size_t i, const Element* elements) HWY_ATTR {
      end = choose(i, elements, end);
      if (end >= &narrow[kRoom]) widen();
    });
    widen();
    return count;
  }
}

std::size_t ChooseNumbers(const ArrayWords& array, const Word* masks, std::uint32_t* out) {
  return ByNarrowWidth(array.width, [&]<class T>(T) HWY_ATTR {
    return ChooseAll<T, Chosen<T>>(array, out,
                                   [masks](std::size_t i, const T* elements, auto* to)
                                       HWY_ATTR { return ChooseWord(elements, masks[i], to); });
  });
}

std::size_t ChooseValues(const ArrayWords& array, const Word* masks, std::int64_t* out) {
  std::int64_t* end = out;
  ForEachFetched<std::int64_t>(array, [&](std::size_t i, const std::int64_t* elements)
                                          HWY_ATTR { end = ChooseWord(elements, masks[i], end); });
  return end - out;
}

template <class Out>
HWY_INLINE std::size_t ChooseEntitiesAs(const ArrayWords& array, const Word* masks,
                                        std::uint32_t* out) {
  return ChooseAll<std::uint8_t, Out>(
      array, out,
      [masks, tiles = array.tiles](std::size_t i, const std::uint8_t* places, Out* to)
          HWY_ATTR { return ChooseWord<Out>(places, masks[i], to, kTileEntities * tiles[i]); });
}

std::size_t ChooseEntities(const ArrayWords& array, const Word* masks, std::uint32_t* out) {
  if (array.tiles[array.size - 1] < (1 << 16) / kTileEntities) {
    return ChooseEntitiesAs<Chosen<std::uint16_t>>(array, masks, out);
  }
  return ChooseEntitiesAs<std::uint32_t>(array, masks, out);
}

// Looks places up among a tile's elements. Requires: vectors of 64 bytes.
template <class T, class V>
HWY_INLINE V OfPlaces(const T* tile, V places) {
  const Lanes<T> d;
  constexpr std::size_t kPair = 2 * hn::MaxLanes(d);
  const auto at = hn::IndicesFromVec(d, hn::And(places, hn::Set(d, kPair - 1)));
  const auto in_pair = [&](std::size_t first) HWY_ATTR {
    return hn::TwoTablesLookupLanes(d, hn::LoadU(d, tile + first),
                                    hn::LoadU(d, tile + first + (kPair / 2)), at);
  };
  V found = in_pair(0);
  for (std::size_t first = kPair; first < kTileEntities; first += kPair) {
    found = hn::IfThenElse(hn::Lt(places, hn::Set(d, first)), found, in_pair(first));
  }
  return found;
}

std::size_t ChooseByEntity(const ArrayWords& array, const Word* masks, const void* by_entity,
                           std::size_t width, std::uint32_t* out) {
  const auto choose = [&]<class T>(T) HWY_ATTR -> std::size_t {
    if constexpr (kPermutesBytes && sizeof(T) != 0) {
      return ChooseAll<std::uint8_t, T>(
          array, out,
          [=, tiles = array.tiles](std::size_t i, const std::uint8_t* places, T* to) HWY_ATTR {
            const Lanes<T> d;
            const T* tile = static_cast<const T*>(by_entity) + (kTileEntities * tiles[i]);
            const Word mask = masks[i];
            for (std::size_t lane = 0; lane < 64; lane += hn::MaxLanes(d)) {
              to += StoreChosen(d, OfPlaces(tile, LoadWidened(d, places + lane)), mask >> lane, to);
            }
            return to;
          });
    }
    return 0;
  };
  return width == 1 ? choose(std::uint8_t()) : choose(std::uint16_t());
}

bool CanChooseByEntity(std::size_t width) { return kPermutesBytes && width <= 2; }

bool PaysToShuffle(std::size_t rows_a_word) {
  constexpr std::size_t kMostlyWhole = 56;  // Choose just copies a whole word.
  return HWY_TARGET == HWY_AVX2 && rows_a_word < kMostlyWhole;
}

void MakeShuffles(const Word* masks, std::size_t words, WordShuffle* HWY_RESTRICT out) {
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(masks);
  for (fragment::Trickle trickle; WordShuffle& shuffle : std::span(out, words)) {
    trickle.Fetch();
    std::size_t end = 0;
    for (std::size_t part = 0; part < 4; ++part, bytes += 2) {
      const unsigned low = bytes[0];
      const unsigned high = bytes[1];
      const Word later = std::bit_cast<Word>(kByteTables.set_bits[high]) + 0x0808080808080808;
      std::memcpy(&shuffle.order[16 * part], kByteTables.set_bits[low].data(), 8);
      std::memcpy(&shuffle.order[16 * part] + hwy::PopCount(low), &later, 8);
      shuffle.ends[part] = end += hwy::PopCount(low) + hwy::PopCount(high);
    }
  }
}

// Stores the chosen ones of the word's bytes from `lane` on. `out` is where its first goes.
HWY_INLINE void StoreShuffled(Bytes bytes, const WordShuffle& shuffle, std::size_t lane,
                              std::uint8_t* out) {
  const auto moved = hn::TableLookupBytes(bytes, hn::LoadU(kBytes, &shuffle.order[lane]));
  [&]<int... kBlocks>(std::integer_sequence<int, kBlocks...>) HWY_ATTR {
    const auto start = [&](std::size_t part) { return part == 0 ? 0UZ : shuffle.ends[part - 1]; };
    (hn::StoreU(hn::ExtractBlock<kBlocks>(moved), hn::FixedTag<std::uint8_t, 16>(),
                out + start((lane / 16) + kBlocks)),
     ...);
  }(std::make_integer_sequence<int, hn::MaxLanes(kBytes) / 16>());
}

// The low and the high bytes are chosen apart. split(i, elements) gives those of a vector of rows.
template <class T, bool kHasHighs, class Split>
HWY_INLINE std::size_t ShuffleAll(const ArrayWords& array, const WordShuffle* shuffles,
                                  std::uint32_t* HWY_RESTRICT out, Split split) {
  constexpr std::size_t kRoom = 2048;
  HWY_ALIGN std::array<std::uint8_t, kRoom + 128> lows;   // NOLINT(*-member-init)
  HWY_ALIGN std::array<std::uint8_t, kRoom + 128> highs;  // NOLINT(*-member-init)
  std::size_t count = 0;
  std::size_t held = 0;
  const auto widen = [&]() HWY_ATTR {
#pragma GCC unroll 4
    for (std::size_t i = 0; i < held; i += hn::MaxLanes(kNumbers)) {
      auto whole = LoadWidened(kNumbers, &lows[i]);
      if (kHasHighs) whole = hn::Or(whole, hn::ShiftLeft<8>(LoadWidened(kNumbers, &highs[i])));
      hn::StoreU(whole, kNumbers, out + count + i);
    }
    count += std::exchange(held, 0);
  };
  const ArrayWords own = array;
  fragment::Trickle trickle;
  for (std::size_t i = 0; i < own.size; widen()) {
    for (; i < own.size && held < kRoom; held += shuffles[i++].ends.back()) {
      trickle.Fetch();
      const T* elements =
          static_cast<const T*>(own.data) + (64UZ * (own.words[i] - own.first_word));
#pragma GCC unroll 4
      for (std::size_t lane = 0; lane < 64; lane += hn::MaxLanes(kBytes)) {
        const auto [low, high] = split(own, i, elements + lane);
        StoreShuffled(low, shuffles[i], lane, &lows[held]);
        if (kHasHighs) StoreShuffled(high, shuffles[i], lane, &highs[held]);
      }
    }
  }
  return count;
}

std::size_t ChooseShuffled(const ArrayWords& array, const WordShuffle* shuffles, bool as_entities,
                           std::uint32_t* out) {
  const auto with_tile =
      [](const ArrayWords& own, std::size_t i, const std::uint8_t* some)
          HWY_ATTR { return std::array{hn::LoadU(kBytes, some), hn::Set(kBytes, own.tiles[i])}; };
  const auto halved = [](const ArrayWords&, std::size_t, const std::uint16_t* some) HWY_ATTR {
    const Bytes first = hn::BitCast(kBytes, hn::LoadU(kHalves, some));
    const Bytes second = hn::BitCast(kBytes, hn::LoadU(kHalves, some + hn::Lanes(kHalves)));
    return std::array{hn::ConcatEven(kBytes, second, first), hn::ConcatOdd(kBytes, second, first)};
  };
  if (array.width == 2) return ShuffleAll<std::uint16_t, true>(array, shuffles, out, halved);
  return as_entities ? ShuffleAll<std::uint8_t, true>(array, shuffles, out, with_tile)
                     : ShuffleAll<std::uint8_t, false>(array, shuffles, out, with_tile);
}

std::size_t FewRowsAWord() { return kPermutesBytes ? 3 : 5; }

// It lists so many at a time, needed or not, so that the end of a word is predictable.
template <std::size_t kStep>
HWY_INLINE void ListRowsBy(const std::uint32_t* words, const std::uint32_t* tiles,
                           const Word* masks, std::size_t size, std::uint32_t* rows,
                           std::uint32_t* entities) {
  const hn::CappedTag<std::uint32_t, 4> d;
  fragment::Trickle trickle;
  for (std::size_t i = 0, listed = 0; i < size; ++i) {
    trickle.Fetch();
    Word mask = masks[i];
    const std::uint32_t first = 64 * words[i];
    const auto entity = hn::Set(d, kTileEntities * tiles[i]);
    std::size_t at = std::exchange(listed, listed + std::popcount(mask));
    do {
#pragma GCC unroll 16
      for (std::size_t k = 0; k < kStep; ++k, mask &= mask - 1) {
        std::uint32_t row = first + std::countr_zero(mask);
        rows[at + k] = row;
        asm("" ::: "memory");  // Vectors would only be filled a lane at a time.
        if (k % hn::MaxLanes(d) == 0) hn::StoreU(entity, d, entities + at + k);
      }
      at += kStep;
    } while (mask != 0);
  }
}

void ListRows(const std::uint32_t* words, const std::uint32_t* tiles, const Word* masks,
              std::size_t size, std::size_t count, std::uint32_t* rows, std::uint32_t* entities) {
  if (4 * count <= 5 * size) return ListRowsBy<2>(words, tiles, masks, size, rows, entities);
  if (count <= 2 * size) return ListRowsBy<4>(words, tiles, masks, size, rows, entities);
  if (count <= 4 * size) return ListRowsBy<8>(words, tiles, masks, size, rows, entities);
  ListRowsBy<12>(words, tiles, masks, size, rows, entities);
}

void Scale(const std::uint32_t* elements, std::size_t n, std::int64_t base, std::int64_t step,
           std::int64_t* out) {
  const Lanes<std::uint64_t> d;
  const auto scale = [&](auto times_step) HWY_ATTR {
    for (std::size_t i = 0; i < n; i += hn::Lanes(d)) {
      const auto value = hn::Add(times_step(LoadWidened(d, elements + i)), hn::Set(d, base));
      hn::StoreU(hn::BitCast(kValues, value), kValues, out + i);
    }
  };
  if (step == 1) return scale([](auto some) HWY_ATTR { return some; });
  scale([&](auto some) HWY_ATTR { return hn::Mul(some, hn::Set(d, step)); });
}

void Rebase(std::uint32_t* elements, std::size_t n, std::uint32_t offset, std::uint32_t step,
            bool keeps_zeros) {
  for (std::size_t i = 0; i < n; i += hn::Lanes(kNumbers)) {
    const auto some = hn::LoadU(kNumbers, elements + i);
    auto moved = hn::MulAdd(some, hn::Set(kNumbers, step), hn::Set(kNumbers, offset));
    if (keeps_zeros) moved = hn::IfThenZeroElse(hn::Eq(some, hn::Zero(kNumbers)), moved);
    hn::StoreU(moved, kNumbers, elements + i);
  }
}

void FlagPresent(const std::int64_t* HWY_RESTRICT values, std::size_t n, std::int64_t null,
                 std::uint32_t* HWY_RESTRICT flags) {
  for (std::size_t i = 0, end = (n + 15) / 16 * 16; i < end; ++i) {
    flags[i] = values[i] != null ? ~0U : 0;
  }
}

std::size_t ListWords(std::span<const std::uint32_t> tile_ends, std::size_t& next_row,
                      std::size_t most, std::uint32_t* HWY_RESTRICT words,
                      std::uint32_t* HWY_RESTRICT tiles, Word* HWY_RESTRICT masks) {
  std::size_t row = next_row;
  std::size_t size = 0;
  for (std::size_t tile = row == 0 ? 0
                                   : std::ranges::upper_bound(tile_ends, row) - tile_ends.begin();
       tile < tile_ends.size() && size < most; ++tile) {
    const std::size_t first = row / 64;
    const std::size_t end = std::min<std::size_t>(tile_ends[tile], 64 * (first + most - size));
    if (end == row) continue;
    const std::size_t count = fragment::WordsFor(end) - first;
    constexpr std::size_t kStep = 16;
    for (std::size_t i = 0; i < count; i += kStep) {
      for (std::size_t k = i; k < i + kStep; k += hn::MaxLanes(kNumbers)) {
        hn::StoreU(hn::Iota(kNumbers, first + k), kNumbers, words + size + k);
        hn::StoreU(hn::Set(kNumbers, tile), kNumbers, tiles + size + k);
      }
      const Lanes<Word> d;
      for (std::size_t k = i; k < i + kStep; k += hn::MaxLanes(d)) {
        hn::StoreU(hn::Set(d, ~Word{0}), d, masks + size + k);
      }
    }
    const Word from_row = ~Word{0} << (row % 64);
    masks[size] = from_row;
    size += count;
    masks[size - 1] = (count == 1 ? from_row : ~Word{0}) & (~Word{0} >> (-end % 64));
    row = end;
  }
  next_row = row;
  return size;
}

std::size_t DropEmptyWords(std::uint32_t* words, std::uint32_t* tiles, Word* masks,
                           std::size_t size) {
  std::size_t i = 0;
  // After a weak condition there are few to drop, or none.
  for (const Lanes<Word> d; i + hn::Lanes(d) <= size; i += hn::Lanes(d)) {
    if (!hn::AllFalse(d, hn::Eq(hn::LoadU(d, masks + i), hn::Zero(d)))) break;
  }
  std::size_t kept = i;
  if constexpr (HWY_TARGET <= HWY_AVX2) {
    const Lanes<Word> d;
    const hn::CappedTag<std::uint32_t, 8> narrow;
    for (; i + 8 <= size; i += 8) {
      const std::size_t first = kept;
      Word used = 0;
      for (std::size_t lane = 0; lane < 8; lane += hn::MaxLanes(d)) {
        const auto some = hn::LoadU(d, masks + i + lane);
        const Word own = WordFromMask(d, hn::Ne(some, hn::Zero(d)));
        kept += StoreChosen(d, some, own, masks + kept);
        used |= own << lane;
      }
      StoreChosen(narrow, hn::LoadU(narrow, words + i), used, words + first);
      StoreChosen(narrow, hn::LoadU(narrow, tiles + i), used, tiles + first);
    }
  }
  for (; i < size; ++i) {
    const Word mask = masks[i];
    words[kept] = words[i];
    tiles[kept] = tiles[i];
    masks[kept] = mask;
    kept += mask != 0 ? 1 : 0;
  }
  return kept;
}

}  // namespace shellcube::query::scan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query::scan {
namespace {

HWY_EXPORT(MatchRanges);
HWY_EXPORT(MatchCodes);
HWY_EXPORT(MatchEntities);
HWY_EXPORT(ChooseNumbers);
HWY_EXPORT(ChooseValues);
HWY_EXPORT(ChooseEntities);
HWY_EXPORT(ChooseByEntity);
HWY_EXPORT(CanChooseByEntity);
HWY_EXPORT(FewRowsAWord);
HWY_EXPORT(ListRows);
HWY_EXPORT(PaysToShuffle);
HWY_EXPORT(MakeShuffles);
HWY_EXPORT(ChooseShuffled);
HWY_EXPORT(Scale);
HWY_EXPORT(Rebase);
HWY_EXPORT(FlagPresent);
HWY_EXPORT(ListWords);
HWY_EXPORT(DropEmptyWords);

// A loop that only loads keeps the most misses in flight, and beats the processors' gathers.
template <class T, class Out>
void PickAs(const void* data, std::span<const std::uint32_t> rows, std::uint32_t first_row,
            Out* __restrict out) {
  // The compiler would subtract for each row.
  auto origin = reinterpret_cast<std::uintptr_t>(data) - (sizeof(T) * first_row);
  asm("" : "+r"(origin));
  fragment::WhileFetching(rows.size(), [=](std::size_t i) {
    out[i] = *reinterpret_cast<const T*>(origin + (sizeof(T) * rows[i]));
    asm("" ::: "memory");  // Keeps the compiler from filling vectors a lane at a time.
  });
}

}  // namespace

void MatchRanges(const ArrayWords& array, std::span<const ElementRange> ranges, bool invert,
                 Word* masks) {
  HWY_DYNAMIC_DISPATCH(MatchRanges)(array, ranges, invert, masks);
}

void MatchCodes(const ArrayWords& array, const CodeBits& codes, bool invert, Word* masks) {
  HWY_DYNAMIC_DISPATCH(MatchCodes)(array, codes, invert, masks);
}

void MatchEntities(const ArrayWords& array, const Word* entities, Word* masks) {
  HWY_DYNAMIC_DISPATCH(MatchEntities)(array, entities, masks);
}

std::size_t Choose(const ArrayWords& array, const Word* masks, std::uint32_t* out) {
  return HWY_DYNAMIC_DISPATCH(ChooseNumbers)(array, masks, out);
}

std::size_t Choose(const ArrayWords& array, const Word* masks, std::int64_t* out) {
  return HWY_DYNAMIC_DISPATCH(ChooseValues)(array, masks, out);
}

std::size_t ChooseEntities(const ArrayWords& places, const Word* masks, std::uint32_t* out) {
  return HWY_DYNAMIC_DISPATCH(ChooseEntities)(places, masks, out);
}

std::size_t ChooseByEntity(const ArrayWords& places, const Word* masks, const void* by_entity,
                           std::size_t width, std::uint32_t* out) {
  return HWY_DYNAMIC_DISPATCH(ChooseByEntity)(places, masks, by_entity, width, out);
}

bool CanChooseByEntity(std::size_t width) { return HWY_DYNAMIC_DISPATCH(CanChooseByEntity)(width); }

bool PaysToShuffle(std::size_t rows_a_word) {
  return HWY_DYNAMIC_DISPATCH(PaysToShuffle)(rows_a_word);
}

void MakeShuffles(const Word* masks, std::size_t words, WordShuffle* out) {
  HWY_DYNAMIC_DISPATCH(MakeShuffles)(masks, words, out);
}

std::size_t ChooseShuffled(const ArrayWords& array, const WordShuffle* shuffles, bool as_entities,
                           std::uint32_t* out) {
  return HWY_DYNAMIC_DISPATCH(ChooseShuffled)(array, shuffles, as_entities, out);
}

std::size_t FewRowsAWord() { return HWY_DYNAMIC_DISPATCH(FewRowsAWord)(); }

void ListRows(const std::uint32_t* words, const std::uint32_t* tiles, const Word* masks,
              std::size_t size, std::size_t count, std::uint32_t* rows, std::uint32_t* entities) {
  HWY_DYNAMIC_DISPATCH(ListRows)(words, tiles, masks, size, count, rows, entities);
}

void Pick(const void* data, std::size_t width, std::span<const std::uint32_t> rows,
          std::uint32_t first_row, std::uint32_t* out) {
  if (width == 1) return PickAs<std::uint8_t>(data, rows, first_row, out);
  if (width == 2) return PickAs<std::uint16_t>(data, rows, first_row, out);
  PickAs<std::uint32_t>(data, rows, first_row, out);
}

void Pick(const void* data, std::span<const std::uint32_t> rows, std::uint32_t first_row,
          std::int64_t* out) {
  PickAs<std::int64_t>(data, rows, first_row, out);
}

void Scale(const std::uint32_t* elements, std::size_t n, std::int64_t base, std::int64_t step,
           std::int64_t* out) {
  HWY_DYNAMIC_DISPATCH(Scale)(elements, n, base, step, out);
}

void Rebase(std::uint32_t* elements, std::size_t n, std::uint32_t offset, std::uint32_t step,
            bool keeps_zeros) {
  HWY_DYNAMIC_DISPATCH(Rebase)(elements, n, offset, step, keeps_zeros);
}

void FlagPresent(const std::int64_t* values, std::size_t n, std::int64_t null,
                 std::uint32_t* flags) {
  HWY_DYNAMIC_DISPATCH(FlagPresent)(values, n, null, flags);
}

std::size_t ListWords(std::span<const std::uint32_t> tile_ends, std::size_t& row, std::size_t most,
                      std::uint32_t* words, std::uint32_t* tiles, Word* masks) {
  return HWY_DYNAMIC_DISPATCH(ListWords)(tile_ends, row, most, words, tiles, masks);
}

std::size_t DropEmptyWords(std::uint32_t* words, std::uint32_t* tiles, Word* masks,
                           std::size_t size) {
  return HWY_DYNAMIC_DISPATCH(DropEmptyWords)(words, tiles, masks, size);
}

}  // namespace shellcube::query::scan
#endif
