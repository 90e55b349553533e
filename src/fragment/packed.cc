#include "fragment/packed.h"

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <vector>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fragment/packed.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "fragment/bounds-inl.h"
#include "fragment/fetch_queue.h"
#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::fragment::HWY_NAMESPACE {

template <class Index>
HWY_INLINE void Read(const PackedInts& ints, std::size_t first, std::size_t n, Index index,
                     std::int64_t* HWY_RESTRICT out) {
  const std::size_t width = ints.packing.width;
  const std::uint64_t mask = ints.packing.Mask();
  const std::uint64_t base = ints.packing.base;
  const char* data = ints.data;
#pragma GCC unroll 4
  for (std::size_t i = 0; i < n; ++i) {
    const std::size_t bit = (first + index(i)) * width;
    out[i] = static_cast<std::int64_t>(((LoadWord(data + bit / 8) >> (bit % 8)) & mask) + base);
  }
}

// Reads a vector of values at a time. Eight of them are a whole number of bytes, so they lie at the
// same bits of every load. One permutation, of `Unit`s, brings each 16 bytes of the result the
// stretch that has its values, and a shuffle within those bytes does the rest.
template <class T, class Unit>
class VectorReader {
 public:
  using D = Lanes<T>;
  static constexpr std::size_t kLanes = hn::MaxLanes(D());

  static bool Suits(std::uint32_t width) {
    return kLanes % 8 == 0 && (width + 7 <= 8 * sizeof(T) || width == 8 * sizeof(T));
  }

  explicit VectorReader(const PackedInts& ints)
      : data_(reinterpret_cast<const std::uint8_t*>(ints.data)),
        width_(ints.packing.width),
        mask_(hn::Set(D(), ints.packing.Mask())) {
    constexpr std::size_t kUnits = 16 / sizeof(Unit);
    HWY_ALIGN std::array<Unit, 64 / sizeof(Unit)> units{};
    HWY_ALIGN std::array<T, 64 / sizeof(T)> bytes{};
    HWY_ALIGN std::array<T, 64 / sizeof(T)> shifts{};
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const std::size_t block = lane * sizeof(T) / 16;
      const std::size_t first_unit = block * (16 / sizeof(T)) * width_ / (8 * sizeof(Unit));
      for (std::size_t i = 0; i < kUnits; ++i) units[block * kUnits + i] = first_unit + i;
      const std::size_t bit = lane * width_ - 8 * sizeof(Unit) * first_unit;
      constexpr auto kEachByte = static_cast<T>(0x0101010101010101);
      bytes[lane] = (static_cast<T>(0x0706050403020100) + bit / 8 * kEachByte) & (15 * kEachByte);
      shifts[lane] = bit % 8;
    }
    units_ = hn::SetTableIndices(Lanes<Unit>(), units.data());
    bytes_ = hn::Load(D(), bytes.data());
    shifts_ = hn::Load(D(), shifts.data());
  }

  // Requires: `first` is a multiple of 8.
  [[nodiscard]] HWY_INLINE hn::Vec<D> Distances(std::size_t first) const {
    const auto near = Near(Lanes<std::uint8_t>(), data_ + first / 8 * width_);
    return hn::And(hn::Shr(hn::TableLookupBytes(near, bytes_), shifts_), mask_);
  }

 private:
  // AVX2 loads two halves more quickly than it permutes them.
  template <class Bytes>
  HWY_INLINE hn::Vec<D> Near(Bytes d, const std::uint8_t* at) const {
    if constexpr (HWY_TARGET == HWY_AVX2 && sizeof(T) == 4) {
      const hn::Half<Bytes> half;
      return hn::BitCast(D(), hn::Combine(d, hn::LoadU(half, at + width_ / 8 * sizeof(Unit)),
                                          hn::LoadU(half, at)));
    } else {
      return hn::BitCast(
          D(), hn::TableLookupLanes(hn::BitCast(Lanes<Unit>(), hn::LoadU(d, at)), units_));
    }
  }

  const std::uint8_t* data_;
  std::size_t width_;
  hn::Vec<D> mask_;
  decltype(hn::IndicesFromVec(Lanes<Unit>(), hn::Zero(Lanes<Unit>()))) units_;
  hn::Vec<D> bytes_;
  hn::Vec<D> shifts_;
};

using TinyReader = VectorReader<std::uint16_t, std::uint16_t>;
using NarrowReader = VectorReader<std::uint32_t, std::uint32_t>;
using WideReader = VectorReader<std::uint64_t, std::uint16_t>;

template <class Distances>
HWY_INLINE void StoreValues(Distances distances, std::int64_t base, std::int64_t* out) {
  const Lanes<std::uint64_t> d;
  const auto from = hn::Set(d, base);
  auto* to = reinterpret_cast<std::uint64_t*>(out);
  if constexpr (sizeof(hn::TFromV<Distances>) == 8) {
    hn::StoreU(hn::Add(distances, from), d, to);
  } else {
    hn::StoreU(hn::Add(hn::PromoteLowerTo(d, distances), from), d, to);
    hn::StoreU(hn::Add(hn::PromoteUpperTo(d, distances), from), d, to + hn::Lanes(d));
  }
}

// Returns how many it did. Vectors stop well short of the end, so they need no padding after it.
template <class Reader>
HWY_INLINE std::size_t UnpackWith(const PackedInts& ints, std::size_t first, std::size_t n,
                                  std::int64_t* out) {
  const Reader reader(ints);
  const std::int64_t base = ints.packing.base;
  const std::size_t reach = 512 / ints.packing.width + 1;
  const std::size_t safe = std::min(n, ints.count - std::min(ints.count, first + reach));
  std::size_t done = 0;
  for (; done + Reader::kLanes <= safe; done += Reader::kLanes) {
    if (done % 1024 == 0) FetchSome();
    StoreValues(reader.Distances(first + done), base, out + done);
  }
  return done;
}

