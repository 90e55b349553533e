#include "query/scan/accumulate/moment_kernels.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "query/scan/scratch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/scan/accumulate/moment_kernels.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "query/expression/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {

// Adding it rounds a smaller double to a whole number, which it leaves in the low bits.
constexpr double kRounder = 0x1.8p52;
// Vectors that a loop works on together, so that their steps overlap.
constexpr std::size_t kWays = 4;

double ToDoubles(const std::int64_t* values, std::size_t n, bool are_doubles, double* out) {
  Ints greatest = Int(0);
  const auto convert = [&](Ints some, std::size_t row) {
    const Doubles converted = are_doubles ? Decode(some) : hn::ConvertTo(kDoubles, some);
    hn::StoreU(converted, kDoubles, out + row);
    greatest = hn::Max(greatest, hn::BitCast(kInts, hn::Abs(converted)));
  };
  std::size_t row = 0;
  for (; row + kLanes <= n; row += kLanes) convert(hn::LoadU(kInts, values + row), row);
  convert(hn::LoadN(kInts, values + row, n - row), row);
  std::fill(out + n, out + (64 * fragment::WordsFor(n)), 0);
  return std::bit_cast<double>(hn::ReduceMax(kInts, greatest));
}

bool CutLimbs(const double* values, std::size_t n, double scale, int bits,
              std::span<double* const> limbs) {
  const Doubles step = Double(static_cast<double>(std::int64_t{1} << bits));
  Doubles left = Double(0);
  for (std::size_t row = 0; row < n; row += kWays * kLanes) {
    std::array<Doubles, kWays> rests;  // NOLINT(*-member-init)
    for (std::size_t way = 0; way < kWays; ++way) {
      const Doubles some = hn::LoadU(kDoubles, values + row + (way * kLanes));
      rests[way] = hn::Mul(some, Double(scale));
      // A value that scaling takes to 0 is all left over.
      left = hn::Or(left, hn::IfThenElseZero(hn::Eq(rests[way], Double(0)), some));
    }
    for (double* limb : limbs) {
      for (std::size_t way = 0; way < kWays; ++way) {
        const Doubles whole = hn::Sub(hn::Add(rests[way], Double(kRounder)), Double(kRounder));
        hn::StoreU(whole, kDoubles, limb + row + (way * kLanes));
        rests[way] = hn::Mul(hn::Sub(rests[way], whole), step);
      }
    }
    for (const Doubles rest : rests) left = hn::Or(left, rest);
  }
  return hn::AllBits0(kInts, hn::BitCast(kInts, hn::Abs(left)));
}

void SumProducts(std::span<const scan::Product> products, std::size_t n, std::int64_t* out) {
  const Doubles rounder = Double(kRounder);
  for (std::size_t row = 0; row < n; row += kWays * kLanes) {
    std::array<Doubles, kWays> sums{rounder, rounder, rounder, rounder};
    for (const auto& [a, b, factor] : products) {
      for (std::size_t way = 0; way < kWays; ++way) {
        const std::size_t at = row + (way * kLanes);
        sums[way] = hn::MulAdd(hn::Mul(hn::LoadU(kDoubles, a + at), Double(factor)),
                               hn::LoadU(kDoubles, b + at), sums[way]);
      }
    }
    for (std::size_t way = 0; way < kWays; ++way) {
      hn::StoreU(hn::Sub(hn::BitCast(kInts, sums[way]), hn::BitCast(kInts, rounder)), kInts,
                 out + row + (way * kLanes));
    }
  }
}

void SumEachProduct(std::span<const scan::Product> products, std::size_t n, std::int64_t* sums) {
  constexpr hn::RebindToUnsigned<decltype(kInts)> kBits;
  for (const scan::Product& product : products) {
    const auto at = [&, a = product.a, b = product.b](std::size_t row) {
      return hn::BitCast(kBits, hn::MulAdd(hn::LoadU(kDoubles, a + row),
                                           hn::LoadU(kDoubles, b + row), Double(kRounder)));
    };
    auto sum = hn::Zero(kBits);
    std::size_t row = 0;
    for (; row < n; row += kWays * kLanes) {
      sum = hn::Add(sum, hn::Add(hn::Add(at(row), at(row + kLanes)),
                                 hn::Add(at(row + (2 * kLanes)), at(row + (3 * kLanes)))));
    }
    *sums++ = static_cast<std::int64_t>(hn::ReduceSum(kBits, sum) -
                                        (row * std::bit_cast<std::uint64_t>(kRounder)));
  }
}

void AddToCells(const std::uint32_t* ids,
                const std::array<std::int64_t*, scan::kCellLanes>& columns, std::size_t n,
                std::int64_t* cells) {
  const scan::ScratchFrame frame;
  auto* rows = scan::Take<std::int64_t>(scan::kCellLanes * n);
  const auto [a, b, c, d] = columns;
  for (std::size_t row = 0; row < n; row += kLanes) {
    hn::StoreInterleaved4(hn::LoadU(kInts, a + row), hn::LoadU(kInts, b + row),
                          hn::LoadU(kInts, c + row), hn::LoadU(kInts, d + row), kInts,
                          rows + (scan::kCellLanes * row));
  }
  constexpr hn::CappedTag<std::int64_t, scan::kCellLanes> kCell;
#pragma GCC unroll 4
  for (std::size_t row = 0; row < n; ++row) {
    std::int64_t* cell = cells + (ids[row] * scan::kCellLanes);
    for (std::size_t lane = 0; lane < scan::kCellLanes; lane += hn::Lanes(kCell)) {
      const auto more = hn::LoadU(kCell, rows + (row * scan::kCellLanes) + lane);
      hn::StoreU(hn::Add(hn::LoadU(kCell, cell + lane), more), kCell, cell + lane);
    }
  }
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query {
namespace {
HWY_EXPORT(ToDoubles);
HWY_EXPORT(CutLimbs);
HWY_EXPORT(SumProducts);
HWY_EXPORT(SumEachProduct);
HWY_EXPORT(AddToCells);
}  // namespace

double scan::ToDoubles(const std::int64_t* values, std::size_t n, bool are_doubles, double* out) {
  return HWY_DYNAMIC_DISPATCH(ToDoubles)(values, n, are_doubles, out);
}

bool scan::CutLimbs(const double* values, std::size_t n, double scale, int bits,
                    std::span<double* const> limbs) {
  return HWY_DYNAMIC_DISPATCH(CutLimbs)(values, n, scale, bits, limbs);
}

void scan::SumProducts(std::span<const Product> products, std::size_t n, std::int64_t* out) {
  HWY_DYNAMIC_DISPATCH(SumProducts)(products, n, out);
}

void scan::AddToCells(const std::uint32_t* ids,
                      const std::array<std::int64_t*, kCellLanes>& columns, std::size_t n,
                      std::int64_t* cells) {
  HWY_DYNAMIC_DISPATCH(AddToCells)(ids, columns, n, cells);
}

void scan::SumEachProduct(std::span<const Product> products, std::size_t n, std::int64_t* sums) {
  HWY_DYNAMIC_DISPATCH(SumEachProduct)(products, n, sums);
}

}  // namespace shellcube::query
#endif
