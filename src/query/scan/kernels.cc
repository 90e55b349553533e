#include "query/scan/kernels.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <memory>

#include "base/bytes.h"
#include "base/column.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/scan/kernels.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "fragment/fetch_queue.h"
#include "fragment/mask-inl.h"
#include "query/expression/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::scan::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;
using fragment::HWY_NAMESPACE::Lanes;
using fragment::HWY_NAMESPACE::LoadWidened;
using fragment::HWY_NAMESPACE::WordFromMask;
using query::HWY_NAMESPACE::Decode;
using query::HWY_NAMESPACE::Encode;
using query::HWY_NAMESPACE::Ints;
using query::HWY_NAMESPACE::kDoubles;
using query::HWY_NAMESPACE::kInts;

void MarkWithin(const std::int64_t* values, std::size_t n, Bounds bounds, Word* bits) {
  const auto low = hn::Set(kInts, bounds.low);
  const auto high = hn::Set(kInts, bounds.high);
  for (std::size_t first = 0; first < n; first += 64) {
    Word word = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(kInts)) {
      const auto some = hn::LoadU(kInts, values + first + lane);
      word |= WordFromMask(kInts, hn::And(hn::Ge(some, low), hn::Le(some, high))) << lane;
    }
    bits[first / 64] |= word;
  }
}

void MarkNumbers(const std::uint32_t* numbers, std::size_t n, std::uint32_t low,
                 std::uint32_t count, Word* bits) {
  const Lanes<std::uint32_t> d;
  for (std::size_t first = 0; first < n; first += 64) {
    Word word = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
      const auto past_low = hn::Sub(hn::LoadU(d, numbers + first + lane), hn::Set(d, low));
      word |= WordFromMask(d, hn::Lt(past_low, hn::Set(d, count))) << lane;
    }
    bits[first / 64] = word;
  }
}

void FlagsToBits(const std::uint8_t* flags, std::size_t n, Word* bits) {
  const Lanes<std::uint8_t> d;
  for (std::size_t first = 0; first < n; first += 64) {
    Word word = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
      word |= WordFromMask(d, hn::Ne(hn::LoadU(d, flags + first + lane), hn::Zero(d))) << lane;
    }
    bits[first / 64] = word;
  }
}

void CountIds(const std::uint32_t* ids, std::size_t n, std::span<std::int64_t> counts) {
  const Lanes<std::uint8_t> d;
  const Lanes<std::uint32_t> wide;
  const hn::Rebind<std::uint8_t, decltype(wide)> narrow;
  constexpr std::size_t kBatch = 2048;                     // No byte's tally reaches 256.
  HWY_ALIGN std::array<std::uint8_t, kBatch + 256> bytes;  // NOLINT(*-member-init)
  for (std::size_t first = 0; first < n; first += kBatch) {
    const std::size_t some = std::min(kBatch, n - first);
    for (std::size_t i = 0; i < some; i += hn::Lanes(wide)) {
      hn::StoreU(hn::TruncateTo(narrow, hn::LoadU(wide, ids + first + i)), narrow, &bytes[i]);
    }
    std::fill_n(&bytes[some], 256, 0xff);
    for (std::size_t id = 0; id < counts.size(); ++id) {
      const auto wanted = hn::Set(d, id);
      auto even = hn::Zero(d);
      auto odd = hn::Zero(d);
      for (std::size_t i = 0; i < some; i += 2 * hn::Lanes(d)) {
        even = hn::Sub(even, hn::VecFromMask(d, hn::Eq(hn::Load(d, &bytes[i]), wanted)));
        odd =
            hn::Sub(odd, hn::VecFromMask(d, hn::Eq(hn::Load(d, &bytes[i + hn::Lanes(d)]), wanted)));
      }
      counts[id] += hn::ReduceSum(kInts, hn::BitCast(kInts, hn::SumsOf8(hn::Add(even, odd))));
    }
  }
}

void SetBits(const std::uint32_t* positions, std::size_t n, Word* bits) {
  // Neighbours often share a word, and would wait for one another. Distant rows seldom do.
  constexpr std::size_t kWays = 4;
  const std::size_t part = n / kWays;
  for (std::size_t i = 0; i < part; ++i) {
    if (i % 128 == 0) fragment::FetchSome();
    for (std::size_t way = 0; way < kWays; ++way) fragment::SetBit(bits, positions[way * part + i]);
  }
  for (std::size_t i = kWays * part; i < n; ++i) fragment::SetBit(bits, positions[i]);
}

