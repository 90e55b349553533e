#include "query/relation/kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/relation/kernels.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "query/expression/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {
using fragment::HWY_NAMESPACE::Lanes;
using fragment::HWY_NAMESPACE::StoreChosen;
using fragment::HWY_NAMESPACE::WordFromMask;

constexpr Lanes<std::uint32_t> kNumbers;
constexpr Lanes<std::uint64_t> kWords;
constexpr std::size_t kNumberLanes = hn::MaxLanes(kNumbers);

// The bits of word `w` that are among the first `rows`.
HWY_INLINE Word Among(std::size_t w, std::size_t rows) {
  return rows >= 64 * (w + 1) ? ~Word{0} : ~Word{0} >> (-rows % 64);
}

bool Narrow(Vector vector, std::size_t rows, std::int32_t* out) {
  constexpr hn::Rebind<std::int32_t, decltype(kInts)> kNarrow;
  Ints low = Int(0);
  Ints high = Int(0);
  ForEachVector(vector.present, fragment::WordsFor(rows), [&](std::size_t row, Word word) {
    const Mask present = MaskFromWord(kInts, word);
    const Ints values = hn::IfThenElseZero(present, hn::LoadU(kInts, vector.values + row));
    low = hn::Min(low, values);
    high = hn::Max(high, values);
    hn::StoreU(hn::DemoteTo(kNarrow, hn::IfThenElse(present, values, Int(relation::kNarrowNull))),
               kNarrow, out + row);
  });
  return hn::ReduceMin(kInts, low) > relation::kNarrowNull &&
         hn::ReduceMax(kInts, high) <= std::numeric_limits<std::int32_t>::max();
}

void FlagNulls(std::int64_t* values, std::size_t rows, std::uint8_t* nulls) {
  constexpr hn::Rebind<std::uint8_t, decltype(kInts)> kFlags;
  for (std::size_t row = 0; row < rows; row += kLanes) {
    const Ints some = hn::LoadU(kInts, values + row);
    const Mask is_null = hn::Eq(some, Int(relation::kNarrowNull));
    hn::StoreU(hn::IfThenZeroElse(is_null, some), kInts, values + row);
    hn::StoreU(hn::TruncateTo(kFlags, hn::BitCast(kWords, hn::IfThenElseZero(is_null, Int(1)))),
               kFlags, nulls + row);
  }
}

HWY_INLINE std::size_t ListWord(Word word, std::uint32_t first, std::uint32_t* out) {
  std::size_t count = 0;
  for (std::size_t lane = 0; lane < 64; lane += kNumberLanes) {
    count += StoreChosen(kNumbers, hn::Iota(kNumbers, first + lane), word >> lane, out + count);
  }
  return count;
}

std::size_t ListRows(const Word* bits, std::size_t rows, std::uint32_t first, std::uint32_t* out) {
  std::size_t count = 0;
  for (std::size_t w = 0; w < fragment::WordsFor(rows); ++w) {
    count += ListWord(bits[w] & Among(w, rows), first + (64 * w), out + count);
  }
  return count;
}

// It finds the last row of each stretch, since the next row can always be read.
template <class T>
HWY_INLINE std::size_t Stretches(const T* words, std::size_t rows, int shift,
                                 std::uint32_t* numbers, std::uint32_t* starts) {
  constexpr Lanes<T> d;
  const auto one = hn::Set(kNumbers, 1);
  const auto lanes_before = hn::Sub(hn::Shl(one, hn::Iota(kNumbers, 0)), one);
  std::size_t count = 0;
  starts[0] = 0;
  for (std::size_t w = 0; w < fragment::WordsFor(rows); ++w) {
    Word lasts = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
      const T* at = words + (64 * w) + lane;
      const auto change =
          hn::ShiftRightSame(hn::Xor(hn::LoadU(d, at), hn::LoadU(d, at + 1)), shift);
      lasts |= WordFromMask(d, hn::Ne(change, hn::Zero(d))) << lane;
    }
    lasts &= rows - 1 == 64 * w ? 0 : Among(w, rows - 1);
    for (std::size_t lane = 0; lane < 64; lane += kNumberLanes) {
      const auto own = hn::And(hn::Set(kNumbers, lasts >> lane), lanes_before);
      const std::uint32_t before = count + hwy::PopCount(lasts & ((Word{1} << lane) - 1));
      hn::StoreU(hn::Add(hn::PopulationCount(own), hn::Set(kNumbers, before)), kNumbers,
                 numbers + (64 * w) + lane);
    }
    count += ListWord(lasts, (64 * w) + 1, starts + 1 + count);
  }
  return count + 1;
}

