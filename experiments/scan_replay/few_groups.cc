#include "few_groups.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "few_groups.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "fragment/fetch_queue.h"
#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::scan::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;
using fragment::HWY_NAMESPACE::Lanes;

constexpr Lanes<std::uint8_t> kBytes;
constexpr Lanes<std::int64_t> kInts;
constexpr std::size_t kBatchRows =
    2048;  // No byte's tally reaches 256, and all of it stays cached.
constexpr std::size_t kLeastRows = 256;

// Takes from a vector's worth of `Wide` numbers, which `load` gives by their first row, the
// `kPart`th `Narrow` of each.
template <class Narrow, class Wide, std::size_t kPart, class Load>
HWY_INLINE hn::Vec<Lanes<Narrow>> PartOf(std::size_t row, Load load) {
  const Lanes<Narrow> d;
  if constexpr (sizeof(Narrow) == sizeof(Wide)) {
    return hn::BitCast(d, load(row));
  } else {
    using Twice = hwy::MakeWide<Narrow>;
    const auto low = hn::BitCast(d, PartOf<Twice, Wide, kPart / 2>(row, load));
    const auto high = hn::BitCast(d, PartOf<Twice, Wide, kPart / 2>(row + hn::Lanes(d) / 2, load));
    return kPart % 2 == 0 ? hn::ConcatEven(d, high, low) : hn::ConcatOdd(d, high, low);
  }
}

// Some rows' ids, and each byte of their values, in an array of its own.
template <std::size_t kWidth>
struct Batch {  // NOLINT(*-member-init)
  using Bytes = std::array<std::uint8_t, kBatchRows + 128>;

  HWY_ALIGN Bytes ids;
  HWY_ALIGN std::array<Bytes, kWidth> bytes;
  std::size_t rows = 0;

  HWY_INLINE void Fill(std::span<const std::uint32_t> some, const std::int64_t* values,
                       std::int64_t low) {
    rows = some.size();
    const auto id_at = [&](std::size_t row) HWY_ATTR {
      return hn::LoadU(Lanes<std::uint32_t>(), some.data() + row);
    };
    const auto value_at = [&](std::size_t row) HWY_ATTR {
      return hn::Sub(hn::LoadU(kInts, values + row), hn::Set(kInts, low));
    };
    for (std::size_t row = 0; row < rows; row += hn::Lanes(kBytes)) {
      hn::Store(PartOf<std::uint8_t, std::uint32_t, 0>(row, id_at), kBytes, &ids[row]);
      [&]<std::size_t... kByte>(std::index_sequence<kByte...>) HWY_ATTR {
        [[maybe_unused]] const std::array<hn::Vec<Lanes<std::uint8_t>>, kWidth> parts = {
            PartOf<std::uint8_t, std::uint64_t, kByte>(row, value_at)...};
        (hn::Store(parts[kByte], kBytes, &bytes[kByte][row]), ...);
      }(std::make_index_sequence<kWidth>());
    }
    std::fill_n(&ids[rows], 128, 0xff);
  }

  // A group's sum is the product of each byte's array with one that has a 1 for each of its rows.
  // Two groups go together, so that neither waits for its last addition.
  [[nodiscard]] HWY_INLINE std::array<std::uint64_t, 2> TotalsOf(std::size_t first_group,
                                                                 std::uint64_t each) const {
    const Lanes<std::int32_t> d;
    const auto one = hn::Set(kBytes, 1);
    std::array counts = {hn::Zero(kBytes), hn::Zero(kBytes)};
    std::array<hn::Vec<Lanes<std::int32_t>>, 2 * kWidth> sums;  // NOLINT(*-member-init)
    for (auto& sum : sums) sum = hn::Zero(d);
    for (std::size_t row = 0; row < rows; row += hn::Lanes(kBytes)) {
#pragma GCC unroll 2
      for (std::size_t i = 0; i < 2; ++i) {
        const auto is_its = hn::Eq(hn::Load(kBytes, &ids[row]), hn::Set(kBytes, first_group + i));
        counts[i] = hn::MaskedAddOr(counts[i], is_its, counts[i], one);
        const auto ones = hn::BitCast(Lanes<std::int8_t>(), hn::IfThenElseZero(is_its, one));
#pragma GCC unroll 6
        for (std::size_t byte = 0; byte != kWidth; ++byte) {
          auto& sum = sums[2 * byte + i];
          sum = hn::SumOfMulQuadAccumulate(d, hn::Load(kBytes, &bytes[byte][row]), ones, sum);
        }
      }
    }
    std::array<std::uint64_t, 2> totals{};
    const Lanes<std::uint64_t> wide;
#pragma GCC unroll 2
    for (std::size_t i = 0; i < 2; ++i) {
      auto total = hn::Zero(wide);
      for (std::size_t byte = kWidth; byte-- != 0;) {
        total =
            hn::Add(hn::ShiftLeft<8>(total), hn::BitCast(wide, hn::SumsOf2(sums[2 * byte + i])));
      }
      totals[i] = hn::ReduceSum(wide, total) + each * hn::ReduceSum(wide, hn::SumsOf8(counts[i]));
    }
    return totals;
  }
};