void SetBitsOfBytes(std::span<const std::uint32_t> positions, std::uint8_t* bits) {
  constexpr std::size_t kStep = 256;
  std::array<std::uint32_t, kStep> bytes;  // NOLINT(*-member-init)
  std::array<std::uint32_t, kStep> masks;  // NOLINT(*-member-init)
  for (std::size_t done = 0; done < positions.size(); done += kStep) {
    const std::size_t some = std::min(kStep, positions.size() - done);
    const std::uint32_t* own = &positions[done];
    for (std::size_t i = 0; i < some; ++i) {
      bytes[i] = own[i] / 8;
      masks[i] = 1U << (own[i] % 8);
    }
    fragment::WhileFetching(some, [&, bits](std::size_t i) { bits[bytes[i]] |= masks[i]; });
  }
}

void TakeFlags(std::uint8_t* flags, std::size_t each, std::span<std::int64_t> counts) {
  const Lanes<std::uint8_t> d;
  for (std::int64_t& count : counts) {
    auto sums = hn::Zero(kInts);
    for (const std::uint8_t* end = flags + each; flags < end; flags += hn::Lanes(d)) {
      sums = hn::Add(sums, hn::BitCast(kInts, hn::SumsOf8(hn::LoadU(d, flags))));
      hn::StoreU(hn::Zero(d), d, flags);
    }
    count += hn::ReduceSum(kInts, sums);
  }
}

void TakeBits(std::uint8_t* bits, std::size_t each, std::span<std::int64_t> counts) {
  const hn::CappedTag<std::uint8_t, 32> d;
  const hn::Repartition<Word, decltype(d)> words;
  for (std::int64_t& count : counts) {
    auto sums = hn::Zero(words);
    for (const std::uint8_t* end = bits + each; bits < end; bits += hn::Lanes(d)) {
      sums = hn::Add(sums, hn::PopulationCount(hn::BitCast(words, hn::LoadU(d, bits))));
      hn::StoreU(hn::Zero(d), d, bits);
    }
    count += static_cast<std::int64_t>(hn::ReduceSum(words, sums));
  }
}

void HashEach(std::span<const std::uint64_t> keys, std::uint64_t seed, int bits,
              std::uint32_t* HWY_RESTRICT out) {
  const std::uint64_t first = Mix(2 * seed) | 1;
  const std::uint64_t second = Mix((2 * seed) + 1) | 1;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    const std::uint64_t mixed = keys[i] * first;
    out[i] = ((mixed ^ (mixed >> 32)) * second) >> (64 - bits);
  }
}

// In registers, entries take a byte each, and the greatest stands for kUnnumbered.
constexpr Lanes<std::uint8_t> kBytes;
constexpr Lanes<std::uint32_t> kNumbers;
constexpr std::uint32_t kMissing = 255;
constexpr std::size_t kMostEntries = HWY_TARGET <= HWY_AVX3_DL ? 1024 : 256;

HWY_INLINE hn::Vec<Lanes<std::uint32_t>> IndexesAt(Indexes indexes, std::size_t i) {
  const auto low = hn::Sub(hn::LoadU(kNumbers, indexes.low + i), hn::Set(kNumbers, indexes.first));
  if (indexes.high == nullptr) return low;
  return hn::MulAdd(hn::LoadU(kNumbers, indexes.high + i), hn::Set(kNumbers, indexes.stride), low);
}

