#include "fragment/planes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "fragment/unpacked.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fragment/planes.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::fragment::HWY_NAMESPACE {
// NOLINTBEGIN(*-member-init): the arrays on the stack are written before they are read.

template <class T>
struct alignas(64) BlockOf : std::array<T, kBlockRows + kSpareBytes> {};
using Byte = std::uint8_t;

constexpr bool kExpandsBytes = HWY_TARGET <= HWY_AVX3_DL;
alignas(64) constexpr std::array<Byte, kBlockRows + kSpareBytes> kZeros{};

// Bit b of in[p][j] becomes bit p of out[b][j]. The last vector goes first, so where the outputs
// are side by side, what it writes past the end of one is then overwritten.
HWY_NOINLINE void Transpose(const std::array<const Byte*, 8> in, const std::array<Byte*, 8> out,
                            std::size_t bytes) {
  const Lanes<Byte> d;
  const Lanes<std::uint64_t> wide;
  const auto trade = [&]<int kShift>(auto& a, auto& b, std::uint64_t low) HWY_ATTR {
    const auto mask = hn::Set(wide, low);
    if constexpr (HWY_TARGET <= HWY_AVX3) {
      const auto old = a;
      a = hn::BitwiseIfThenElse(mask, a, hn::ShiftLeft<kShift>(b));
      b = hn::BitwiseIfThenElse(mask, hn::ShiftRight<kShift>(old), b);
    } else {
      const auto changes = hn::And(hn::Xor(hn::ShiftRight<kShift>(a), b), mask);
      a = hn::Xor(a, hn::ShiftLeft<kShift>(changes));
      b = hn::Xor(b, changes);
    }
  };
  for (std::size_t at = (bytes + hn::Lanes(d) - 1) / hn::Lanes(d) * hn::Lanes(d); at != 0;) {
    at -= hn::Lanes(d);
    hn::Vec<decltype(wide)> v[8];  // NOLINT(*-avoid-c-arrays): std::array drops the attributes.
#pragma GCC unroll 8
    for (int i = 0; i < 8; ++i) v[i] = hn::BitCast(wide, hn::LoadU(d, in[i] + at));
#pragma GCC unroll 4
    for (int i = 0; i < 4; ++i) trade.operator()<4>(v[i], v[i + 4], 0x0f0f0f0f0f0f0f0f);
#pragma GCC unroll 4
    for (int i = 0; i < 4; ++i) {
      trade.operator()<2>(v[i + (i & 2)], v[i + (i & 2) + 2], 0x3333333333333333);
    }
#pragma GCC unroll 4
    for (int i = 0; i < 8; i += 2) trade.operator()<1>(v[i], v[i + 1], 0x5555555555555555);
#pragma GCC unroll 8
    for (int i = 0; i < 8; ++i) hn::StoreU(hn::BitCast(d, v[i]), d, out[i] + at);
  }
}

template <class T>
HWY_INLINE void Split(const T* HWY_RESTRICT numbers, std::size_t count, unsigned low, unsigned bits,
                      Byte* out) {
  const std::size_t stride = PlaneBytes(count);
  const Lanes<T> d;
  const hn::Rebind<Byte, decltype(d)> narrow;
  BlockOf<Byte> bytes;
  BlockOf<Byte> unwanted;
  for (unsigned done = 0; done < bits; done += 8) {
    const auto shift = static_cast<int>(low + done);
    std::size_t i = 0;
    for (; i + hn::Lanes(d) <= count; i += hn::Lanes(d)) {
      const auto shifted = hn::ShiftRightSame(hn::LoadU(d, numbers + i), shift);
      hn::StoreU(hn::TruncateTo(narrow, shifted), narrow, &bytes[i]);
    }
    for (; i < count; ++i) bytes[i] = numbers[i] >> shift;
    std::memset(&bytes[count], 0, kSpareBytes);
    std::array<const Byte*, 8> from;
    std::array<Byte*, 8> to;
    for (unsigned bit = 0; bit < 8; ++bit) {
      from[bit] = &bytes[bit * stride];
      to[bit] = done + bit < bits ? out + ((done + bit) * stride) : unwanted.data();
    }
    Transpose(from, to, stride);
  }
}

