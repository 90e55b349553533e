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

// Reads values of at most 32 bits a vector at a time. Eight of them are a whole number of bytes,
// so every vector's values lie at the same bits of the words loaded for it.
class VectorReader {
 public:
  using D = Lanes<std::uint32_t>;
  static constexpr bool kIsUsable = hn::MaxLanes(D()) % 8 == 0;

  explicit VectorReader(const PackedInts& ints)
      : data_(ints.data),
        width_(ints.packing.width),
        mask_(hn::Set(D(), ints.packing.Mask())),
        base_(hn::Set(Lanes<std::uint64_t>(), ints.packing.base)) {
    const auto bits = hn::Mul(hn::Iota(D(), 0), hn::Set(D(), width_));
    words_ = hn::IndicesFromVec(D(), hn::ShiftRight<5>(bits));
    down_ = hn::And(bits, hn::Set(D(), 31));
    up_ = hn::Sub(hn::Set(D(), 31), down_);
  }

  // Requires: `first` is a multiple of 8.
  [[nodiscard]] HWY_INLINE hn::Vec<D> Distances(std::size_t first) const {
    const auto* at = reinterpret_cast<const std::uint8_t*>(data_) + first / 8 * width_;
    const auto words = [&](std::size_t offset) HWY_ATTR {
      const auto loaded = hn::LoadU(Lanes<std::uint8_t>(), at + offset);
      return hn::TableLookupLanes(hn::BitCast(D(), loaded), words_);
    };
    const auto next = words(4);
    return hn::And(hn::Or(hn::Shr(words(0), down_), hn::Shl(hn::Add(next, next), up_)), mask_);
  }

  HWY_INLINE void StoreValues(hn::Vec<D> distances, std::int64_t* out) const {
    const Lanes<std::uint64_t> wide;
    auto* to = reinterpret_cast<std::uint64_t*>(out);
    hn::StoreU(hn::Add(hn::PromoteLowerTo(wide, distances), base_), wide, to);
    hn::StoreU(hn::Add(hn::PromoteUpperTo(wide, distances), base_), wide, to + hn::Lanes(wide));
  }

 private:
  const char* data_;
  std::uint32_t width_;
  hn::Vec<D> mask_;
  hn::Vec<Lanes<std::uint64_t>> base_;
  decltype(hn::IndicesFromVec(D(), hn::Zero(D()))) words_;
  hn::Vec<D> down_;
  hn::Vec<D> up_;
};

void Unpack(const PackedInts& ints, std::size_t first, std::size_t n, std::int64_t* out) {
  std::size_t done = 0;
  // Vectors stop well short of the end, so that they need no padding after it.
  if (VectorReader::kIsUsable && ints.packing.width - 1 < 32 && first % 8 == 0) {
    const VectorReader reader(ints);
    const std::size_t lanes = hn::Lanes(VectorReader::D());
    const std::size_t reach = (68 * 8) / ints.packing.width + 1;
    for (; done + lanes <= n && first + done + reach <= ints.count; done += lanes) {
      reader.StoreValues(reader.Distances(first + done), out + done);
    }
  }
  Read(ints, first + done, n - done, std::identity(), out + done);
}

void Select(const PackedInts& ints, std::size_t first, const std::uint64_t* chosen,
            std::size_t words, std::int64_t* out) {
  if (!VectorReader::kIsUsable) {
    for (std::size_t w = 0; w < words; ++w) {
      for (std::uint64_t left = chosen[w]; left != 0; left &= left - 1) {
        *out++ = ints[first + 64 * w + std::countr_zero(left)];
      }
    }
    return;
  }
  const VectorReader reader(ints);
  const VectorReader::D d;
  const std::size_t lanes = hn::Lanes(d);
  constexpr std::size_t kStep = 16;
  HWY_ALIGN std::array<std::uint32_t, 64 * (kStep + 1)> kept;  // NOLINT(*-member-init)
  for (std::size_t begin = 0; begin < words; begin += kStep) {
    std::size_t n = 0;
    for (std::size_t w = begin; w < std::min(words, begin + kStep); ++w) {
      const std::uint64_t word = chosen[w];
      for (std::size_t lane = 0; lane < 64; lane += lanes) {
        n += StoreChosen(d, reader.Distances(first + 64 * w + lane), word >> lane, &kept[n]);
      }
    }
    for (std::size_t i = 0; i < n; i += lanes) reader.StoreValues(hn::Load(d, &kept[i]), out + i);
    out += n;
  }
}

void Gather(const PackedInts& ints, std::size_t first, const std::uint16_t* positions,
            std::size_t n, std::int64_t* out) {
  Read(ints, first, n, [positions](std::size_t i) { return positions[i]; }, out);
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
HWY_EXPORT(Gather);
HWY_EXPORT(Select);
HWY_EXPORT(Pack64);
HWY_EXPORT(Pack32);

// A value that the column doesn't hold, and that widens its range as little as possible.
std::int64_t UnusedValue(const Column& column) {
  std::int64_t high = std::numeric_limits<std::int64_t>::min();
  for (std::size_t row = 0; row < column.size(); ++row) {
    // A NULL row holds 0, so this makes it the lowest value, with no branch.
    high = std::max(high, column.values[row] | (std::int64_t{column.nulls[row]} << 63));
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

void PackedInts::Select(std::size_t first, const std::uint64_t* chosen, std::size_t words,
                        std::int64_t* out) const {
  HWY_DYNAMIC_DISPATCH(Select)(*this, first, chosen, words, out);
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
