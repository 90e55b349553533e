#include "query/aggregate/tally.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>
#include <numeric>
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
constexpr hn::FixedTag<std::uint8_t, 8> kEightCells;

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

// Eight cells in the order that the table gives for a byte of a bitmap. Highway's own compressing
// of bytes takes several times as long without AVX-512.
HWY_INLINE auto InOrder(const std::uint8_t* cells, const fragment::ByteTables::Table& table,
                        std::uint8_t bits) {
  return hn::TableLookupBytes(hn::LoadU(kEightCells, cells),
                              hn::LoadU(kEightCells, table[bits].data()));
}

// Writes a bit for each cell, and one less than each used cell. It may write a step more.
void PeelCells(std::span<const std::uint8_t> cells, char* bits, std::uint8_t* rest) {
  for (std::size_t step = 0; step < cells.size(); step += 64) {
    const Word used = CellsWith(&cells[step], 255);
    std::memcpy(bits + (step / 8), &used, sizeof used);
    for (std::size_t lane = 0; lane < 64; lane += 8) {
      const auto some = InOrder(&cells[step + lane], fragment::kByteTables.set_bits, used >> lane);
      hn::StoreU(hn::Sub(some, hn::Set(kEightCells, 1)), kEightCells, rest);
      rest += hwy::PopCount((used >> lane) & 255);
    }
  }
}

