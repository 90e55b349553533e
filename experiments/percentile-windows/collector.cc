#include "query/scan/accumulate/collector.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <numeric>
#include <ranges>

#include "query/expression/vector_kernels.h"

namespace shellcube::query::scan {
namespace {

// A histogram must fit the caches, and take no longer to clear and read than to fill.
constexpr std::uint64_t kMostCells = 1 << 20;
constexpr std::uint64_t kCellsPerRow = 4;
// Counts have 32 bits.
constexpr std::size_t kMostCountedRows = std::size_t{1} << 31;

std::uint64_t Distance(std::int64_t low, std::int64_t high) {
  return static_cast<std::uint64_t>(high) - static_cast<std::uint64_t>(low);
}

}  // namespace

bool Histogram::Covers(Bounds bounds, double divisor) const {
  return divisor == divisor_ && bounds.low >= low_ && Distance(low_, bounds.high) < width_;
}

Bounds Histogram::BoundsWith(Bounds bounds, double divisor) const {
  if (width_ == 0 || divisor != divisor_) return bounds;
  const std::int64_t high = low_ + static_cast<std::int64_t>(width_ - 1);
  // The side that grows will probably grow again.
  const auto spare = static_cast<Int128>(width_ / 4);
  const auto narrow = [](Int128 value) {
    using Limits = std::numeric_limits<std::int64_t>;
    return static_cast<std::int64_t>(std::clamp<Int128>(value, Limits::min(), Limits::max()));
  };
  return {.low = bounds.low < low_ ? narrow(bounds.low - spare) : low_,
          .high = bounds.high > high ? narrow(bounds.high + spare) : high};
}

std::uint64_t Histogram::WidthWith(Bounds bounds, double divisor) const {
  const Bounds all = BoundsWith(bounds, divisor);
  return std::min(Distance(all.low, all.high), kMostCells) + 1;
}

void Histogram::Widen(Bounds bounds, double divisor) {
  const Bounds all = BoundsWith(bounds, divisor);
  *this = {};
  low_ = all.low;
  width_ = Distance(all.low, all.high) + 1;
  divisor_ = divisor;
}

void Histogram::Add(const Groups& groups, const std::int64_t* values) {
  if (cells_.size() < groups.count * width_) cells_.resize(groups.count * width_);
  rows_ += groups.rows;
  std::uint32_t* cells = cells_.data();
  const std::uint32_t* ids = groups.ids;
  const std::int64_t low = low_;
  const std::size_t width = width_;
  const std::size_t rows = groups.rows;
  if (ids == nullptr) {
    for (std::size_t row = 0; row < rows; ++row) ++cells[values[row] - low];
    return;
  }
#pragma GCC unroll 4
  for (std::size_t row = 0; row < rows; ++row) ++cells[(ids[row] * width) + (values[row] - low)];
}

std::vector<ValueBag> Histogram::TakeBags() {
  std::vector<ValueBag> bags(rows_ == 0 ? 0 : cells_.size() / width_);
  std::vector<std::uint32_t> used(width_ + 1);
  for (std::size_t group = 0; group < bags.size(); ++group) {
    const std::uint32_t* cells = &cells_[group * width_];
    std::size_t count = 0;
    for (std::uint32_t at = 0; at < width_; ++at) {
      used[count] = at;
      count += cells[at] != 0 ? 1 : 0;
    }
    ValueBag& bag = bags[group];
    bag.values.resize(count);
    bag.counts.resize(count);
    for (std::size_t i = 0; i < count; ++i) {
      const std::int64_t value = low_ + used[i];
      bag.values[i] = divisor_ == 0 ? value : EncodeDouble(static_cast<double>(value) / divisor_);
      bag.counts[i] = cells[used[i]];
    }
  }
  cells_.clear();
  rows_ = 0;
  return bags;
}

void Sieve::Grow(std::size_t groups) {
  if (bags_.size() >= groups) return;
  bags_.resize(groups);
  settled_.resize(groups);
}

template <class Change>
void Sieve::Update(ValueBag& bag, Change change) {
  bytes_ -= bag.memory_bytes();
  change();
  bytes_ += bag.memory_bytes();
}

void Sieve::Add(const Groups& groups, const std::int64_t* values) {
  Grow(groups.count);
  const ScratchFrame frame;
  const std::uint32_t* ids = groups.ids;
  ValueBag* bags = bags_.data();
  auto* within = Take<std::uint16_t>(groups.rows);
  std::size_t count = 0;
  if (has_narrowed_) {
    for (std::size_t row = 0, rows = groups.rows; row < rows; ++row) {
      ValueBag& bag = bags[ids[row]];
      const int is_below = values[row] < bag.low ? 1 : 0;
      const int is_above = values[row] > bag.high ? 1 : 0;
      bag.below += is_below;
      bag.above += is_above;
      within[count] = row;
      count += 1 - is_below - is_above;
    }
  } else {
    count = groups.rows;
    std::iota(within, within + count, 0);
  }
  for (const std::size_t row : std::span(within, count))
    bags[ids[row]].loose.push_back(values[row]);
  bytes_ += 8 * count;
}

void Sieve::Add(std::size_t group, const std::int64_t* values, std::size_t rows) {
  Grow(group + 1);
  std::array<std::int64_t, GroupQueues::kRunRows + 64> within;  // NOLINT(*-member-init)
  ValueBag& bag = bags_[group];
  const auto [below, kept] = SiftValues(values, rows, bag.low, bag.high, within.data());
  bag.below += static_cast<std::int64_t>(below);
  bag.above += static_cast<std::int64_t>(rows - below - kept);
  bag.loose.insert(bag.loose.end(), within.data(), within.data() + kept);
  bytes_ += 8 * kept;
}

void Sieve::Add(std::span<const ValueBag> bags) {
  Grow(bags.size());
  for (auto [bag, more] : std::views::zip(bags_, bags)) Update(bag, [&] { bag.Add(more); });
}

void Sieve::Settle() {
  constexpr std::size_t kFewestNarrowed = 1024;
  constexpr std::size_t kFewestSorted = 1 << 15;
  for (auto [bag, settled] : std::views::zip(bags_, settled_)) {
    // Settling costs as much as what was settled before, so it waits for as much again.
    const std::size_t due = has_windows() ? std::max(kFewestNarrowed, 2 * settled)
                                          : std::max(kFewestSorted, 4 * settled);
    if (bag.loose.size() < due) continue;
    Update(bag, [&] { bag.Narrow(*wanted_); });
    settled = bag.values.size() + bag.loose.size();
    has_narrowed_ = has_windows();
  }
}

std::vector<ValueBag> Sieve::Finish(std::size_t groups) {
  Grow(groups);
  for (auto [bag, settled] : std::views::zip(bags_, settled_)) {
    if (bag.values.size() + bag.loose.size() != settled) bag.Narrow(*wanted_);
  }
  return std::move(bags_);
}

std::size_t Sieve::memory_bytes() const {
  // Lists have room to grow.
  return (bags_.size() * (sizeof(ValueBag) + sizeof(std::size_t))) + (bytes_ * 3 / 2);
}

ValueCollector::ValueCollector(std::span<const pb::Aggregate* const> wanted) {
  for (const pb::Aggregate* aggregate : wanted) sieves_.emplace_back(*aggregate);
}

void ValueCollector::Add(const Groups& groups, std::span<const std::int64_t> values,
                         double divisor) {
  if (values.empty()) return;
  rows_ += values.size();
  if (Count(groups, values, divisor)) return;
  const ScratchFrame frame;
  const std::int64_t* encoded = values.data();
  if (divisor != 0) {
    auto* doubles = Take<std::int64_t>(values.size());
    std::ranges::copy(values, doubles);
    DivideToDoubles(doubles, values.size(), divisor);
    encoded = doubles;
  }
  has_sifted_ = true;
  if (groups.count <= GroupQueues::kMostGroups) {
    return queues_.Add(groups, {encoded}, std::bind_front(&ValueCollector::Sift, this));
  }
  for (Sieve& sieve : sieves_) sieve.Add(groups, encoded);
}

void ValueCollector::Sift(std::size_t group, GroupQueues::Columns run, std::size_t rows) {
  for (Sieve& sieve : sieves_) sieve.Add(group, run[0], rows);
}

// Returns whether the histogram suited the values.
bool ValueCollector::Count(const Groups& groups, std::span<const std::int64_t> values,
                           double divisor) {
  if (is_too_wide_) return false;
  // Windows are as quick as a histogram that misses the cache.
  const std::uint64_t most_cells = sieves_[0].has_windows() ? kMostCells / 4 : kMostCells;
  const std::uint64_t most_width = std::min(most_cells, kCellsPerRow * rows_) / groups.count;
  const Bounds bounds = BoundsOf(values.data(), values.size());
  const std::uint64_t width = histogram_.WidthWith(bounds, divisor);
  is_too_wide_ = width * groups.count > most_cells;
  if (width > most_width) return false;
  if (!histogram_.Covers(bounds, divisor)) {
    EmptyHistogram();
    histogram_.Widen(bounds, divisor);
  }
  if (histogram_.rows() > kMostCountedRows) EmptyHistogram();
  histogram_.Add(groups, values.data());
  return true;
}

void ValueCollector::EmptyHistogram() {
  if (histogram_.rows() == 0) return;
  const std::vector<ValueBag> bags = histogram_.TakeBags();
  for (Sieve& sieve : sieves_) sieve.Add(bags);
}

void ValueCollector::EndSlice() {
  if (!std::exchange(has_sifted_, false)) return;
  queues_.Flush(std::bind_front(&ValueCollector::Sift, this));
  // Only a whole slice is a fair sample to narrow by.
  if (std::ranges::any_of(sieves_, &Sieve::has_windows)) EmptyHistogram();
  for (Sieve& sieve : sieves_) sieve.Settle();
}

std::vector<std::vector<ValueBag>> ValueCollector::Finish(std::size_t groups) {
  EmptyHistogram();
  std::vector<std::vector<ValueBag>> bags;
  for (Sieve& sieve : sieves_) bags.push_back(sieve.Finish(groups));
  return bags;
}

std::size_t ValueCollector::memory_bytes() const {
  std::size_t bytes = histogram_.memory_bytes() + queues_.memory_bytes();
  for (const Sieve& sieve : sieves_) bytes += sieve.memory_bytes();
  return bytes;
}

}  // namespace shellcube::query::scan