std::size_t StretchesOfWords(const std::uint64_t* words, std::size_t rows, int shift,
                             std::uint32_t* numbers, std::uint32_t* starts) {
  return Stretches(words, rows, shift, numbers, starts);
}

std::size_t StretchesOfNumbers(const std::uint32_t* words, std::size_t rows, int shift,
                               std::uint32_t* numbers, std::uint32_t* starts) {
  return Stretches(words, rows, shift, numbers, starts);
}

// It writes `kVectors` at a turn, however few are needed.
template <std::size_t kVectors, class D>
HWY_INLINE void ExpandBy(D d, const std::uint32_t* begins, const std::uint32_t* ends,
                         std::size_t ranges, std::uint32_t first, std::uint32_t* numbers,
                         std::uint32_t* rows) {
  std::size_t at = 0;
  for (std::size_t i = 0; i < ranges; ++i) {
    const std::uint32_t begin = begins[i];
    const std::size_t count = ends[i] - begin;
    std::size_t done = 0;
    do {
      for (std::size_t k = 0; k < kVectors; ++k, done += hn::Lanes(d)) {
        hn::StoreU(hn::Set(d, first + i), d, numbers + at + done);
        if (rows != nullptr) hn::StoreU(hn::Iota(d, begin + done), d, rows + at + done);
      }
    } while (done < count);
    at += count;
  }
}

// Most ranges should take one turn, which is predicted, and a wide store costs more than a narrow
// one.
void ExpandRanges(const std::uint32_t* begins, const std::uint32_t* ends, std::size_t ranges,
                  std::size_t total, std::uint32_t first, std::uint32_t* numbers,
                  std::uint32_t* rows) {
  if (total <= ranges) {
    ExpandBy<1>(hn::CappedTag<std::uint32_t, 4>(), begins, ends, ranges, first, numbers, rows);
  } else if (total <= 5 * ranges) {
    ExpandBy<1>(kNumbers, begins, ends, ranges, first, numbers, rows);
  } else {
    ExpandBy<2>(kNumbers, begins, ends, ranges, first, numbers, rows);
  }
}

void Deposit(const std::int64_t* values, std::size_t rows, relation::BitField field, int place,
             std::uint64_t* words) {
  const auto mask = hn::Set(kWords, (std::uint64_t{1} << field.bits) - 1);
  const auto invert = field.is_inverted ? mask : hn::Zero(kWords);
  const auto low = hn::Set(kWords, field.low);
  for (std::size_t row = 0; row < rows; row += kLanes) {
    const auto distance = hn::Sub(hn::BitCast(kWords, hn::LoadU(kInts, values + row)), low);
    const auto bits = hn::Xor(hn::And(hn::ShiftRightSame(distance, field.below), mask), invert);
    hn::StoreU(hn::Or(hn::LoadU(kWords, words + row), hn::ShiftLeftSame(bits, place)), kWords,
               words + row);
  }
}

void StartWords(const std::uint32_t* numbers, std::size_t rows, int place, std::uint64_t* words) {
  for (std::size_t row = 0; row < rows; row += kLanes) {
    const auto number = fragment::HWY_NAMESPACE::LoadWidened(kWords, numbers + row);
    hn::StoreU(hn::Or(hn::ShiftLeftSame(number, place), hn::Iota(kWords, row)), kWords,
               words + row);
  }
}

