#include "query/scan/accumulate/double_sums.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace shellcube::query::scan {
namespace {

// Limbs start at 2^22, 2^-22, 2^-66 and so on, so two of them hold 2^-14 up to 2^22.
constexpr int kLimbBits = 44;
constexpr int kLimbOrigin = 22;

Addend OfLimbs(const std::int64_t* limbs, std::size_t total) {
  constexpr Bounds kBounds{.low = -(1LL << kLimbBits), .high = 1LL << kLimbBits};
  return {.numbers = {.values = limbs, .bounds = kBounds}, .sum = total};
}

}  // namespace

// It goes by the limbs that earlier rows needed.
bool DoubleSums::CutInTwo(const Numbers& doubles, std::size_t rows, Addends& addends) const {
  constexpr int kFarthest = 900;  // Units stay well within a double's range.
  if (limbs_.size() != 2 || doubles.values == nullptr) return false;
  const auto [exponent, high_total] = *limbs_.rbegin();
  const auto [low_exponent, low_total] = *limbs_.begin();
  if (exponent - low_exponent != kLimbBits || std::abs(exponent) > kFarthest) return false;
  auto* high = Take<std::int64_t>(rows);
  auto* low = Take<std::int64_t>(rows);
  if (!TakeTwoLimbs(doubles, rows, exponent, kLimbBits, high, low)) return false;
  addends.push_back(OfLimbs(high, high_total));
  addends.push_back(OfLimbs(low, low_total));
  return true;
}

void DoubleSums::Cut(const Groups& groups, const Numbers& doubles, std::size_t& next_total,
                     Addends& addends) {
  if (CutInTwo(doubles, groups.rows, addends)) return;
  auto* limbs = Take<std::int64_t>(groups.rows);
  auto* values = Take<double>(groups.rows);
  ValuesOr(doubles, groups.rows, 0, limbs);
  const double greatest_magnitude = DecodeDoubles(limbs, groups.rows, values);
  if (greatest_magnitude == 0) return;
  if (!std::isfinite(greatest_magnitude)) {
    rest_.resize(std::max(rest_.size(), groups.count));
    for (std::size_t row = 0; row < groups.rows; ++row) {
      rest_[groups.ids == nullptr ? 0 : groups.ids[row]].Add(values[row]);
    }
    return;
  }
  constexpr int kBelowAll = kLimbOrigin - 25 * kLimbBits;
  int exponent = kBelowAll + (std::ilogb(greatest_magnitude) - kBelowAll) / kLimbBits * kLimbBits;
  for (;; exponent -= kLimbBits, limbs = Take<std::int64_t>(groups.rows)) {
    const auto [limb, is_new] = limbs_.try_emplace(exponent, next_total);
    next_total += is_new ? 1 : 0;
    addends.push_back(OfLimbs(limbs, limb->second));
    if (!TakeLimbs(values, groups.rows, exponent, limbs)) return;
  }
}

WorkVector<ExactSum> DoubleSums::Of(const Totals& totals, std::size_t groups) const {
  WorkVector<ExactSum> sums = rest_;
  sums.resize(groups);
  for (const auto& [exponent, total] : limbs_) {
    for (auto [sum, limb] : std::views::zip(sums, totals.Of<Int128>(total, groups))) {
      if (limb != 0) sum.AddScaled(limb, exponent);
    }
  }
  return sums;
}

}  // namespace shellcube::query::scan