// For processors that look bytes up across a pair of registers.
template <std::size_t kPairs>
HWY_INLINE std::size_t LookUpPairs(const std::uint8_t* entries, Indexes indexes, std::size_t n,
                                   std::uint32_t* out) {
  constexpr std::size_t kPair = 2 * hn::MaxLanes(kBytes);
  std::array<hn::Vec<Lanes<std::uint8_t>>, 2 * kPairs> parts;  // NOLINT(*-member-init)
  for (std::size_t part = 0; part < parts.size(); ++part) {
    parts[part] = hn::Load(kBytes, entries + part * kPair / 2);
  }
  std::size_t done = 0;
  for (; done + hn::Lanes(kNumbers) <= n; done += hn::Lanes(kNumbers)) {
    const auto index = IndexesAt(indexes, done);
    const auto within = hn::IndicesFromVec(
        kBytes, hn::BitCast(kBytes, hn::And(index, hn::Set(kNumbers, kPair - 1))));
    const auto in_pair = [&](std::size_t pair) HWY_ATTR {
      return hn::BitCast(
          kNumbers, hn::TwoTablesLookupLanes(kBytes, parts[2 * pair], parts[2 * pair + 1], within));
    };
    auto found = in_pair(0);
    for (std::size_t pair = 1; pair < kPairs; ++pair) {
      found = hn::IfThenElse(hn::Lt(index, hn::Set(kNumbers, kPair * pair)), found, in_pair(pair));
    }
    found = hn::And(found, hn::Set(kNumbers, kMissing));
    if (!hn::AllFalse(kNumbers, hn::Eq(found, hn::Set(kNumbers, kMissing)))) break;
    hn::StoreU(found, kNumbers, out + done);
  }
  return done;
}

// The others shuffle 16 entries at a time, so the indexes are narrowed to bytes first.
HWY_INLINE std::size_t LookUpSixteens(std::span<const std::uint8_t> entries, Indexes indexes,
                                      std::size_t n, std::uint32_t* out) {
  const Lanes<std::int16_t> halves;
  const std::size_t lanes = hn::Lanes(kNumbers);
  const auto two_at = [&](std::size_t i) HWY_ATTR {
    const Lanes<std::int32_t> d;
    return hn::OrderedDemote2To(halves, hn::BitCast(d, IndexesAt(indexes, i)),
                                hn::BitCast(d, IndexesAt(indexes, i + lanes)));
  };
  std::size_t done = 0;
  for (; done + 4 * lanes <= n; done += 4 * lanes) {
    auto index = hn::OrderedDemote2To(kBytes, two_at(done), two_at(done + 2 * lanes));
    auto found = hn::Zero(kBytes);
    for (std::size_t first = 0; first < entries.size(); first += 16) {
      // An index past 15 gets its top bit set, and so looks up a zero.
      found =
          hn::Or(found, hn::TableLookupBytesOr0(hn::LoadDup128(kBytes, &entries[first]),
                                                hn::SaturatedAdd(index, hn::Set(kBytes, 0x70))));
      index = hn::Sub(index, hn::Set(kBytes, 16));
    }
    if (!hn::AllFalse(kBytes, hn::Eq(found, hn::Set(kBytes, kMissing)))) break;
    HWY_ALIGN std::array<std::uint8_t, 64> bytes;  // NOLINT(*-member-init)
    hn::Store(found, kBytes, bytes.data());
    for (std::size_t i = 0; i < 4 * lanes; i += lanes) {
      hn::StoreU(LoadWidened(kNumbers, &bytes[i]), kNumbers, out + done + i);
    }
  }
  return done;
}

std::optional<std::size_t> LookUpInRegisters(std::span<const std::uint32_t> table, Indexes indexes,
                                             std::size_t n, std::uint32_t* out) {
  if (table.size() > kMostEntries || n < table.size() / 4) return {};
  std::uint32_t numbers = 0;
  for (const std::uint32_t entry : table) numbers = std::max(numbers, entry + 1);
  if (numbers > kMissing) return {};
  HWY_ALIGN std::array<std::uint8_t, kMostEntries> entries{};
  for (std::size_t i = 0; i < table.size(); ++i) entries[i] = table[i];
  if constexpr (HWY_TARGET > HWY_AVX3_DL) {
    return LookUpSixteens({entries.data(), table.size()}, indexes, n, out);
  }
  if (table.size() <= 128) return LookUpPairs<1>(entries.data(), indexes, n, out);
  if (table.size() <= 256) return LookUpPairs<2>(entries.data(), indexes, n, out);
  if (table.size() <= 512) return LookUpPairs<4>(entries.data(), indexes, n, out);
  return LookUpPairs<8>(entries.data(), indexes, n, out);
}

