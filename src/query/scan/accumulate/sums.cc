#include "query/scan/accumulate/sums.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "fragment/fetch_queue.h"

namespace shellcube::query::scan {
namespace {

constexpr Int128 kNarrowReach = std::numeric_limits<std::int64_t>::max();

// Fewer don't repay clearing the lanes and adding them up.
constexpr std::size_t kLeastLanedRows = 256;

constexpr int kCountShift = 44;
constexpr std::uint64_t kCountedReach = std::uint64_t{1} << (kCountShift - 1);
constexpr std::size_t kMostCountedRows = std::size_t{1} << (63 - kCountShift);
constexpr std::size_t kMostCountedGroups = 1 << 16;  // Each carry visits them all.

// Limbs start at 2^22, 2^-22, 2^-66 and so on, so two of them hold 2^-14 up to 2^22.
constexpr int kLimbBits = 44;
constexpr int kLimbOrigin = 22;

std::uint64_t Magnitude(std::int64_t value) {
  return value < 0 ? -static_cast<std::uint64_t>(value) : value;
}

std::uint64_t GreatestMagnitude(Bounds bounds) {
  return std::max(Magnitude(bounds.low), Magnitude(bounds.high));
}

std::int64_t CountIn(std::int64_t cell) {
  return (cell + static_cast<std::int64_t>(kCountedReach)) >> kCountShift;
}

std::int64_t SumIn(std::int64_t cell) { return cell - (CountIn(cell) << kCountShift); }

std::size_t GroupOf(const Groups& groups, std::size_t row) {
  return groups.ids == nullptr ? 0 : groups.ids[row];
}

template <class T>
void Grow(WorkVector<T>& cells, std::size_t size) {
  if (cells.size() < size) cells.resize(size);
}

}  // namespace

template <class ValueAt>
void LanedCells::Scatter(const Groups& groups, ValueAt value_at) {
  const std::uint32_t* ids = groups.ids;
  const std::size_t rows = groups.rows;
  if (groups.count > kMostLanedGroups || (rows < kLeastLanedRows && laned_.empty())) {
    std::int64_t* cells = plain_.data();
    fragment::WhileFetching(rows, [=](std::size_t row) { cells[ids[row]] += value_at(row); });
    return;
  }
  // Each lane is an array of its own, so that a row's cell needs no arithmetic to find.
  Grow(laned_, kLanes * kLaneCells);
  std::int64_t* cells = laned_.data();
  std::size_t row = 0;
  for (; row + 2 * kLanes <= rows; row += 2 * kLanes) {
    if (row % 256 == 0) fragment::FetchSome();
#pragma GCC unroll 8
    for (std::size_t i = 0; i < 2 * kLanes; ++i) {
      (cells + i % kLanes * kLaneCells)[ids[row + i]] += value_at(row + i);
    }
  }
  for (; row < rows; ++row) cells[ids[row]] += value_at(row);
}

void LanedCells::Add(const Groups& groups, const std::int64_t* values, std::int64_t extra) {
  if (groups.rows == 0) return;
  Grow(plain_, groups.count);
  if (groups.ids == nullptr) {
    plain_[0] += extra * static_cast<std::int64_t>(groups.rows) +
                 (values == nullptr ? 0 : SumOf(values, groups.rows));
  } else if (values == nullptr && groups.count <= kMostCountedIds && groups.rows >= 512) {
    CountIds(groups.ids, groups.rows, extra, std::span(plain_).first(groups.count));
  } else if (values == nullptr) {
    Scatter(groups, [extra](std::size_t) { return extra; });
  } else {
    Scatter(groups, [values, extra](std::size_t row) { return values[row] + extra; });
  }
}

void LanedCells::Clear() {
  laned_.clear();
  plain_.clear();
}

std::int64_t LanedCells::Of(std::size_t group) const {
  std::int64_t sum = group < plain_.size() ? plain_[group] : 0;
  if (group < kMostLanedGroups && !laned_.empty()) {
    for (std::size_t lane = 0; lane < kLanes; ++lane) sum += laned_[lane * kLaneCells + group];
  }
  return sum;
}

void IntegerSums::MakeRoom(const Groups& groups, std::uint64_t bound) {
  const Int128 more = Int128{bound} * groups.rows;
  if (reach_ + more > kNarrowReach) {
    Grow(wide_, groups.count);
    for (std::size_t group = 0; group < groups.count; ++group) wide_[group] += narrow_.Of(group);
    narrow_.Clear();
    reach_ = 0;
  }
  reach_ += more;
}

void IntegerSums::Add(const Groups& groups, const std::int64_t* values,
                      std::optional<Bounds> bounds) {
  if (groups.rows == 0) return;
  if (!bounds) bounds = BoundsOf(values, groups.rows);
  const std::uint64_t bound = GreatestMagnitude(*bounds);
  if (Int128{bound} * kBlockRows > kNarrowReach / 8) {
    Grow(wide_, groups.count);
    for (std::size_t row = 0; row < groups.rows; ++row) wide_[GroupOf(groups, row)] += values[row];
    return;
  }
  MakeRoom(groups, bound);
  narrow_.Add(groups, values, 0);
}

void IntegerSums::AddEach(const Groups& groups, int step) {
  MakeRoom(groups, 1);
  narrow_.Add(groups, nullptr, step);
}

void IntegerSums::AddTo(std::size_t group, Int128 value) {
  Grow(wide_, group + 1);
  wide_[group] += value;
}

Int128 IntegerSums::Of(std::size_t group) const {
  return narrow_.Of(group) + (group < wide_.size() ? wide_[group] : 0);
}

void CountedSums::Add(const Groups& groups, const std::int64_t* values,
                      std::optional<Bounds> bounds) {
  if (groups.count > kMostCountedGroups || !bounds ||
      GreatestMagnitude(*bounds) >= kCountedReach / kBlockRows) {
    counts_.AddEach(groups, 1);
    sums_.Add(groups, values, bounds);
    return;
  }
  const std::uint64_t more = GreatestMagnitude(*bounds) * groups.rows;
  if (reach_ + more >= kCountedReach || rows_ + groups.rows >= kMostCountedRows) Carry();
  reach_ += more;
  rows_ += groups.rows;
  groups_ = groups.count;
  both_.Add(groups, values, std::int64_t{1} << kCountShift);
}

void CountedSums::Carry() {
  for (std::size_t group = groups_; group-- > 0;) {
    const std::int64_t cell = both_.Of(group);
    counts_.AddTo(group, CountIn(cell));
    sums_.AddTo(group, SumIn(cell));
  }
  both_.Clear();
  groups_ = rows_ = reach_ = 0;
}

std::int64_t CountedSums::CountOf(std::size_t group) const {
  return static_cast<std::int64_t>(counts_.Of(group)) + CountIn(both_.Of(group));
}

Int128 CountedSums::SumOf(std::size_t group) const {
  return sums_.Of(group) + SumIn(both_.Of(group));
}

// It goes by the limbs that earlier rows needed.
bool DoubleSums::AddTwoLimbs(const Groups& groups, const std::int64_t* encoded,
                             CountedSums& counts) {
  constexpr std::size_t kRowsAGroup = 16;  // Clearing and reading the sums cost as much as fewer.
  constexpr int kFarthest = 900;           // Units stay well within a double's range.
  if (limbs_.size() != 2 || groups.ids == nullptr || groups.count > kMostLimbSums ||
      groups.rows < kRowsAGroup * groups.count) {
    return false;
  }
  auto& [exponent, high] = *limbs_.rbegin();
  auto& [low_exponent, low] = *limbs_.begin();
  if (exponent - low_exponent != kLimbBits || std::abs(exponent) > kFarthest) return false;
  std::vector<LimbSums> sums(groups.count);
  if (!SumTwoLimbs(encoded, groups.ids, groups.rows, exponent, kLimbBits, sums)) return false;
  for (std::size_t group = groups.count; group-- > 0;) {
    high.AddTo(group, sums[group].high);
    low.AddTo(group, sums[group].low);
    counts.CountTo(group, sums[group].count);
  }
  return true;
}

void DoubleSums::Add(const Groups& groups, const std::int64_t* encoded, CountedSums& counts) {
  if (AddTwoLimbs(groups, encoded, counts)) return;
  counts.Count(groups, 1);
  const ScratchFrame frame;
  auto* values = Take<double>(groups.rows);
  const double greatest_magnitude = DecodeDoubles(encoded, groups.rows, values);
  if (greatest_magnitude == 0) return;
  if (!std::isfinite(greatest_magnitude)) {
    Grow(rest_, groups.count);
    for (std::size_t row = 0; row < groups.rows; ++row)
      rest_[GroupOf(groups, row)].Add(values[row]);
    return;
  }
  auto* limbs = Take<std::int64_t>(groups.rows);
  constexpr int kBelowAll = kLimbOrigin - 25 * kLimbBits;
  int exponent = kBelowAll + (std::ilogb(greatest_magnitude) - kBelowAll) / kLimbBits * kLimbBits;
  for (bool is_left = true; is_left; exponent -= kLimbBits) {
    is_left = TakeLimbs(values, groups.rows, exponent, limbs);
    limbs_[exponent].Add(groups, limbs,
                         Bounds{.low = -(1LL << kLimbBits), .high = 1LL << kLimbBits});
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