// The inverse. It may read a step more.
void UnpeelCells(std::string_view bits, const std::uint8_t* rest, std::uint8_t* cells) {
  for (const std::uint8_t used : bits) {
    const auto some =
        hn::Add(InOrder(rest, fragment::kByteTables.set_before, used), hn::Set(kEightCells, 1));
    hn::StoreU(hn::IfThenElseZero(MaskFromWord(kEightCells, used), some), kEightCells, cells);
    rest += hwy::PopCount(used);
    cells += 8;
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
HWY_EXPORT(PeelCells);
HWY_EXPORT(UnpeelCells);
HWY_EXPORT(PackPlanes);
HWY_EXPORT(UnpackPlanes);

enum Form : std::uint8_t { kPlanes, kList, kPeeled };

// A listed cell takes about ten bits, and small counts take two or three bits of planes.
constexpr double kMostShareOfAList = 0.1;
constexpr double kMostShareToPeel = 0.7;
constexpr std::size_t kFewestCellsToSave = 4096;
constexpr std::size_t kMostListedSteps = 1 << 17;  // It bounds what a few bytes can ask for.

std::size_t StepsOf(const Tally& tally) { return tally.bytes.size() / Tally::kStepBytes; }

// Whether all the cells' integers fit 64 bits, and begin on a step.
bool HasRoom(const Tally& tally, std::size_t steps) {
  const std::int64_t step = Tally::kStepBytes * tally.cells_in_a_byte();
  return tally.first % step == 0 &&
         (steps * step) - 1 <= tally.PlaceOf(std::numeric_limits<std::int64_t>::max());
}

void PackList(const Tally& tally, std::size_t used, Packer& out) {
  WorkVector<std::int64_t> integers(used);
  WorkVector<std::int64_t> counts(used);
  tally.List(integers, counts);
  for (std::int64_t& integer : integers) integer -= tally.first;
  std::adjacent_difference(integers.begin(), integers.end(), integers.begin());
  out.Number(StepsOf(tally));
  out.Signed(tally.first);
  out.Number(used);
  out.Ints(integers);
  out.Ints(counts);
}

Tally UnpackList(Unpacker& in) {
  const std::size_t steps = in.Number();
  Tally tally{.first = in.Signed()};
  const std::size_t used = in.Number();
  const WorkVector<std::int64_t> gaps = in.Ints(used);
  const WorkVector<std::int64_t> counts = in.Ints(used);
  if (!in.Require(steps <= kMostListedSteps && HasRoom(tally, steps))) return {};
  tally.bytes.resize(Tally::kStepBytes * steps);
  std::uint8_t* cells = tally.bytes.data();
  for (std::uint64_t i = 0, place = 0, end = tally.bytes.size(); i < used; ++i) {
    place += gaps[i];
    if (place >= end) {
      in.Require(false);
      return {};
    }
    cells[place] = counts[i];
  }
  return tally;
}

void PackPeeled(const Tally& tally, std::size_t used, Packer& out) {
  Tally rest;
  rest.bytes.resize(used + (2 * Tally::kStepBytes));
  std::string bits(tally.cells() / 8, 0);
  HWY_DYNAMIC_DISPATCH(PeelCells)(tally.bytes, bits.data(), rest.bytes.data());
  rest.bytes.resize(used);
  rest.bytes.resize(Tally::kStepBytes * fragment::WordsFor(used));
  out.Signed(tally.first);
  out.Text(bits);
  PackTally(rest, out);
}

Tally UnpackUpTo(std::size_t most_bits, Unpacker& in);

Tally UnpackPeeled(std::size_t most_bits, Unpacker& in) {
  Tally tally{.first = in.Signed()};
  const std::string_view bits = in.Text();
  std::size_t used = 0;
  for (std::size_t at = 0; at + sizeof(fragment::Word) <= bits.size(); at += sizeof(fragment::Word))
    used += std::popcount(fragment::LoadWord(&bits[at]));
  const std::size_t cells = 8 * bits.size();
  if (!in.Require(cells != 0 && cells % 64 == 0 && cells <= most_bits &&
                  HasRoom(tally, cells / 64)))
    return {};
  Tally rest = UnpackUpTo(cells * 3 / 4, in);
  if (!in.Require(rest.bytes.size() >= used)) return {};
  rest.bytes.resize(used + Tally::kStepBytes);
  tally.bytes.resize(cells);
  HWY_DYNAMIC_DISPATCH(UnpeelCells)(bits, rest.bytes.data(), tally.bytes.data());
  return tally;
}

void PackAsPlanes(const Tally& tally, Packer& out) {
  std::string widths(StepsOf(tally), 0);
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

Tally UnpackAsPlanes(Unpacker& in) {
  const std::string_view widths = in.Text();
  if (widths.empty()) return {};
  Tally tally{.of_bits = in.Number() != 0, .first = in.Signed()};
  const std::string_view planes = in.Text();
  const std::size_t size = Tally::kStepBytes * widths.size();
  std::size_t words = 0;
  for (const unsigned char width : widths) words += width <= 8 ? width : planes.size() + 1;
  if (!in.Require(planes.size() == 8 * words && HasRoom(tally, widths.size()))) return {};
  tally.bytes.resize(size);
  HWY_DYNAMIC_DISPATCH(UnpackPlanes)(widths, planes.data(), tally.bytes.data());
  return tally;
}

// Each bitmap is shorter than the last, which bounds the depth.
Tally UnpackUpTo(std::size_t most_bits, Unpacker& in) {
  const std::uint64_t form = in.Number();
  if (form == kList) return UnpackList(in);
  if (form == kPeeled) return UnpackPeeled(most_bits, in);
  return in.Require(form == kPlanes) ? UnpackAsPlanes(in) : Tally();
}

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
  const bool may_save = !tally.of_bits && tally.cells() >= kFewestCellsToSave;
  const std::size_t used = may_save ? tally.Used() : tally.cells();
  const double share =
      may_save ? static_cast<double>(used) / static_cast<double>(tally.cells()) : 1;
  const bool is_listed = share <= kMostShareOfAList && StepsOf(tally) <= kMostListedSteps;
  const Form form = is_listed ? kList : share <= kMostShareToPeel ? kPeeled : kPlanes;
  out.Number(form);
  if (form == kList) return PackList(tally, used, out);
  if (form == kPeeled) return PackPeeled(tally, used, out);
  PackAsPlanes(tally, out);
}

Tally UnpackTally(Unpacker& in) { return UnpackUpTo(std::numeric_limits<std::size_t>::max(), in); }

}  // namespace shellcube::query
#endif