void JoinIndexes(Indexes indexes, std::size_t n, std::uint32_t* out) {
  std::size_t i = 0;
  for (fragment::Trickle trickle; i + 32 <= n; i += 32) {
    trickle.Fetch();
    for (std::size_t lane = 0; lane < 32; lane += hn::MaxLanes(kNumbers)) {
      hn::StoreU(IndexesAt(indexes, i + lane), kNumbers, out + i + lane);
    }
  }
  for (; i < n; i += hn::Lanes(kNumbers)) hn::StoreU(IndexesAt(indexes, i), kNumbers, out + i);
}

// Calls `use` with each vector of values and its position. `pad` stands in past the end.
template <class Use>
HWY_INLINE void ForEachVector(const std::int64_t* values, std::size_t n, std::int64_t pad,
                              Use use) {
  std::size_t i = 0;
  for (fragment::Trickle trickle; i + 16 <= n; i += 16) {
    trickle.Fetch();
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < 16; lane += hn::MaxLanes(kInts)) {
      use(hn::LoadU(kInts, values + i + lane), i + lane);
    }
  }
  for (; i + hn::Lanes(kInts) <= n; i += hn::Lanes(kInts)) use(hn::LoadU(kInts, values + i), i);
  if (i < n) use(hn::LoadNOr(hn::Set(kInts, pad), kInts, values + i, n - i), i);
}

Bounds BoundsOf(const std::int64_t* values, std::size_t n) {
  auto low = hn::Set(kInts, values[0]);
  auto high = low;
  ForEachVector(values, n, values[0], [&](Ints some, std::size_t) HWY_ATTR {
    low = hn::Min(low, some);
    high = hn::Max(high, some);
  });
  return {.low = hn::ReduceMin(kInts, low), .high = hn::ReduceMax(kInts, high)};
}

void DivideToDoubles(std::int64_t* values, std::size_t n, double divisor) {
  const auto by = hn::Set(kDoubles, divisor);
  ForEachVector(values, n, 0, [&](Ints some, std::size_t at) HWY_ATTR {
    const auto quotient = hn::Div(hn::ConvertTo(kDoubles, some), by);
    hn::StoreU(Encode(quotient), kInts, values + at);
  });
}

double DecodeDoubles(const std::int64_t* values, std::size_t n, double* out) {
  auto greatest = hn::Zero(kInts);
  ForEachVector(values, n, 0, [&](Ints some, std::size_t at) HWY_ATTR {
    const auto decoded = Decode(some);
    hn::StoreU(decoded, kDoubles, out + at);
    greatest = hn::Max(greatest, hn::BitCast(kInts, hn::Abs(decoded)));
  });
  return DecodeDouble(hn::ReduceMax(kInts, greatest));
}

bool TakeLimbs(double* rest, std::size_t n, int exponent, std::int64_t* limbs) {
  // 2^exponent itself may be out of a double's range, so it is applied in two steps.
  const int half = exponent / 2;
  const auto down_a = hn::Set(kDoubles, std::ldexp(1.0, -half));
  const auto down_b = hn::Set(kDoubles, std::ldexp(1.0, half - exponent));
  const auto up_a = hn::Set(kDoubles, std::ldexp(1.0, half));
  const auto up_b = hn::Set(kDoubles, std::ldexp(1.0, exponent - half));
  // A whole number added to this shows in its low bits. AVX2 has no conversion to 64 bits.
  const auto units = hn::Set(kDoubles, 0x1.8p52);
  auto left = hn::Zero(kDoubles);
  std::fill_n(rest + n, hn::Lanes(kDoubles), 0.0);
  for (std::size_t i = 0; i < n; i += hn::Lanes(kDoubles)) {
    const auto some = hn::LoadU(kDoubles, rest + i);
    const auto whole = hn::Trunc(hn::Mul(hn::Mul(some, down_a), down_b));
    const auto remainder = hn::Sub(some, hn::Mul(hn::Mul(whole, up_a), up_b));
    const auto limb = hn::Sub(hn::BitCast(kInts, hn::Add(whole, units)), hn::BitCast(kInts, units));
    hn::StoreU(limb, kInts, limbs + i);
    hn::StoreU(remainder, kDoubles, rest + i);
    left = hn::Or(left, hn::Abs(remainder));
  }
  return !hn::AllBits0(kInts, hn::BitCast(kInts, left));
}