void Split32(const std::uint32_t* numbers, std::size_t n, unsigned low, unsigned bits, Byte* out) {
  Split(numbers, n, low, bits, out);
}
void Split64(const std::uint64_t* numbers, std::size_t n, unsigned low, unsigned bits, Byte* out) {
  Split(numbers, n, low, bits, out);
}

void JoinPlanes(const PackedBlock& block, std::size_t index, Byte* out) {
  const std::size_t stride = PlaneBytes(block.count);
  std::array<const Byte*, 8> from;
  std::array<Byte*, 8> to;
  for (std::size_t bit = 0; bit < 8; ++bit) {
    const std::size_t plane = (8 * index) + bit;
    from[bit] = plane < block.planes.size() ? block.planes[plane] : kZeros.data();
    to[bit] = out + (bit * stride);
  }
  Transpose(from, to, stride);
  std::memset(out + (8 * stride), 0, 64);
}

template <class Use>
HWY_INLINE void EachWord(Word words, Use use) {
  for (; words != 0; words &= words - 1) use(64UZ * std::countr_zero(words));
}

// Requires: each of `in` is below `size`.
HWY_INLINE void LookUpBytes(const Byte* table, std::size_t size, const Byte* in, Word words,
                            Byte* out) {
  const Lanes<Byte> d;
  const auto each = [&](auto look_up) HWY_ATTR {
    EachWord(words, [&](std::size_t row) HWY_ATTR {
      for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
        hn::StoreU(look_up(hn::LoadU(d, in + row + lane)), d, out + row + lane);
      }
    });
  };
  if (size <= 16) {
    const auto all = hn::LoadDup128(d, table);
    return each([&](auto places) HWY_ATTR { return hn::TableLookupBytes(all, places); });
  }
#if HWY_TARGET <= HWY_AVX3_DL
  const auto a = hn::LoadU(d, table);
  const auto b = hn::LoadU(d, table + 64);
  const auto c = hn::LoadU(d, table + 128);
  const auto e = hn::LoadU(d, table + 192);
  each([&](auto places) HWY_ATTR {
    const auto within = hn::IndicesFromVec(d, hn::And(places, hn::Set(d, 127)));
    return hn::IfThenElse(hn::TestBit(places, hn::Set(d, 128)),
                          hn::TwoTablesLookupLanes(d, c, e, within),
                          hn::TwoTablesLookupLanes(d, a, b, within));
  });
#else
  each([&](auto places) HWY_ATTR {
    auto found = hn::Zero(d);
    // A place outside these 16 gains its top bit, and so gives 0.
#pragma GCC unroll 2
    for (std::size_t first = 0; first < size; first += 16) {
      const auto within = hn::SaturatedAdd(places, hn::Set(d, 0x70));
      found = hn::Or(found, hn::TableLookupBytesOr0(hn::LoadDup128(d, table + first), within));
      places = hn::Sub(places, hn::Set(d, 16));
    }
    return found;
  });
#endif
}