void Unpack(const PackedInts& ints, std::size_t first, std::size_t n, std::int64_t* out) {
  const std::uint32_t width = ints.packing.width;
  std::size_t done = 0;
  if (n >= 128 && width != 0 && first % 8 == 0) {
    if (NarrowReader::Suits(width)) {
      done = UnpackWith<NarrowReader>(ints, first, n, out);
    } else if (WideReader::Suits(width)) {
      done = UnpackWith<WideReader>(ints, first, n, out);
    }
  }
  Read(ints, first + done, n - done, std::identity(), out + done);
}

// Each write waits for the one before, so kGroup values share it. Requires: they fit in 56 bits.
template <std::size_t kGroup, class T>
HWY_INLINE void PackGroups(const T* values, std::size_t n, std::uint64_t base, std::uint32_t width,
                           char* HWY_RESTRICT at) {
  std::uint64_t pending = 0;
  std::uint32_t filled = 0;
  const auto append = [&](const T* some, std::size_t count) HWY_ATTR {
    std::uint64_t group = 0;
    for (std::size_t i = count; i-- > 0;) {
      group = (group << width) | (static_cast<std::uint64_t>(some[i]) - base);
    }
    pending |= group << filled;
    filled += count * width;
    std::memcpy(at, &pending, 8);
    at += filled / 8;
    pending >>= filled & ~7U;
    filled %= 8;
  };
  std::size_t done = 0;
  for (; done + kGroup <= n; done += kGroup) append(values + done, kGroup);
  append(values + done, n % kGroup);
}

template <class T>
HWY_INLINE Packing PackAny(const T* values, std::size_t n, std::string& out) {
  if (n == 0) return {};
  const auto [low, high] = BoundsOf(values, n);
  const auto base = static_cast<std::uint64_t>(low);
  const std::uint32_t needed = std::bit_width(static_cast<std::uint64_t>(high) - base);
  const Packing packing{.base = low, .width = needed > 56 ? 64 : needed};
  if (needed == 0) return packing;

  const std::size_t start = out.size();
  out.resize_and_overwrite(start + packing.BytesFor(n) + 8, [&](char* text, std::size_t) {
    if (packing.width == 64) {
      for (std::size_t i = 0; i < n; ++i) {
        const std::uint64_t distance = static_cast<std::uint64_t>(values[i]) - base;
        std::memcpy(text + start + 8 * i, &distance, 8);
      }
      return start + 8 * n;
    }
    if (needed <= 7) {
      PackGroups<8>(values, n, base, needed, text + start);
    } else if (needed <= 14) {
      PackGroups<4>(values, n, base, needed, text + start);
    } else {
      PackGroups<1>(values, n, base, needed, text + start);
    }
    return start + packing.BytesFor(n);
  });
  return packing;
}

Packing Pack64(const std::int64_t* values, std::size_t n, std::string& out) {
  return PackAny(values, n, out);
}
Packing Pack32(const std::uint32_t* values, std::size_t n, std::string& out) {
  return PackAny(values, n, out);
}

}  // namespace shellcube::fragment::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::fragment {
namespace {

HWY_EXPORT(Unpack);
HWY_EXPORT(Pack64);
HWY_EXPORT(Pack32);

}  // namespace

std::int64_t UnusedValue(const Column& column) {
  std::int64_t high = std::numeric_limits<std::int64_t>::min();
  for (std::size_t row = 0; row < column.size(); ++row) {
    // A NULL row holds 0, so this makes it the lowest value, with no branch.
    high = std::max(high, column.values[row] | (std::int64_t{column.nulls[row]} << 63));
  }
  if (high < std::numeric_limits<std::int64_t>::max()) return high + 1;
  auto sorted = column.values;
  std::ranges::sort(sorted);
  while (std::ranges::binary_search(sorted, high)) --high;
  return high;
}

void PackedInts::Unpack(std::size_t first, std::size_t n, std::int64_t* out) const {
  HWY_DYNAMIC_DISPATCH(Unpack)(*this, first, n, out);
}

Column PackedInts::ToColumn() const {
  Column column;
  column.resize(count);
  Unpack(0, count, column.values.data());
  if (!packing.null_value) return column;
  const std::int64_t null_value = *packing.null_value;
  for (std::size_t row = 0; row < count; ++row) {
    const bool is_null = column.values[row] == null_value;
    column.nulls[row] = is_null ? 1 : 0;
    column.values[row] = is_null ? 0 : column.values[row];
  }
  return column;
}

Packing Pack(std::span<const std::int64_t> values, std::string& out) {
  return HWY_DYNAMIC_DISPATCH(Pack64)(values.data(), values.size(), out);
}

Packing Pack(std::span<const std::uint32_t> values, std::string& out) {
  return HWY_DYNAMIC_DISPATCH(Pack32)(values.data(), values.size(), out);
}

Packing Pack(const Column& column, std::string& out) {
  if (column.size() == 0 || std::memchr(column.nulls.data(), 1, column.size()) == nullptr)
    return Pack(column.values, out);
  const std::int64_t null_value = UnusedValue(column);
  thread_local std::vector<std::int64_t> values;
  values.resize(column.size());
  for (std::size_t row = 0; row < column.size(); ++row) {
    const std::int64_t if_null = -std::int64_t{column.nulls[row]};
    values[row] = (null_value & if_null) | (column.values[row] & ~if_null);
  }
  Packing packing = Pack(values, out);
  packing.null_value = null_value;
  return packing;
}

}  // namespace shellcube::fragment
#endif
