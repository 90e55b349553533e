#include "fragment/plane_match.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "fragment/unpacked.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fragment/plane_match.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::fragment::HWY_NAMESPACE {
namespace {
// NOLINTBEGIN(*-member-init): the arrays on the stack are written before they are read.

using Byte = std::uint8_t;

// So many vectors of a plane go through each step together, which hides the step's branch.
constexpr std::size_t kTogether = 4;
using PlaneLanes = hn::CappedTag<Byte, kSpareBytes / kTogether>;

template <class Step>
HWY_INLINE void EachOfThem(Step step) {
#pragma GCC unroll 4
  for (std::size_t i = 0; i < kTogether; ++i) step(i);
}

// Adds the numbers in the range to `out`, which is ordered as a plane is.
HWY_INLINE void AddRange(const PackedBlock& block, NumberSet::Range range, Byte* HWY_RESTRICT out) {
  const PlaneLanes d;
  const auto [low, high] = range;
  const int differing = std::bit_width(low ^ high);
  for (std::size_t at = 0; at < PlaneBytes(block.count); at += kTogether * hn::Lanes(d)) {
    const auto load = [&](int bit, std::size_t i) HWY_ATTR {
      return hn::LoadU(d, block.planes[bit] + at + (i * hn::Lanes(d)));
    };
    // NOLINTBEGIN(*-avoid-c-arrays): std::array drops the attributes.
    hn::Vec<PlaneLanes> from_low[kTogether];
    hn::Vec<PlaneLanes> outside[kTogether];
    // NOLINTEND(*-avoid-c-arrays)
    // Each bit in which a number differs from the bound overrules the lower ones.
    const auto compare = [&](std::uint32_t bound, int bit, Byte if_equal, auto& above) HWY_ATTR {
      EachOfThem([&](std::size_t i) HWY_ATTR { above[i] = hn::Set(d, if_equal); });
      for (; bit < differing; ++bit) {
        if (((bound >> bit) & 1) != 0) {
          EachOfThem([&](std::size_t i) HWY_ATTR { above[i] = hn::And(above[i], load(bit, i)); });
        } else {
          EachOfThem([&](std::size_t i) HWY_ATTR { above[i] = hn::Or(above[i], load(bit, i)); });
        }
      }
    };
    compare(low, std::countr_zero(low), 0xff, from_low);
    compare(high, std::countr_one(high), 0, outside);
    for (int bit = differing; bit < std::ssize(block.planes); ++bit) {
      const auto shared = hn::Set(d, static_cast<Byte>(-((low >> bit) & 1)));
      EachOfThem([&](std::size_t i)
                     HWY_ATTR { outside[i] = hn::Or(outside[i], hn::Xor(load(bit, i), shared)); });
    }
    EachOfThem([&](std::size_t i) HWY_ATTR {
      Byte* to = out + at + (i * hn::Lanes(d));
      hn::Store(hn::Or(hn::Load(d, to), hn::AndNot(outside[i], from_low[i])), d, to);
    });
  }
}

// `test` gives the mask of the vector of bytes that begins at a lane.
template <class Test>
HWY_INLINE Word WordWhere(Test test) {
  const Lanes<Byte> d;
  Word word = 0;
#pragma GCC unroll 4
  for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
    word |= WordFromMask(d, test(lane)) << lane;
  }
  return word;
}

// What each eighth writes past its end, the next overwrites.
HWY_INLINE void ToRowOrder(const Byte* plane, std::size_t stride, Word* HWY_RESTRICT out) {
  const Lanes<Byte> d;
  out[0] = 0;
  for (std::size_t bit = 0; bit < 8; ++bit) {
    Byte* to = reinterpret_cast<Byte*>(out) + (bit * stride / 8);
    const std::size_t shift = bit * stride % 8;
    Word carried = *to & ((1U << shift) - 1);
    const auto put = [&](Word word) {
      carried |= word << shift;
      std::memcpy(to, &carried, sizeof carried);
      to += sizeof carried;
      carried = word >> 1 >> (63 - shift);
    };
    for (std::size_t at = 0; at < stride; at += 64) {
      put(WordWhere([&](std::size_t lane) HWY_ATTR {
        return hn::TestBit(hn::Load(d, plane + at + lane), hn::Set(d, 1U << bit));
      }));
    }
    put(0);
  }
}

HWY_INLINE void MatchRanges(const PackedBlock& block, const NumberSet& set, Word* out) {
  alignas(64) std::array<Byte, PlaneBytes(kBlockRows)> plane{};
  const auto highest = static_cast<std::uint32_t>((Word{1} << block.planes.size()) - 1);
  for (const auto [low, high] : set.ranges) {
    if (low <= highest) AddRange(block, {low, std::min(high, highest)}, plane.data());
  }
  ToRowOrder(plane.data(), PlaneBytes(block.count), out);
}

HWY_INLINE auto Passes(const NumberSet::Screen& screen, hn::Vec<Lanes<Byte>> bytes) {
  const Lanes<Byte> d;
  const auto* halves = reinterpret_cast<const Byte*>(screen.data());
  // A place outside a half gains its top bit, and so gives 0.
  const auto places = hn::ShiftRight<3>(bytes);
  const auto eights = hn::Or(
      hn::TableLookupBytesOr0(hn::LoadDup128(d, halves), hn::Add(places, hn::Set(d, 0x70))),
      hn::TableLookupBytesOr0(hn::LoadDup128(d, halves + 16), hn::Sub(places, hn::Set(d, 16))));
  const auto bits = hn::BitCast(d, hn::Set(Lanes<Word>(), 0x8040201008040201));
  return hn::TestBit(eights, hn::TableLookupBytes(bits, hn::And(bytes, hn::Set(d, 7))));
}

