#include "query/scan/collector.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <numeric>

#include "query/vector_kernels.h"

namespace shellcube::query::scan {
namespace {

// A histogram must fit the caches, and take no longer to clear and read than to fill.
constexpr std::uint64_t kMostCells = 1 << 20;
constexpr std::uint64_t kCellsPerRow = 4;
// Counts have 32 bits.
constexpr std::size_t kMostCountedRows = std::size_t{1} << 31;
constexpr std::size_t kLongList = 1 << 15;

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
  lists_.resize(groups);
  gates_.resize(groups);
}

void Sieve::Add(const Groups& groups, const std::int64_t* values) {
  Grow(groups.count);
  const ScratchFrame frame;
  const std::uint32_t* ids = groups.ids;
  auto* within = Take<std::uint16_t>(groups.rows);
  std::size_t count = 0;
  if (has_narrowed_) {
    Gate* gates = gates_.data();
    for (std::size_t row = 0, rows = groups.rows; row < rows; ++row) {
      Gate& gate = gates[ids[row]];
      const int is_below = values[row] < gate.low ? 1 : 0;
      const int is_above = values[row] > gate.high ? 1 : 0;
      gate.below += is_below;
      gate.above += is_above;
      within[count] = row;
      count += 1 - is_below - is_above;
    }
  } else {
    count = groups.rows;
    std::iota(within, within + count, 0);
  }
  List* lists = lists_.data();
  for (const std::size_t row : std::span(within, count))
    lists[ids[row]].values.push_back(values[row]);
  listed_ += count;
}

void Sieve::Add(std::size_t group, const std::int64_t* values, std::size_t rows) {
  Grow(group + 1);
  std::array<std::int64_t, GroupQueues::kRunRows + 64> within;  // NOLINT(*-member-init)
  Gate& gate = gates_[group];
  const auto [below, kept] = SiftValues(values, rows, gate.low, gate.high, within.data());
  gate.below += static_cast<std::int64_t>(below);
  gate.above += static_cast<std::int64_t>(rows - below - kept);
  std::vector<std::int64_t>& list = lists_[group].values;
  list.insert(list.end(), within.data(), within.data() + kept);
  listed_ += kept;
}

void Sieve::Add(std::vector<ValueBag> bags) {
  Grow(bags.size());
  for (std::size_t group = 0; group < bags.size(); ++group) {
    bagged_ -= bags_[group].values.size();
    bags_[group].Add(std::move(bags[group]));
    bagged_ += bags_[group].values.size();
  }
}

void Sieve::Settle(std::size_t group, bool is_last) {
  ValueBag& bag = bags_[group];
  std::vector<std::int64_t>& list = lists_[group].values;
  bagged_ -= bag.values.size();
  listed_ -= list.size();
  bag.below += gates_[group].below;
  bag.above += gates_[group].above;
  const std::size_t before = list.size();
  if (has_windows() && bag.values.empty()) bag.Narrow(*wanted_, list);
  // A list that stays long has many ties, which a bag holds once.
  if (is_last || !has_windows() || !bag.values.empty() ||
      (before > kLongList && list.size() > before / 8 * 7)) {
    bag.Add(ValueBag::Of(list));
    bag.Narrow(*wanted_);
    list.clear();
  }
  bagged_ += bag.values.size();
  listed_ += list.size();
  lists_[group].settled = list.size();
  gates_[group] = {.low = bag.low, .high = bag.high};
}

void Sieve::Settle() {
  constexpr std::size_t kShortestNarrowed = 1024;
  for (std::size_t group = 0; group < bags_.size(); ++group) {
    // Settling costs as much as what was settled before, so it waits for as much again.
    const std::size_t settled = bags_[group].values.size() + lists_[group].settled;
    const std::size_t due =
        has_windows() ? std::max(kShortestNarrowed, 2 * settled) : std::max(kLongList, 4 * settled);
    if (lists_[group].values.size() < due) continue;
    Settle(group, false);
    has_narrowed_ = has_windows();
  }
}

std::vector<ValueBag> Sieve::Finish(std::size_t groups) {
  Grow(groups);
  for (std::size_t group = 0; group < groups; ++group) {
    Settle(group, true);
    lists_[group] = {};
  }
  return std::move(bags_);
}

std::size_t Sieve::memory_bytes() const {
  return (bags_.size() * (sizeof(ValueBag) + sizeof(List) + sizeof(Gate))) + (12 * listed_) +
         (16 * bagged_);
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
  std::vector<ValueBag> bags = histogram_.TakeBags();
  for (Sieve& sieve : std::span(sieves_).subspan(1)) sieve.Add(bags);
  sieves_[0].Add(std::move(bags));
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