// Joins the first `count` bytes of each number.
template <class T>
HWY_INLINE void JoinBytes(const BlockOf<Byte>* bytes, std::size_t count, T base, Word words,
                          T* HWY_RESTRICT out) {
  const Lanes<Byte> d;
  std::array<const Byte*, sizeof(T)> from;
  for (std::size_t byte = 0; byte < sizeof(T); ++byte) {
    from[byte] = byte < count ? bytes[byte].data() : kZeros.data();
  }
  const auto join = [&](std::size_t row, std::size_t first, void* joined) HWY_ATTR {
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
      const auto load = [&](std::size_t byte)
                            HWY_ATTR { return hn::LoadU(d, from[first + byte] + row + lane); };
      auto* to = static_cast<Byte*>(joined);
      if constexpr (sizeof(T) == 2) {
        hn::StoreInterleaved2(load(0), load(1), d, to + (2 * lane));
      } else {
        hn::StoreInterleaved4(load(0), load(1), load(2), load(3), d, to + (4 * lane));
      }
    }
  };
  EachWord(words, [&](std::size_t row) HWY_ATTR {
    if constexpr (sizeof(T) < 8) {
      join(row, 0, out + row);
    } else {
      alignas(64) std::array<std::array<std::uint32_t, 64>, 2> halves;
      join(row, 0, halves[0].data());
      join(row, 4, halves[1].data());
      const Lanes<T> wide;
#pragma GCC unroll 8
      for (std::size_t at = 0; at < 64; at += hn::Lanes(wide)) {
        const auto number = hn::Or(LoadWidened(wide, &halves[0][at]),
                                   hn::ShiftLeft<32>(LoadWidened(wide, &halves[1][at])));
        hn::StoreU(hn::Add(number, hn::Set(wide, base)), wide, out + row + at);
      }
    }
  });
}

template <class Place, class T>
HWY_INLINE void LookUpWide(const BlockOf<Byte>* bytes, std::size_t count, const T* table,
                           Word words, T* HWY_RESTRICT out) {
  BlockOf<Place> places;
  JoinBytes<Place>(bytes, count, 0, words, places.data());
  EachWord(words, [&](std::size_t row) HWY_ATTR {
#pragma GCC unroll 64
    for (std::size_t at = 0; at < 64; ++at) {
      T found = table[places[row + at]];
      asm("" : "+r"(found));  // Gathers and insertions are slower than this.
      out[row + at] = found;
    }
  });
}

// The elements of the numbers in the planes, for the given words of them.
template <class T>
HWY_INLINE void Elements(const PackedBlock& block, Word words, T* HWY_RESTRICT out) {
  const std::size_t count = std::max(PlaneBytes(block.planes.size()), 1UZ);
  if constexpr (sizeof(T) == 1) {
    if (count == 1) {
      HWY_NAMESPACE::JoinPlanes(block, 0, out);
      if (block.table == nullptr) return;
      return LookUpBytes(block.table_bytes, 1UZ << block.planes.size(), out, words, out);
    }
  }
  std::array<BlockOf<Byte>, std::max(sizeof(T), 3UZ)> bytes;
  for (std::size_t byte = 0; byte < count; ++byte)
    HWY_NAMESPACE::JoinPlanes(block, byte, bytes[byte].data());
  const auto* table = static_cast<const T*>(block.table);
  if (table != nullptr && count > 2) {
    return LookUpWide<std::uint32_t>(bytes.data(), count, table, words, out);
  }
  if (table != nullptr && count > 1) {
    return LookUpWide<std::uint16_t>(bytes.data(), 2, table, words, out);
  }
  if constexpr (sizeof(T) > 1) {
    if (table == nullptr) return JoinBytes<T>(bytes.data(), count, block.base, words, out);
    for (std::size_t byte = sizeof(T); byte-- > 0;) {
      LookUpBytes(block.table_bytes + (256 * byte), 1UZ << block.planes.size(), bytes[0].data(),
                  words, bytes[byte].data());
    }
    JoinBytes<T>(bytes.data(), sizeof(T), 0, words, out);
  }
}

// For each byte of a bitmap, the shuffle that spreads elements to its set bits.
template <class T>
constexpr auto kSpreads = [] {
  std::array<std::array<Byte, 8 * sizeof(T)>, 256> all{};
  for (std::size_t bits = 0; bits < 256; ++bits) {
    for (std::size_t byte = 0; byte < 8 * sizeof(T); ++byte) {
      const std::size_t row = byte / sizeof(T);
      const std::size_t from = (kByteTables.set_before[bits][row] * sizeof(T)) + (byte % sizeof(T));
      all[bits][byte] = ((bits >> row) & 1) != 0 ? from : 0x80;
    }
  }
  return all;
}();

