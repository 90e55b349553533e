#include "query/aggregate/tally.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>
#include <string>
#include <utility>

#include "fragment/packed.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/aggregate/tally.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "query/expression/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {
using fragment::HWY_NAMESPACE::WordFromMask;

constexpr fragment::HWY_NAMESPACE::Lanes<std::uint8_t> kCells;
constexpr std::size_t kCellLanes = hn::MaxLanes(kCells);

// A bit for each of 64 cells that has any of `bits`.
HWY_INLINE Word CellsWith(const std::uint8_t* cells, std::uint8_t bits) {
  Word word = 0;
  for (std::size_t lane = 0; lane < 64; lane += kCellLanes) {
    const auto chosen = hn::And(hn::LoadU(kCells, cells + lane), hn::Set(kCells, bits));
    word |= WordFromMask(kCells, hn::Ne(chosen, hn::Zero(kCells))) << lane;
  }
  return word;
}

void AddCells(const Tally& from, std::uint8_t* into, WorkVector<std::int64_t>& carried) {
  const std::uint8_t* cells = from.bytes.data();
  for (std::size_t at = 0, end = from.bytes.size(); at < end; at += kCellLanes) {
    const auto more = hn::LoadU(kCells, cells + at);
    const auto old = hn::LoadU(kCells, into + at);
    const auto sum = from.of_bits ? hn::Or(old, more) : hn::Add(old, more);
    hn::StoreU(sum, kCells, into + at);
    for (Word word = WordFromMask(kCells, hn::Lt(sum, more)); word != 0; word &= word - 1) {
      carried.push_back(from.first + static_cast<std::int64_t>(at + std::countr_zero(word)));
    }
  }
}

// A bit for each of the 64 cells from `place` on, which is set unless the cell is 0.
HWY_INLINE Word UsedCells(const Tally& tally, std::size_t place) {
  return tally.of_bits ? fragment::LoadWord(&tally.bytes[place / 8])
                       : CellsWith(&tally.bytes[place], 255);
}

std::size_t CountUsed(const Tally& tally) {
  std::size_t used = 0;
  for (std::size_t at = 0; at < tally.cells(); at += 64)
    used += hwy::PopCount(UsedCells(tally, at));
  return used;
}

std::int64_t SumCells(std::span<const std::uint8_t> cells) {
  auto sums = hn::Zero(hn::RebindToUnsigned<decltype(kInts)>());
  for (std::size_t at = 0; at < cells.size(); at += kCellLanes) {
    sums = hn::Add(sums, hn::SumsOf8(hn::LoadU(kCells, &cells[at])));
  }
  return hn::ReduceSum(kInts, hn::BitCast(kInts, sums));
}

void ListCells(const Tally& tally, std::int64_t* integers, std::int64_t* counts) {
  for (std::size_t step = 0; step < tally.cells(); step += 64) {
    for (Word word = UsedCells(tally, step); word != 0; word &= word - 1) {
      const std::size_t at = step + std::countr_zero(word);
      *integers++ = tally.first + static_cast<std::int64_t>(at);
      *counts++ = tally.of_bits ? 1 : tally.bytes[at];
    }
  }
}

// Returns how many words it wrote. Requires: there is room for 8 for each width.
std::size_t PackPlanes(const std::uint8_t* cells, std::span<char> widths, char* planes) {
  std::size_t words = 0;
  for (char& width : widths) {
    int needed = 0;
#pragma GCC unroll 8
    for (int plane = 0; plane < 8; ++plane) {
      const Word word = CellsWith(cells, 1 << plane);
      std::memcpy(planes + (8 * (words + plane)), &word, sizeof word);
      needed = word != 0 ? plane + 1 : needed;
    }
    width = static_cast<char>(needed);
    words += needed;
    cells += 64;
  }
  return words;
}