HWY_INLINE void MatchListed(const PackedBlock& block, const NumberSet& set, Word* out) {
  const Lanes<Byte> d;
  alignas(64) std::array<Byte, kBlockRows + kSpareBytes> low;
  alignas(64) std::array<Byte, kBlockRows + kSpareBytes> high;
  const std::size_t words = WordsFor(block.count);
  JoinPlanes(block, 0, low.data());
  for (std::size_t word = 0; word < words; ++word) {
    out[word] = WordWhere([&](std::size_t lane) HWY_ATTR {
      return Passes(set.low_bytes, hn::Load(d, &low[(64 * word) + lane]));
    });
  }
  out[words] = 0;
  if (set.bits.size() <= set.low_bytes.size()) return;

  JoinPlanes(block, 1, high.data());
  for (std::size_t word = 0; word < words; ++word) {
    out[word] &= WordWhere([&](std::size_t lane) HWY_ATTR {
      const std::size_t at = (64 * word) + lane;
      const auto mixed = hn::Mul(hn::Load(d, &high[at]), hn::Set(d, NumberSet::kMixer));
      return Passes(set.mixed_bytes, hn::Add(mixed, hn::Load(d, &low[at])));
    });
  }
  std::array<std::uint16_t, kBlockRows + kWriteAhead> doubtful;
  std::array<Word, WordsFor(kBlockRows) + 2> sure{};
  const std::size_t count = fragment::CountBits(out, words);
  if (count == 0) return;
  fragment::Positions(out, words, count, doubtful.data());
  std::fill_n(&doubtful[count], 8, 0);
  const Word* listed = set.bits.data();
  for (std::size_t first = 0; first < count; first += 8) {
    unsigned eight = 0;
#pragma GCC unroll 8
    for (std::size_t i = 8; i > 0; --i) {
      const std::size_t at = doubtful[first + i - 1];
      eight = (2 * eight) + unsigned{TestBit(listed, (256UZ * high[at]) + low[at])};
    }
    reinterpret_cast<Byte*>(sure.data())[first / 8] = eight;
  }
  fragment::Deposit(sure.data(), 0, out, words, out);
}

void MatchBlock(const PackedBlock& block, const NumberSet& set, Word* HWY_RESTRICT out) {
  std::array<Word, WordsFor(kBlockRows) + 8> stored;
  Word* matches = block.present != nullptr ? stored.data() : out;
  set.bits.empty() ? MatchRanges(block, set, matches) : MatchListed(block, set, matches);
  const std::size_t words = WordsFor(block.rows);
  if (block.present != nullptr) {
    fragment::Deposit(matches, 0, block.present, words, out);
    const auto has_common = [&](NumberSet::Range range) {
      return range.low <= block.common && block.common <= range.high;
    };
    if (set.bits.empty() ? std::ranges::any_of(set.ranges, has_common)
                         : TestBit(set.bits.data(), block.common)) {
      for (std::size_t word = 0; word < words; ++word) out[word] |= ~block.present[word];
    }
  }
  for (std::size_t word = 0; set.is_inverted && word < words; ++word) out[word] = ~out[word];
}

// NOLINTEND(*-member-init)
}  // namespace
}  // namespace shellcube::fragment::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::fragment {
namespace {

HWY_EXPORT(MatchBlock);

// Returns false if looking each number up would be quicker.
bool FindRanges(std::span<const Word> bits, unsigned length, NumberSet& set) {
  // Looking up takes about as long as so many steps through a plane.
  const std::size_t most_steps = length <= 8 ? 48 : 160;
  std::size_t steps = 0;
  bool is_inside = false;
  for (std::size_t index = 0; index <= bits.size(); ++index) {
    const Word word = index < bits.size() ? bits[index] : 0;
    for (Word edges = word ^ ((word << 1) | Word{is_inside}); edges != 0; edges &= edges - 1) {
      const auto number = static_cast<std::uint32_t>((64 * index) + std::countr_zero(edges));
      is_inside = !is_inside;
      if (is_inside) {
        set.ranges.push_back({.low = number});
        continue;
      }
      NumberSet::Range& range = set.ranges.back();
      range.high = number - 1;
      steps += length + std::bit_width(range.low ^ range.high);
      if (steps > most_steps) return false;
    }
  }
  return true;
}

}  // namespace

NumberSet NumberSet::Of(WorkVector<Word> bits, unsigned length) {
  const std::size_t numbers = 1UZ << length;
  const Word used = ~Word{0} >> (-numbers % 64);
  bits.resize(WordsFor(numbers));
  bits.back() &= used;
  NumberSet set{.is_inverted = 2 * CountBits(bits.data(), bits.size()) > numbers};
  if (set.is_inverted) {
    for (Word& word : bits) word ^= used;
  }
  if (FindRanges(bits, length, set)) return set;
  set.ranges.clear();
  for (std::size_t index = 0; index < bits.size(); ++index) {
    set.low_bytes.at(index % 4) |= bits[index];
    const auto first = static_cast<std::uint8_t>((64 * index) + (kMixer * (index / 4)));
    set.mixed_bytes.at(first / 64) |= bits[index] << (first % 64);
    set.mixed_bytes.at(((first / 64) + 1) % 4) |= bits[index] >> 1 >> (63 - (first % 64));
  }
  set.bits = std::move(bits);
  return set;
}

void MatchBlock(const PackedBlock& block, const NumberSet& set, Word* out) {
  HWY_DYNAMIC_DISPATCH(MatchBlock)(block, set, out);
}

}  // namespace shellcube::fragment
#endif