template <class T>
HWY_INLINE void ScatterWord(const T* in, Word present, T other, T* HWY_RESTRICT out) {
  const Lanes<T> d;
  for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
    hn::StoreU(hn::Set(d, other), d, out + lane);
  }
  for (; present != 0; present &= present - 1) out[std::countr_zero(present)] = *in++;
}

// Gives the rows that are present the next of `in`.
template <class T>
HWY_INLINE void ExpandWord(const T* in, Word present, T other, T* HWY_RESTRICT out) {
  if constexpr (kExpandsBytes) {
    const Lanes<T> d;
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
      const auto mask = MaskFromWord(d, present >> lane);
      hn::StoreU(hn::IfThenElse(mask, hn::Expand(hn::LoadU(d, in), mask), hn::Set(d, other)), d,
                 out + lane);
      in += CountChosen(d, present >> lane);
    }
  } else if constexpr (sizeof(T) <= 2 && HWY_TARGET != HWY_SCALAR) {
    const hn::FixedTag<T, 8> d;
    const hn::FixedTag<Byte, 8 * sizeof(T)> bytes;
    const auto fill = hn::Set(d, other);
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < 64; lane += 8) {
      const auto bits = static_cast<Byte>(present >> lane);
      const auto spread =
          hn::TableLookupBytesOr0(hn::BitCast(bytes, hn::Xor(hn::LoadU(d, in), fill)),
                                  hn::LoadU(bytes, kSpreads<T>[bits].data()));
      hn::StoreU(hn::Xor(hn::BitCast(d, spread), fill), d, out + lane);
      in += hwy::PopCount(bits);
    }
  } else if constexpr (HWY_TARGET == HWY_AVX2) {
    const Lanes<T> d;
    const hn::Repartition<std::uint32_t, decltype(d)> halves;
    // Each of four bits, twice.
    static constexpr std::array<Byte, 16> kDoubled{0x00, 0x03, 0x0c, 0x0f, 0x30, 0x33, 0x3c, 0x3f,
                                                   0xc0, 0xc3, 0xcc, 0xcf, 0xf0, 0xf3, 0xfc, 0xff};
#pragma GCC unroll 16
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
      const Word bits = present >> lane;
      const auto spread =
          Rearrange(halves, hn::BitCast(halves, hn::LoadU(d, in)), kByteTables.set_before,
                    sizeof(T) == 4 ? bits : kDoubled[bits % 16]);
      hn::StoreU(hn::IfThenElse(MaskFromWord(d, bits), hn::BitCast(d, spread), hn::Set(d, other)),
                 d, out + lane);
      in += CountChosen(d, bits);
    }
  } else {
    ScatterWord(in, present, other, out);
  }
}

constexpr Word FirstWords(std::size_t rows) {
  return rows == 0 ? 0 : ~Word{0} >> (64 - WordsFor(rows));
}

template <class T>
HWY_INLINE Word UnpackAs(const PackedBlock& block, Word words, T* HWY_RESTRICT out) {
  // Where a word costs next to nothing, doing all at once saves a second call.
  const bool is_quick = sizeof(T) == 1 && block.planes.size() <= 8;
  if (is_quick && block.present == nullptr) words = ~Word{0};
  words &= FirstWords(block.rows);
  if (block.present == nullptr) {
    Elements(block, words, out);
    return words;
  }
  BlockOf<T> elements;
  Elements(block, FirstWords(block.count), elements.data());
  const T other = block.table != nullptr ? static_cast<const T*>(block.table)[block.common]
                                         : static_cast<T>(block.common + block.base);
  const T* in = elements.data();
  const Word* present = block.present;
  for (std::size_t word = 0, end = std::bit_width(words); word < end; ++word) {
    if (((words >> word) & 1) != 0) ExpandWord(in, present[word], other, out + (64 * word));
    in += hwy::PopCount(present[word]);
  }
  return words;
}