HWY_INLINE Ints LoadElements(const std::uint32_t* elements) {
  return hn::BitCast(kInts, LoadWidened(Lanes<std::uint64_t>(), elements));
}

bool TakeTwoLimbs(const Numbers& doubles, std::size_t n, int exponent, int bits,
                  std::int64_t* HWY_RESTRICT highs, std::int64_t* HWY_RESTRICT lows) {
  // Adding one of these rounds to a whole number of units, which shows in the low bits.
  const auto high_units = hn::Set(kDoubles, std::ldexp(0x1.8p52, exponent));
  const auto low_units = hn::Set(kDoubles, std::ldexp(0x1.8p52, exponent - bits));
  const auto too_large = hn::Set(kDoubles, std::ldexp(1.0, exponent + bits));
  const std::uint32_t* elements = doubles.elements;
  auto fit = hn::Not(hn::MaskFalse(kDoubles));
  const auto take = [&]<bool kIsSure>(std::bool_constant<kIsSure>) HWY_ATTR {
    ForEachVector(doubles.values, n, 0, [&](Ints encoded, std::size_t at) HWY_ATTR {
      if (elements != nullptr) {
        encoded = hn::IfThenZeroElse(hn::Eq(LoadElements(elements + at), hn::Zero(kInts)), encoded);
      }
      const auto whole = kIsSure ? hn::BitCast(kDoubles, encoded) : Decode(encoded);
      const auto high = hn::Add(whole, high_units);
      const auto rest = hn::Sub(whole, hn::Sub(high, high_units));
      const auto low = hn::Add(rest, low_units);
      if constexpr (!kIsSure) {
        fit = hn::And(
            fit, hn::And(hn::Eq(hn::Sub(low, low_units), rest), hn::Lt(hn::Abs(whole), too_large)));
      }
      hn::StoreU(hn::Sub(hn::BitCast(kInts, high), hn::BitCast(kInts, high_units)), kInts,
                 highs + at);
      hn::StoreU(hn::Sub(hn::BitCast(kInts, low), hn::BitCast(kInts, low_units)), kInts, lows + at);
    });
  };
  // Such doubles are their own encodings, and have no bit outside the limbs.
  const std::optional<Bounds> bounds = doubles.bounds;
  const bool is_sure = bounds && bounds->low >= EncodeDouble(std::ldexp(0x1p52, exponent - bits)) &&
                       bounds->high < EncodeDouble(hn::GetLane(too_large));
  is_sure ? take(std::true_type()) : take(std::false_type());
  return hn::AllTrue(kDoubles, fit);
}

void ValuesOr(const Numbers& numbers, std::size_t n, std::int64_t gap, std::int64_t* out) {
  const auto [elements, values, base, bounds] = numbers;
#pragma GCC unroll 4
  for (std::size_t i = 0; i < n; i += hn::Lanes(kInts)) {
    const Ints element = elements != nullptr ? LoadElements(elements + i) : hn::Set(kInts, 1);
    const Ints value =
        values != nullptr ? hn::LoadU(kInts, values + i) : hn::Add(element, hn::Set(kInts, base));
    hn::StoreU(hn::IfThenElse(hn::Eq(element, hn::Zero(kInts)), hn::Set(kInts, gap), value), kInts,
               out + i);
  }
}

void BitsToNumbers(const Word* bits, std::size_t n, std::uint32_t* out) {
  for (std::size_t i = 0; i < n; i += hn::Lanes(kNumbers)) {
    const auto some = hn::Set(kNumbers, static_cast<std::uint32_t>(bits[i / 64] >> (i % 64)));
    hn::StoreU(hn::And(hn::Shr(some, hn::Iota(kNumbers, 0)), hn::Set(kNumbers, 1)), kNumbers,
               out + i);
  }
}

}  // namespace shellcube::query::scan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query::scan {
namespace {
HWY_EXPORT(MarkWithin);
HWY_EXPORT(MarkNumbers);
HWY_EXPORT(FlagsToBits);
HWY_EXPORT(LookUpInRegisters);
HWY_EXPORT(JoinIndexes);
HWY_EXPORT(CountIds);
HWY_EXPORT(SetBits);
HWY_EXPORT(SetBitsOfBytes);
HWY_EXPORT(TakeFlags);
HWY_EXPORT(TakeBits);
HWY_EXPORT(HashEach);
HWY_EXPORT(BoundsOf);
HWY_EXPORT(DivideToDoubles);
HWY_EXPORT(DecodeDoubles);
HWY_EXPORT(TakeLimbs);
HWY_EXPORT(TakeTwoLimbs);
HWY_EXPORT(ValuesOr);
HWY_EXPORT(BitsToNumbers);
}  // namespace

