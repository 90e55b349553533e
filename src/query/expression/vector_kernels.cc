#include "query/expression/vector_kernels.h"

#include <algorithm>

#include "query/scan/kernels.h"
#include "query/scan/scratch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/expression/vector_kernels.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "query/expression/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {

std::size_t KeepValues(const std::int64_t* values, const Word* bits, std::size_t words,
                       std::int64_t* out) {
  std::size_t count = 0;
  ForEachVector(bits, words, [&](std::size_t row, Word word) {
    count += fragment::HWY_NAMESPACE::StoreChosen(kInts, hn::LoadU(kInts, values + row), word,
                                                  out + count);
  });
  return count;
}

void AddAndMask(const std::uint32_t* more, std::size_t rows, std::uint32_t mask,
                std::uint32_t* sums) {
  constexpr fragment::HWY_NAMESPACE::Lanes<std::uint32_t> d;
  for (std::size_t row = 0; row < rows; row += hn::Lanes(d)) {
    const auto sum =
        hn::Add(hn::LoadU(d, sums + row), more == nullptr ? hn::Zero(d) : hn::LoadU(d, more + row));
    hn::StoreU(hn::And(sum, hn::Set(d, mask)), d, sums + row);
  }
}

void StoreRows(Vector vector, std::size_t rows, std::int64_t* values, std::uint8_t* nulls) {
  constexpr hn::RebindToUnsigned<decltype(kInts)> kBits;
  constexpr hn::Rebind<std::uint8_t, decltype(kInts)> kFlags;
  for (std::size_t row = 0; row < rows; row += kLanes) {
    const Mask present = MaskFromWord(kInts, vector.present[row / 64] >> (row % 64));
    const auto flags = hn::BitCast(kBits, hn::IfThenZeroElse(present, Int(1)));
    hn::StoreN(hn::IfThenElseZero(present, hn::LoadU(kInts, vector.values + row)), kInts,
               values + row, rows - row);
    hn::StoreN(hn::TruncateTo(kFlags, flags), kFlags, nulls + row, rows - row);
  }
}

// Requires: `vector.present` isn't null, and has no bit past the last row.
std::uint64_t NumberSmall(Vector vector, std::size_t words, bool is_double, std::uint32_t* out) {
  constexpr hn::RebindToUnsigned<decltype(kInts)> kBits;
  constexpr hn::Rebind<std::uint32_t, decltype(kInts)> kNumbers;
  // Adding it leaves a small whole number in a double's low bits.
  const Doubles shift = Double(0x1.8p52);
  Ints all = Int(0);
  ForEachVector(vector.present, words, [&](std::size_t row, Word word) {
    Ints whole = hn::LoadU(kInts, vector.values + row);
    if (is_double) {
      const Doubles shifted = hn::Add(Decode(whole), shift);
      const Mask is_whole = hn::Eq(Encode(hn::Sub(shifted, shift)), whole);
      whole =
          hn::IfThenElse(is_whole, hn::Sub(hn::BitCast(kInts, shifted), hn::BitCast(kInts, shift)),
                         Int(kMostSmallNumbers));
    }
    const Mask present = MaskFromWord(kInts, word);
    const Ints folded =
        hn::IfThenElseZero(present, hn::Xor(hn::Add(whole, whole), hn::BroadcastSignBit(whole)));
    all = hn::Or(all, folded);
    const Ints number = hn::IfThenElseZero(present, hn::Add(folded, Int(1)));
    hn::StoreU(hn::TruncateTo(kNumbers, hn::BitCast(kBits, number)), kNumbers, out + row);
  });
  return std::min(hn::ReduceMax(kBits, hn::BitCast(kBits, all)), kMostSmallNumbers) + 2;
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query {
namespace {

HWY_EXPORT(KeepValues);
HWY_EXPORT(AddAndMask);
HWY_EXPORT(StoreRows);
HWY_EXPORT(NumberSmall);

// The same rows, with a bitmap that ends at the last.
Vector WithBitmap(Vector vector, std::size_t rows) {
  const std::size_t words = fragment::WordsFor(rows);
  Word* present = scan::Take<Word>(words);
  std::fill_n(present, words, ~Word{0});
  if (vector.present != nullptr) std::copy_n(vector.present, words, present);
  if (words > 0) present[words - 1] &= ~Word{0} >> (-rows % 64);
  return {.values = vector.values, .present = present};
}

}  // namespace

std::size_t KeepValues(const std::int64_t* values, const Word* bits, std::size_t words,
                       std::int64_t* out) {
  return HWY_DYNAMIC_DISPATCH(KeepValues)(values, bits, words, out);
}

void AddAndMask(const std::uint32_t* more, std::size_t rows, std::uint32_t mask,
                std::uint32_t* sums) {
  HWY_DYNAMIC_DISPATCH(AddAndMask)(more, rows, mask, sums);
}

Word* PresentBits(const std::uint8_t* nulls, std::size_t rows) {
  const std::size_t words = fragment::WordsFor(rows);
  Word* present = scan::Take<Word>(words);
  scan::FlagsToBits(nulls, rows, present);
  for (std::size_t w = 0; w < words; ++w) present[w] = ~present[w];
  return present;
}

Vector ToVector(const Column& column, std::size_t first, std::size_t rows) {
  auto* values = scan::Take<std::int64_t>(rows);
  auto* nulls = scan::Take<std::uint8_t>(rows);
  std::copy_n(column.values.data() + first, rows, values);
  std::copy_n(column.nulls.data() + first, rows, nulls);
  return {.values = values, .present = PresentBits(nulls, rows)};
}

void Store(Vector vector, std::size_t rows, std::int64_t* values, std::uint8_t* nulls) {
  const scan::ScratchFrame frame;
  HWY_DYNAMIC_DISPATCH(StoreRows)(WithBitmap(vector, rows), rows, values, nulls);
}

void Append(Column& column, Vector vector, std::size_t rows) {
  const std::size_t first = column.size();
  column.resize(first + rows);
  Store(vector, rows, column.values.data() + first, column.nulls.data() + first);
}

std::uint64_t NumberSmallValues(Vector vector, std::size_t rows, bool is_double,
                                std::uint32_t* out) {
  const scan::ScratchFrame frame;
  return HWY_DYNAMIC_DISPATCH(NumberSmall)(WithBitmap(vector, rows), fragment::WordsFor(rows),
                                           is_double, out);
}

Value SmallValueOf(std::uint32_t number, bool is_double) {
  if (number == 0) return std::nullopt;
  const std::int64_t folded = number - 1;
  const std::int64_t whole = (folded >> 1) ^ -(folded & 1);
  return is_double ? EncodeDouble(static_cast<double>(whole)) : whole;
}

}  // namespace shellcube::query
#endif