Word UnpackBlock(const PackedBlock& block, Word words, std::size_t width, void* out) {
  if (width == 1) return UnpackAs(block, words, static_cast<std::uint8_t*>(out));
  if (width == 2) return UnpackAs(block, words, static_cast<std::uint16_t*>(out));
  if (width == 4) return UnpackAs(block, words, static_cast<std::uint32_t*>(out));
  return UnpackAs(block, words, static_cast<std::uint64_t*>(out));
}

std::size_t UnpackBitmap(const Byte* packed, std::size_t words, Word* out) {
  const Byte* in = packed + words;
  for (std::size_t first = 0; first < words; first += 8) {
    Word present = 0;
    std::memcpy(&present, packed + first, sizeof present);
    if (words - first < 8) present &= (Word{1} << (8 * (words - first))) - 1;
    ExpandWord<Byte>(in, present, 0, reinterpret_cast<Byte*>(out + first));
    in += hwy::PopCount(present);
  }
  return in - packed;
}

std::size_t PackBitmap(const Word* words, std::size_t count, Byte* HWY_RESTRICT out) {
  const hn::CappedTag<Byte, 8> d;
  Byte* at = out + count;
  for (std::size_t word = 0; word < count; ++word) {
    const auto* bytes = reinterpret_cast<const Byte*>(words + word);
    Word present = 0;
    for (std::size_t lane = 0; lane < 8; lane += hn::Lanes(d)) {
      const auto some = hn::LoadU(d, bytes + lane);
      const Word set = WordFromMask(d, hn::Ne(some, hn::Zero(d)));
      hn::StoreU(hn::TableLookupBytes(some, hn::LoadU(d, kByteTables.set_bits[set].data())), d, at);
      at += hwy::PopCount(set);
      present |= set << lane;
    }
    out[word] = present;
  }
  return at - out;
}

// NOLINTEND(*-member-init)
}  // namespace shellcube::fragment::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::fragment {
namespace {
HWY_EXPORT(Split32);
HWY_EXPORT(Split64);
HWY_EXPORT(JoinPlanes);
HWY_EXPORT(UnpackBlock);
HWY_EXPORT(PackBitmap);
HWY_EXPORT(UnpackBitmap);
}  // namespace

void ToPlanes(std::span<const std::uint32_t> numbers, unsigned low, unsigned bits,
              std::uint8_t* out) {
  HWY_DYNAMIC_DISPATCH(Split32)(numbers.data(), numbers.size(), low, bits, out);
}

void ToPlanes(std::span<const std::uint64_t> numbers, unsigned low, unsigned bits,
              std::uint8_t* out) {
  HWY_DYNAMIC_DISPATCH(Split64)(numbers.data(), numbers.size(), low, bits, out);
}

void JoinPlanes(const PackedBlock& block, std::size_t index, std::uint8_t* out) {
  HWY_DYNAMIC_DISPATCH(JoinPlanes)(block, index, out);
}

Word UnpackBlock(const PackedBlock& block, Word words, std::size_t width, void* out) {
  return HWY_DYNAMIC_DISPATCH(UnpackBlock)(block, words, width, out);
}

std::size_t PackBitmap(std::span<const Word> words, std::uint8_t* out) {
  return HWY_DYNAMIC_DISPATCH(PackBitmap)(words.data(), words.size(), out);
}

std::size_t UnpackBitmap(const std::uint8_t* packed, std::size_t words, Word* out) {
  return HWY_DYNAMIC_DISPATCH(UnpackBitmap)(packed, words, out);
}

}  // namespace shellcube::fragment
#endif