void MarkWithin(const std::int64_t* values, std::size_t n, Bounds bounds, Word* bits) {
  HWY_DYNAMIC_DISPATCH(MarkWithin)(values, n, bounds, bits);
}

void MarkNumbers(const std::uint32_t* numbers, std::size_t n, std::uint32_t low,
                 std::uint32_t count, Word* bits) {
  HWY_DYNAMIC_DISPATCH(MarkNumbers)(numbers, n, low, count, bits);
}

void FlagsToBits(const std::uint8_t* flags, std::size_t n, Word* bits) {
  HWY_DYNAMIC_DISPATCH(FlagsToBits)(flags, n, bits);
}

std::optional<std::size_t> LookUpInRegisters(std::span<const std::uint32_t> table, Indexes indexes,
                                             std::size_t n, std::uint32_t* out) {
  return HWY_DYNAMIC_DISPATCH(LookUpInRegisters)(table, indexes, n, out);
}

void CountIds(const std::uint32_t* ids, std::size_t n, std::span<std::int64_t> counts) {
  HWY_DYNAMIC_DISPATCH(CountIds)(ids, n, counts);
}

void SetBits(const std::uint32_t* positions, std::size_t n, Word* bits) {
  HWY_DYNAMIC_DISPATCH(SetBits)(positions, n, bits);
}

void SetBitsOfBytes(std::span<const std::uint32_t> positions, std::uint8_t* bits) {
  HWY_DYNAMIC_DISPATCH(SetBitsOfBytes)(positions, bits);
}

void TakeFlags(std::uint8_t* flags, std::size_t each, std::span<std::int64_t> counts) {
  HWY_DYNAMIC_DISPATCH(TakeFlags)(flags, each, counts);
}

void TakeBits(std::uint8_t* bits, std::size_t each, std::span<std::int64_t> counts) {
  HWY_DYNAMIC_DISPATCH(TakeBits)(bits, each, counts);
}

void HashEach(std::span<const std::uint64_t> keys, std::uint64_t seed, int bits,
              std::uint32_t* out) {
  HWY_DYNAMIC_DISPATCH(HashEach)(keys, seed, bits, out);
}

void JoinIndexes(Indexes indexes, std::size_t n, std::uint32_t* out) {
  HWY_DYNAMIC_DISPATCH(JoinIndexes)(indexes, n, out);
}

Bounds BoundsOf(const std::int64_t* values, std::size_t n) {
  return HWY_DYNAMIC_DISPATCH(BoundsOf)(values, n);
}

void DivideToDoubles(std::int64_t* values, std::size_t n, double divisor) {
  HWY_DYNAMIC_DISPATCH(DivideToDoubles)(values, n, divisor);
}

double DecodeDoubles(const std::int64_t* values, std::size_t n, double* out) {
  return HWY_DYNAMIC_DISPATCH(DecodeDoubles)(values, n, out);
}

bool TakeLimbs(double* rest, std::size_t n, int exponent, std::int64_t* limbs) {
  return HWY_DYNAMIC_DISPATCH(TakeLimbs)(rest, n, exponent, limbs);
}

bool TakeTwoLimbs(const Numbers& doubles, std::size_t n, int exponent, int bits,
                  std::int64_t* highs, std::int64_t* lows) {
  return HWY_DYNAMIC_DISPATCH(TakeTwoLimbs)(doubles, n, exponent, bits, highs, lows);
}

void ValuesOr(const Numbers& numbers, std::size_t n, std::int64_t gap, std::int64_t* out) {
  HWY_DYNAMIC_DISPATCH(ValuesOr)(numbers, n, gap, out);
}

void BitsToNumbers(const Word* bits, std::size_t n, std::uint32_t* out) {
  HWY_DYNAMIC_DISPATCH(BitsToNumbers)(bits, n, out);
}

}  // namespace shellcube::query::scan
#endif
