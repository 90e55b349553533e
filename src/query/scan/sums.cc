#include "query/scan/sums.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace shellcube::query::scan {
namespace {

constexpr Int128 kNarrowReach = std::numeric_limits<std::int64_t>::max();

// Limbs start at 2^22, 2^-22, 2^-66 and so on, so two of them hold 2^-14 up to 2^22.
constexpr int kLimbBits = 44;
constexpr int kLimbOrigin = 22;

std::uint64_t Magnitude(std::int64_t value) {
  return value < 0 ? -static_cast<std::uint64_t>(value) : value;
}

std::uint64_t GreatestMagnitude(Bounds bounds) {
  return std::max(Magnitude(bounds.low), Magnitude(bounds.high));
}

std::size_t GroupOf(const Groups& groups, std::size_t row) {
  return groups.ids == nullptr ? 0 : groups.ids[row];
}

template <class T>
void Grow(std::vector<T>& cells, std::size_t size) {
  if (cells.size() < size) cells.resize(size);
}

}  // namespace

void IntegerSums::MakeRoom(const Groups& groups, std::uint64_t bound) {
  const Int128 more = Int128{bound} * groups.rows;
  if (reach_ + more > kNarrowReach) {
    Grow(wide_, groups.count);
    for (std::size_t group = 0; group < wide_.size(); ++group) wide_[group] = Of(group);
    laned_.clear();
    narrow_.clear();
    reach_ = 0;
  }
  reach_ += more;
}

template <class ValueAt>
void IntegerSums::Scatter(const Groups& groups, ValueAt value_at) {
  const std::uint32_t* ids = groups.ids;
  const std::size_t rows = groups.rows;
  if (groups.count > kMostLanedGroups) {
    Grow(narrow_, groups.count);
    std::int64_t* cells = narrow_.data();
#pragma GCC unroll 4
    for (std::size_t row = 0; row < rows; ++row) cells[ids[row]] += value_at(row);
    return;
  }
  Grow(laned_, kLanes * groups.count);
  std::int64_t* cells = laned_.data();
  std::size_t row = 0;
  for (; row + kLanes <= rows; row += kLanes) {
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      cells[kLanes * ids[row + lane] + lane] += value_at(row + lane);
    }
  }
  for (; row < rows; ++row) cells[kLanes * ids[row]] += value_at(row);
}

void IntegerSums::Add(const Groups& groups, const std::int64_t* values,
                      std::optional<Bounds> bounds) {
  if (groups.rows == 0) return;
  const std::uint64_t bound = GreatestMagnitude(bounds ? *bounds : BoundsOf(values, groups.rows));
  if (Int128{bound} * kBlockRows > kNarrowReach / 8) {
    Grow(wide_, groups.count);
    for (std::size_t row = 0; row < groups.rows; ++row) wide_[GroupOf(groups, row)] += values[row];
    return;
  }
  MakeRoom(groups, bound);
  if (groups.ids != nullptr) {
    Scatter(groups, [values](std::size_t row) { return values[row]; });
  } else {
    Grow(narrow_, 1);
    narrow_[0] += SumOf(values, groups.rows);
  }
}

void IntegerSums::AddOnes(const Groups& groups) {
  MakeRoom(groups, 1);
  if (groups.ids != nullptr) {
    Scatter(groups, [](std::size_t) { return 1; });
  } else {
    Grow(narrow_, 1);
    narrow_[0] += static_cast<std::int64_t>(groups.rows);
  }
}

Int128 IntegerSums::Of(std::size_t group) const {
  std::int64_t narrow = group < narrow_.size() ? narrow_[group] : 0;
  if (kLanes * group < laned_.size()) {
    for (std::size_t lane = 0; lane < kLanes; ++lane) narrow += laned_[kLanes * group + lane];
  }
  return group < wide_.size() ? wide_[group] + narrow : narrow;
}

template <class Use>
void DoubleSums::ForEachRow(const Groups& groups, Use use) {
  Grow(rest_, groups.count);
  for (std::size_t row = 0; row < groups.rows; ++row) use(rest_[GroupOf(groups, row)], row);
}

void DoubleSums::Add(const Groups& groups, double* values, double greatest_magnitude) {
  if (greatest_magnitude == 0) return;
  if (!std::isfinite(greatest_magnitude)) {
    ForEachRow(groups, [&](ExactSum& sum, std::size_t row) { sum.Add(values[row]); });
    return;
  }
  const ScratchFrame frame;
  auto* limbs = Take<std::int64_t>(groups.rows);
  constexpr int kBelowAll = kLimbOrigin - 25 * kLimbBits;
  int exponent = kBelowAll + (std::ilogb(greatest_magnitude) - kBelowAll) / kLimbBits * kLimbBits;
  for (bool is_left = true; is_left; exponent -= kLimbBits) {
    is_left = TakeLimbs(values, groups.rows, exponent, limbs);
    limbs_[exponent].Add(groups, limbs,
                         Bounds{.low = -(1LL << kLimbBits), .high = 1LL << kLimbBits});
  }
}

void DoubleSums::AddEncoded(const Groups& groups, const std::int64_t* values) {
  const ScratchFrame frame;
  auto* decoded = Take<double>(groups.rows);
  Add(groups, decoded, DecodeDoubles(values, groups.rows, decoded));
}

void DoubleSums::AddProducts(const Groups& groups, const std::int64_t* a, const std::int64_t* b,
                             bool are_doubles) {
  const std::size_t rows = groups.rows;
  if (rows == 0) return;
  const ScratchFrame frame;
  if (!are_doubles) {
    if ((GreatestMagnitude(BoundsOf(a, rows)) | GreatestMagnitude(BoundsOf(b, rows))) >> 31 != 0) {
      ForEachRow(groups, [&](ExactSum& sum, std::size_t row) { sum.AddProduct(a[row], b[row]); });
      return;
    }
    auto* products = Take<std::int64_t>(rows);
    for (std::size_t row = 0; row < rows; ++row) products[row] = a[row] * b[row];
    limbs_[0].Add(groups, products, std::nullopt);
    return;
  }
  auto* rounded = Take<double>(rows);
  auto* lost = Take<double>(rows);
  const double greatest = DecodeDoubles(a, rows, rounded) * DecodeDoubles(b, rows, lost);
  if (greatest < 0x1p900 && SplitProducts(rounded, lost, rows)) {
    Add(groups, rounded, greatest);
    Add(groups, lost, greatest * 0x1p-52);
  } else {
    ForEachRow(groups, [&](ExactSum& sum, std::size_t row) {
      sum.AddProduct(DecodeDouble(a[row]), DecodeDouble(b[row]));
    });
  }
}

ExactSum DoubleSums::Of(std::size_t group) const {
  ExactSum sum = group < rest_.size() ? rest_[group] : ExactSum();
  for (const auto& [exponent, limb] : limbs_) sum.AddScaled(limb.Of(group), exponent);
  return sum;
}

std::size_t DoubleSums::memory_bytes() const {
  std::size_t bytes = sizeof(ExactSum) * rest_.size();
  for (const auto& [exponent, limb] : limbs_) bytes += limb.memory_bytes();
  return bytes;
}

}  // namespace shellcube::query::scan