template <std::size_t kWidth>
HWY_INLINE bool AddBytes(std::span<const std::uint32_t> ids, const std::int64_t* values,
                         std::int64_t low, std::int64_t extra, std::span<std::int64_t> cells) {
  // In instructions for 64 rows. Before AVX-512 VNNI, a product of bytes takes several.
  constexpr std::size_t kRowByRow = 150;
  constexpr std::size_t kAGroup =
      (3 + kWidth * (HWY_TARGET <= HWY_AVX3_DL ? 1 : 6)) * 64 / hn::MaxLanes(kBytes);
  if (cells.size() * kAGroup + 7 * kWidth > kRowByRow || ids.size() < kLeastRows) return false;
  Batch<kWidth> batch;
  for (std::size_t first = 0; first < ids.size(); first += kBatchRows) {
    batch.Fill(ids.subspan(first, std::min(kBatchRows, ids.size() - first)),
               kWidth == 0 ? nullptr : values + first, low);
    for (std::size_t group = 0; group < cells.size(); group += 2) {
      if (group % 8 == 0) fragment::FetchSome();
      const auto totals = batch.TotalsOf(group, static_cast<std::uint64_t>(low) + extra);
      for (std::size_t i = 0; i < 2 && group + i < cells.size(); ++i) {
        cells[group + i] = static_cast<std::int64_t>(cells[group + i] + totals[i]);
      }
    }
  }
  return true;
}

bool AddToFewGroups(std::span<const std::uint32_t> ids, const std::int64_t* values, Bounds bounds,
                    std::int64_t extra, std::span<std::int64_t> cells) {
  if (values == nullptr) return AddBytes<0>(ids, values, 0, extra, cells);
  const std::int64_t low = std::min<std::int64_t>(bounds.low, 0);
  const int bits =
      std::bit_width(static_cast<std::uint64_t>(std::max<std::int64_t>(bounds.high, 0)) - low);
  if (bits <= 16) return AddBytes<2>(ids, values, low, extra, cells);
  if (bits <= 24) return AddBytes<3>(ids, values, low, extra, cells);
  if (bits <= 32) return AddBytes<4>(ids, values, low, extra, cells);
  return bits <= 48 && AddBytes<6>(ids, values, low, extra, cells);
}

template <class Parts>
HWY_INLINE hn::Vec<Lanes<std::int64_t>> LookUp(const Parts& parts,
                                               hn::Vec<Lanes<std::int64_t>> id) {
  constexpr std::size_t kPair = 2 * hn::MaxLanes(kInts);
  const auto within = hn::IndicesFromVec(kInts, hn::And(id, hn::Set(kInts, kPair - 1)));
  auto found = hn::TwoTablesLookupLanes(kInts, parts[0], parts[1], within);
  for (std::size_t pair = 1; pair < parts.size() / 2; ++pair) {
    found = hn::IfThenElse(
        hn::Lt(id, hn::Set(kInts, kPair * pair)), found,
        hn::TwoTablesLookupLanes(kInts, parts[2 * pair], parts[2 * pair + 1], within));
  }
  return found;
}

// Nearly every vector of rows has none better than its group's best, which registers hold.
template <std::size_t kPairs, bool kGreatest>
HWY_INLINE void KeepBest(std::span<const std::uint32_t> ids, const std::int64_t* values,
                         std::span<std::int64_t> cells) {
  constexpr std::size_t kLanes = hn::MaxLanes(kInts);
  const hn::Rebind<std::uint32_t, decltype(kInts)> narrow;
  for (std::size_t row = 0; row < ids.size();) {
    std::array<hn::Vec<Lanes<std::int64_t>>, 2 * kPairs> parts;  // NOLINT(*-member-init)
    for (std::size_t part = 0; part < parts.size(); ++part) {
      const std::size_t first = std::min(part * kLanes, cells.size());
      parts[part] = hn::LoadN(kInts, cells.data() + first, cells.size() - first);
    }
    for (; row + kLanes <= ids.size(); row += kLanes) {
      const auto id = hn::PromoteTo(kInts, hn::LoadU(narrow, ids.data() + row));
      const auto best = LookUp(parts, id);
      const auto some = hn::LoadU(kInts, values + row);
      if (!hn::AllFalse(kInts, kGreatest ? hn::Gt(some, best) : hn::Lt(some, best))) break;
    }
    for (const std::size_t end = std::min(row + kLanes, ids.size()); row < end; ++row) {
      std::int64_t& best = cells[ids[row]];
      best = kGreatest ? std::max(best, values[row]) : std::min(best, values[row]);
    }
  }
}

bool KeepBestOfFewGroups(std::span<const std::uint32_t> ids, const std::int64_t* values,
                         bool greatest, std::span<std::int64_t> cells) {
  constexpr std::size_t kPairCells = 2 * hn::MaxLanes(kInts);
  if (kPairCells < 16 || cells.size() > 4 * kPairCells || ids.size() < kLeastRows) return false;
  const auto keep = [&]<std::size_t kPairs>() HWY_ATTR {
    greatest ? KeepBest<kPairs, true>(ids, values, cells)
             : KeepBest<kPairs, false>(ids, values, cells);
  };
  if (cells.size() <= kPairCells) {
    keep.operator()<1>();
  } else if (cells.size() <= 2 * kPairCells) {
    keep.operator()<2>();
  } else {
    keep.operator()<4>();
  }
  return true;
}

}  // namespace shellcube::query::scan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query::scan {
namespace {
HWY_EXPORT(AddToFewGroups);
HWY_EXPORT(KeepBestOfFewGroups);
}  // namespace

bool AddToFewGroups(std::span<const std::uint32_t> ids, const std::int64_t* values, Bounds bounds,
                    std::int64_t extra, std::span<std::int64_t> cells) {
  return HWY_DYNAMIC_DISPATCH(AddToFewGroups)(ids, values, bounds, extra, cells);
}

bool KeepBestOfFewGroups(std::span<const std::uint32_t> ids, const std::int64_t* values,
                         bool greatest, std::span<std::int64_t> cells) {
  return HWY_DYNAMIC_DISPATCH(KeepBestOfFewGroups)(ids, values, greatest, cells);
}

}  // namespace shellcube::query::scan
#endif