void HashKeys(std::span<const Vector> keys, std::size_t rows, std::int64_t* hashes) {
  const auto times = [](auto words, std::uint64_t factor)
                         HWY_ATTR { return hn::Mul(words, hn::Set(kWords, factor)); };
  for (std::size_t row = 0; row < rows; row += kLanes) {
    auto hash = hn::Set(kWords, 1);
    for (const Vector& key : keys) {
      Ints values = hn::LoadU(kInts, key.values + row);
      if (key.present != nullptr)
        values =
            hn::IfThenElseZero(MaskFromWord(kInts, key.present[row / 64] >> (row % 64)), values);
      hash = hn::Add(hash, times(hn::BitCast(kWords, values), 0x9e3779b97f4a7c15));
      hash = times(hn::Xor(hash, hn::ShiftRight<30>(hash)), 0xbf58476d1ce4e5b9);
      hash = times(hn::Xor(hash, hn::ShiftRight<27>(hash)), 0x94d049bb133111eb);
      hash = hn::Xor(hash, hn::ShiftRight<31>(hash));
    }
    hn::StoreU(hn::BitCast(kInts, hn::ShiftRight<32>(hash)), kInts, hashes + row);
  }
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query::relation {
namespace {

HWY_EXPORT(Narrow);
HWY_EXPORT(FlagNulls);
HWY_EXPORT(ListRows);
HWY_EXPORT(StretchesOfWords);
HWY_EXPORT(StretchesOfNumbers);
HWY_EXPORT(ExpandRanges);
HWY_EXPORT(Deposit);
HWY_EXPORT(StartWords);
HWY_EXPORT(HashKeys);

}  // namespace

bool Narrow(Vector vector, std::size_t rows, std::int32_t* out) {
  return HWY_DYNAMIC_DISPATCH(Narrow)(vector, rows, out);
}

void FlagNulls(std::int64_t* values, std::size_t rows, std::uint8_t* nulls) {
  HWY_DYNAMIC_DISPATCH(FlagNulls)(values, rows, nulls);
}

std::size_t ListRows(const Word* bits, std::size_t rows, std::uint32_t first, std::uint32_t* out) {
  return HWY_DYNAMIC_DISPATCH(ListRows)(bits, rows, first, out);
}

std::size_t NumberStretches(const std::uint64_t* words, std::size_t rows, int shift,
                            std::uint32_t* numbers, std::uint32_t* starts) {
  return HWY_DYNAMIC_DISPATCH(StretchesOfWords)(words, rows, shift, numbers, starts);
}

std::size_t NumberStretches(const std::uint32_t* words, std::size_t rows, int shift,
                            std::uint32_t* numbers, std::uint32_t* starts) {
  return HWY_DYNAMIC_DISPATCH(StretchesOfNumbers)(words, rows, shift, numbers, starts);
}

void ExpandRanges(const std::uint32_t* begins, const std::uint32_t* ends, std::size_t ranges,
                  std::size_t total, std::uint32_t first, std::uint32_t* numbers,
                  std::uint32_t* rows) {
  HWY_DYNAMIC_DISPATCH(ExpandRanges)(begins, ends, ranges, total, first, numbers, rows);
}

void Deposit(const std::int64_t* values, std::size_t rows, BitField field, int place,
             std::uint64_t* words) {
  HWY_DYNAMIC_DISPATCH(Deposit)(values, rows, field, place, words);
}

void StartWords(const std::uint32_t* numbers, std::size_t rows, int place, std::uint64_t* words) {
  HWY_DYNAMIC_DISPATCH(StartWords)(numbers, rows, place, words);
}

void HashKeys(std::span<const Vector> keys, std::size_t rows, std::int64_t* hashes) {
  HWY_DYNAMIC_DISPATCH(HashKeys)(keys, rows, hashes);
}

}  // namespace shellcube::query::relation
#endif
