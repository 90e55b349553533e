#include "fragment/packed.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <vector>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fragment/packed.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace shellcube::fragment::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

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

void Unpack(const PackedInts& ints, std::size_t first, std::size_t n, std::int64_t* out) {
  Read(ints, first, n, [](std::size_t i) { return i; }, out);
}

void Gather(const PackedInts& ints, std::size_t first, const std::uint16_t* positions,
            std::size_t n, std::int64_t* out) {
  Read(ints, first, n, [positions](std::size_t i) { return positions[i]; }, out);
}

template <class T>
HWY_INLINE Packing PackAny(const T* values, std::size_t n, std::string& out) {
  if (n == 0) return {};
  T low = values[0];
  T high = values[0];
  for (std::size_t i = 0; i < n; ++i) {
    low = std::min(low, values[i]);
    high = std::max(high, values[i]);
  }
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
    char* at = text + start;
    std::uint64_t pending = 0;
    std::uint32_t filled = 0;
    for (std::size_t i = 0; i < n; ++i) {
      pending |= (static_cast<std::uint64_t>(values[i]) - base) << filled;
      filled += needed;
      std::memcpy(at, &pending, 8);
      at += filled / 8;
      pending >>= filled & ~7U;
      filled %= 8;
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
HWY_EXPORT(Gather);
HWY_EXPORT(Pack64);
HWY_EXPORT(Pack32);

// A value that the column doesn't hold, and that widens its range as little as possible.
std::int64_t UnusedValue(const Column& column) {
  std::int64_t high = std::numeric_limits<std::int64_t>::min();
  for (std::size_t row = 0; row < column.size(); ++row) {
    high = column.nulls[row] != 0 ? high : std::max(high, column.values[row]);
  }
  if (high < std::numeric_limits<std::int64_t>::max()) return high + 1;
  std::vector<std::int64_t> sorted = column.values;
  std::ranges::sort(sorted);
  while (std::ranges::binary_search(sorted, high)) --high;
  return high;
}

}  // namespace

void PackedInts::Unpack(std::size_t first, std::size_t n, std::int64_t* out) const {
  HWY_DYNAMIC_DISPATCH(Unpack)(*this, first, n, out);
}

void PackedInts::Gather(std::size_t first, std::span<const std::uint16_t> positions,
                        std::int64_t* out) const {
  HWY_DYNAMIC_DISPATCH(Gather)(*this, first, positions.data(), positions.size(), out);
}

Column PackedInts::ToColumn() const {
  Column column;
  column.values.resize(count + 16);
  Unpack(0, count, column.values.data());
  column.resize(count);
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
  if (!std::ranges::contains(column.nulls, 1)) return Pack(column.values, out);
  const std::int64_t null_value = UnusedValue(column);
  std::vector<std::int64_t> values(column.size());
  for (std::size_t row = 0; row < values.size(); ++row) {
    values[row] = column.nulls[row] != 0 ? null_value : column.values[row];
  }
  Packing packing = Pack(values, out);
  packing.null_value = null_value;
  return packing;
}

}  // namespace shellcube::fragment
#endif
