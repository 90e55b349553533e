#include "query/tally.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>
#include <string>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/tally.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "query/lanes-inl.h"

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

void AddCells(const Tally& from, std::uint8_t* into, std::vector<std::int64_t>& carried) {
  const std::uint8_t* cells = from.cells.data();
  for (std::size_t at = 0, end = from.cells.size(); at < end; at += kCellLanes) {
    const auto more = hn::LoadU(kCells, cells + at);
    const auto sum = hn::Add(hn::LoadU(kCells, into + at), more);
    hn::StoreU(sum, kCells, into + at);
    for (Word word = WordFromMask(kCells, hn::Lt(sum, more)); word != 0; word &= word - 1) {
      carried.push_back(from.first + static_cast<std::int64_t>(at + std::countr_zero(word)));
    }
  }
}

std::size_t CountUsed(std::span<const std::uint8_t> cells) {
  std::size_t used = 0;
  for (std::size_t at = 0; at < cells.size(); at += 64) {
    used += hwy::PopCount(CellsWith(&cells[at], 255));
  }
  return used;
}

std::int64_t SumCells(std::span<const std::uint8_t> cells) {
  auto sums = hn::Zero(hn::RebindToUnsigned<decltype(kInts)>());
  for (std::size_t at = 0; at < cells.size(); at += kCellLanes) {
    sums = hn::Add(sums, hn::SumsOf8(hn::LoadN(kCells, &cells[at], cells.size() - at)));
  }
  return hn::ReduceSum(kInts, hn::BitCast(kInts, sums));
}

void ListCells(const Tally& tally, std::int64_t* integers, std::int64_t* counts) {
  for (std::size_t step = 0; step < tally.cells.size(); step += 64) {
    for (Word word = CellsWith(&tally.cells[step], 255); word != 0; word &= word - 1) {
      const std::size_t at = step + std::countr_zero(word);
      *integers++ = tally.first + static_cast<std::int64_t>(at);
      *counts++ = tally.cells[at];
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
  if (empty()) {
    first = low & -kStep;
  } else if (low >= first && high <= last()) {
    return;
  }
  Tally wider{.first = std::min(first, low & -kStep)};
  const std::size_t size = wider.PlaceOf((empty() ? high : std::max(high, last())) | (kStep - 1));
  wider.cells.reserve(size + 1);
  wider.cells.resize(wider.PlaceOf(first));
  wider.cells.insert(wider.cells.end(), cells.begin(), cells.end());
  wider.cells.resize(size + 1);
  *this = std::move(wider);
}

std::vector<std::int64_t> Tally::Add(const Tally& other) {
  std::vector<std::int64_t> carried;
  HWY_DYNAMIC_DISPATCH(AddCells)(other, &cells[PlaceOf(other.first)], carried);
  return carried;
}

void Tally::ForgetRepeats() {
  for (std::uint8_t& cell : cells) cell = cell != 0 ? 1 : 0;
}

std::size_t Tally::Used() const { return HWY_DYNAMIC_DISPATCH(CountUsed)(cells); }

std::uint8_t Tally::Greatest() const {
  std::uint8_t greatest = 0;
  for (const std::uint8_t cell : cells) greatest = std::max(greatest, cell);
  return greatest;
}

std::int64_t Tally::Sum(std::size_t count) const {
  return HWY_DYNAMIC_DISPATCH(SumCells)(std::span(cells).first(count));
}

void Tally::List(std::span<std::int64_t> integers, std::span<std::int64_t> counts) const {
  HWY_DYNAMIC_DISPATCH(ListCells)(*this, integers.data(), counts.data());
}

void PackTally(const Tally& tally, Packer& out) {
  std::string widths(tally.cells.size() / Tally::kStep, 0);
  std::string planes;
  planes.resize_and_overwrite(tally.cells.size(), [&](char* room, std::size_t) {
    return 8 * HWY_DYNAMIC_DISPATCH(PackPlanes)(tally.cells.data(), widths, room);
  });
  out.Text(widths);
  if (tally.empty()) return;
  out.Signed(tally.first);
  out.Text(planes);
}

Tally UnpackTally(Unpacker& in) {
  const std::string_view widths = in.Text();
  if (widths.empty()) return {};
  Tally tally{.first = in.Signed()};
  const std::string_view planes = in.Text();
  const std::size_t size = Tally::kStep * widths.size();
  std::size_t words = 0;
  for (const unsigned char width : widths) words += width <= 8 ? width : planes.size() + 1;
  if (!in.Require(planes.size() == 8 * words && tally.first % Tally::kStep == 0 &&
                  size - 1 <= tally.PlaceOf(std::numeric_limits<std::int64_t>::max()))) {
    return {};
  }
  tally.cells.resize(size);
  HWY_DYNAMIC_DISPATCH(UnpackPlanes)(widths, planes.data(), tally.cells.data());
  return tally;
}

}  // namespace shellcube::query
#endif