void UnpackPlanes(std::string_view widths, const char* planes, std::uint8_t* cells) {
  for (const char width : widths) {
    for (std::size_t lane = 0; lane < 64; lane += kCellLanes) {
      auto counts = hn::Zero(kCells);
      for (std::ptrdiff_t plane = 0; plane < width; ++plane) {
        Word word = 0;
        std::memcpy(&word, planes + (8 * plane), sizeof word);
        counts = hn::MaskedAddOr(counts, MaskFromWord(kCells, word >> lane), counts,
                                 hn::Set(kCells, 1 << plane));
      }
      hn::StoreU(counts, kCells, cells + lane);
    }
    planes += 8 * std::ptrdiff_t{width};
    cells += 64;
  }
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query {
namespace {

HWY_EXPORT(AddCells);
HWY_EXPORT(CountUsed);
HWY_EXPORT(SumCells);
HWY_EXPORT(ListCells);
HWY_EXPORT(PackPlanes);
HWY_EXPORT(UnpackPlanes);

}  // namespace

void Tally::Cover(std::int64_t low, std::int64_t high) {
  if (Covers(low) && Covers(high)) return;
  const std::int64_t step = kStepBytes * cells_in_a_byte();
  if (empty()) first = low & -step;
  Tally wider{.of_bits = of_bits, .first = std::min(first, low & -step)};
  const auto byte_of = [&](std::int64_t value) { return wider.PlaceOf(value) / cells_in_a_byte(); };
  const std::size_t size = byte_of((empty() ? high : std::max(high, last())) | (step - 1)) + 1;
  wider.bytes.reserve(size);
  wider.bytes.resize(byte_of(first));
  wider.bytes.insert(wider.bytes.end(), bytes.begin(), bytes.end());
  wider.bytes.resize(size);
  *this = std::move(wider);
}

void Tally::Add(std::span<const std::int64_t> integers, WorkVector<std::int64_t>& carried) {
  std::uint8_t* own = bytes.data();
  for (const std::uint64_t base = first; const std::int64_t integer : integers) {
    const std::uint64_t at = integer - base;
    if (of_bits) {
      own[at / 8] |= 1U << (at % 8);
    } else if (++own[at] == 0) {
      carried.push_back(integer);
    }
  }
}

void Tally::Add(const Tally& other, WorkVector<std::int64_t>& carried) {
  HWY_DYNAMIC_DISPATCH(AddCells)(other, &bytes[PlaceOf(other.first) / cells_in_a_byte()], carried);
}

std::int64_t Tally::Take(std::int64_t integer) {
  if (!Covers(integer)) return 0;
  const std::uint64_t at = PlaceOf(integer);
  if (!of_bits) return std::exchange(bytes[at], 0);
  return (std::exchange(bytes[at / 8], bytes[at / 8] & ~(1U << (at % 8))) >> (at % 8)) & 1;
}

std::size_t Tally::Used() const { return HWY_DYNAMIC_DISPATCH(CountUsed)(*this); }

std::int64_t Tally::Sum() const {
  return of_bits ? static_cast<std::int64_t>(Used()) : HWY_DYNAMIC_DISPATCH(SumCells)(bytes);
}

void Tally::List(std::span<std::int64_t> integers, std::span<std::int64_t> counts) const {
  HWY_DYNAMIC_DISPATCH(ListCells)(*this, integers.data(), counts.data());
}

void PackTally(const Tally& tally, Packer& out) {
  std::string widths(tally.bytes.size() / Tally::kStepBytes, 0);
  std::string planes;
  planes.resize_and_overwrite(tally.bytes.size(), [&](char* room, std::size_t) {
    return 8 * HWY_DYNAMIC_DISPATCH(PackPlanes)(tally.bytes.data(), widths, room);
  });
  out.Text(widths);
  if (tally.empty()) return;
  out.Number(tally.of_bits ? 1 : 0);
  out.Signed(tally.first);
  out.Text(planes);
}

Tally UnpackTally(Unpacker& in) {
  const std::string_view widths = in.Text();
  if (widths.empty()) return {};
  Tally tally{.of_bits = in.Number() != 0, .first = in.Signed()};
  const std::string_view planes = in.Text();
  const std::size_t size = Tally::kStepBytes * widths.size();
  std::size_t words = 0;
  for (const unsigned char width : widths) words += width <= 8 ? width : planes.size() + 1;
  if (!in.Require(planes.size() == 8 * words &&
                  tally.first % (Tally::kStepBytes * tally.cells_in_a_byte()) == 0 &&
                  (size * tally.cells_in_a_byte()) - 1 <=
                      tally.PlaceOf(std::numeric_limits<std::int64_t>::max()))) {
    return {};
  }
  tally.bytes.resize(size);
  HWY_DYNAMIC_DISPATCH(UnpackPlanes)(widths, planes.data(), tally.bytes.data());
  return tally;
}

}  // namespace shellcube::query
#endif
