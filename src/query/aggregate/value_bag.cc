#include "query/aggregate/value_bag.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <ranges>
#include <utility>

namespace shellcube::query {
namespace {

using Values = WorkVector<std::int64_t>;

// A loose value takes as long to keep, send and sort as this many bytes of a tally do.
constexpr double kBytesPerValue = 32;

std::int64_t Sum(std::span<const std::int64_t> counts) {
  return std::reduce(counts.begin(), counts.end());
}

void SortValues(std::span<std::int64_t> values) {
  hwy::VQSort(values.data(), values.size(), hwy::SortAscending());
}

double Distance(std::int64_t a, std::int64_t b) {
  return static_cast<double>(static_cast<std::uint64_t>(std::max(a, b)) -
                             static_cast<std::uint64_t>(std::min(a, b)));
}

void DivideAll(Values& values, double divisor) {
  if (divisor == 0) return;
  for (std::int64_t& value : values) value = EncodeDouble(static_cast<double>(value) / divisor);
}

// Adds the values and counts to those of `bag`.
void MergeInto(ValueBag& bag, std::span<const std::int64_t> more_values,
               std::span<const std::int64_t> more_counts) {
  if (more_values.empty()) return;
  const Values old_values = std::exchange(bag.values, {});
  const Values old_counts = std::exchange(bag.counts, {});
  bag.values.resize(old_values.size() + more_values.size());
  bag.counts.resize(bag.values.size());
  std::int64_t* values = bag.values.data();
  std::int64_t* counts = bag.counts.data();
  std::size_t old = 0;
  std::size_t more = 0;
  // Which list is next can't be predicted, so nothing branches on it.
  while (old < old_values.size() && more < more_values.size()) {
    const std::int64_t takes_old = old_values[old] <= more_values[more] ? 1 : 0;
    const std::int64_t takes_more = more_values[more] <= old_values[old] ? 1 : 0;
    *values++ = std::min(old_values[old], more_values[more]);
    *counts++ = (old_counts[old] & -takes_old) + (more_counts[more] & -takes_more);
    old += takes_old;
    more += takes_more;
  }
  values = std::ranges::copy(std::span(old_values).subspan(old), values).out;
  counts = std::ranges::copy(std::span(old_counts).subspan(old), counts).out;
  values = std::ranges::copy(more_values.subspan(more), values).out;
  std::ranges::copy(more_counts.subspan(more), counts);
  bag.values.resize(values - bag.values.data());
  bag.counts.resize(bag.values.size());
}

void MoveInto(ValueBag& bag, Values more_values, Values more_counts) {
  if (!bag.values.empty()) return MergeInto(bag, more_values, more_counts);
  bag.values = std::move(more_values);
  bag.counts = std::move(more_counts);
}

void ListTally(const Tally& tally, double divisor, ValueBag& into) {
  if (tally.empty()) return;
  Values values(tally.Used());
  Values counts(values.size());
  tally.List(values, counts);
  DivideAll(values, divisor);
  MoveInto(into, std::move(values), std::move(counts));
}

void AddTally(const ValueBag& from, ValueBag& into) {
  // Empty cells that two tallies may gain by joining, since so few are cheaper than a list.
  constexpr double kSlackCells = 4096;
  const Tally& more = from.tally;
  Tally& tally = into.tally;
  if (tally.empty()) {
    tally = more;
    into.divisor = from.divisor;
    return;
  }
  const double span =
      Distance(std::min(tally.first, more.first), std::max(tally.last(), more.last()));
  if (from.divisor != into.divisor || more.of_bits != tally.of_bits ||
      span > kSlackCells + (2.0 * static_cast<double>(tally.cells() + more.cells()))) {
    return ListTally(more, from.divisor, into);
  }
  tally.Cover(more.first, more.last());
  Values carried;
  tally.Add(more, carried);
  DivideAll(carried, into.divisor);
  into.AddEach(std::move(carried), Tally::kCarry);
}

// Gaps that overlap become one.
void AddGaps(std::span<const ValueBag::Gap> more, ValueBag& into) {
  auto& gaps = into.gaps;
  for (ValueBag::Gap gap : more) {
    auto* const first = std::ranges::lower_bound(gaps, gap.low, {}, &ValueBag::Gap::high);
    auto* end = first;
    for (; end != gaps.end() && end->low <= gap.high; ++end) {
      gap = {.low = std::min(gap.low, end->low),
             .high = std::max(gap.high, end->high),
             .count = gap.count + end->count};
    }
    if (end - first == 1) {
      *first = gap;
    } else {
      gaps.insert(gaps.erase(first, end), gap);
    }
  }
}

// How far to go from `start`, through sampled values that are each worth so many cells.
std::int64_t Reach(std::int64_t start, std::ranges::range auto sample, double worth) {
  std::int64_t reach = start;
  for (double gain = 0, best = 0; const std::int64_t value : sample) {
    gain += worth;
    if (const double net = gain - Distance(start, value); net > best) {
      best = net;
      reach = value;
    }
  }
  return reach;
}

// Grows the tally, or starts one around the median, for as far as the loose values are dense.
void WidenTally(ValueBag& bag) {
  // Fewer values don't show where they are dense.
  constexpr std::size_t kFewestLoose = 64;
  if (bag.loose.size() < kFewestLoose) return;
  const auto sample = SortedSample(bag.loose);
  Tally& tally = bag.tally;
  const double worth = kBytesPerValue *
                       static_cast<double>(bag.loose.size() * tally.cells_in_a_byte()) /
                       sample.size();
  const auto below = [&](std::int64_t value) {
    return std::span(sample.begin(), std::ranges::lower_bound(sample, value));
  };
  const auto above = [&](std::int64_t value) {
    return std::span(std::ranges::upper_bound(sample, value), sample.end());
  };
  std::int64_t low = tally.empty() ? sample[sample.size() / 2] : tally.first;
  std::int64_t high = tally.empty() ? low : tally.last();
  low = Reach(low, below(low) | std::views::reverse, worth);
  high = Reach(high, above(high), worth);
  const std::size_t covered = sample.size() - below(low).size() - above(high).size();
  if (!tally.empty() || covered >= sample.size() / 8) tally.Cover(low, high);
}

// Counts the loose values that have a cell.
void FillTally(ValueBag& bag) {
  Tally& tally = bag.tally;
  if (tally.empty() || bag.divisor != 0) return;
  std::array<std::int64_t, 1024> within;  // NOLINT(*-member-init)
  Values carried;
  std::int64_t* kept = bag.loose.data();
  const auto first = static_cast<std::uint64_t>(tally.first);
  const std::size_t size = tally.cells();
  for (const auto chunk : bag.loose | std::views::chunk(within.size())) {
    std::size_t count = 0;
    for (const std::int64_t value : chunk) {
      const std::size_t has_cell = value - first < size ? 1 : 0;
      *kept = within[count] = value;
      count += has_cell;
      kept += 1 - has_cell;
    }
    tally.Add(std::span(within).first(count), carried);
  }
  bag.loose.resize(kept - bag.loose.data());
  bag.AddEach(std::move(carried), Tally::kCarry);
}

// Judges by the values that have one of many hashes.
bool MostlyRepeat(std::span<const std::int64_t> values) {
  constexpr int kHashBits = 7;
  Values some;
  for (const std::uint64_t value : values) {
    if ((value * 0x9e3779b97f4a7c15) >> (64 - kHashBits) == 1) some.push_back(value);
  }
  SortValues(some);
  const std::size_t distinct = std::ranges::unique(some).begin() - some.begin();
  return (distinct << kHashBits) < values.size() / 3;
}

// Gives the gaps the sorted values that are inside them.
void FillGaps(ValueBag& bag) {
  std::size_t kept = 0;
  std::size_t next = 0;
  const auto keep_until = [&](std::size_t end) {
    for (Values* list : {&bag.values, &bag.counts}) {
      if (kept != next) std::copy(list->data() + next, list->data() + end, list->data() + kept);
    }
    kept += end - next;
  };
  const auto begin = bag.values.begin();
  for (ValueBag::Gap& gap : bag.gaps) {
    const std::size_t first = std::lower_bound(begin + next, bag.values.end(), gap.low) - begin;
    const std::size_t end = std::upper_bound(begin + first, bag.values.end(), gap.high) - begin;
    gap.count += Sum(std::span(bag.counts).subspan(first, end - first));
    keep_until(first);
    next = end;
  }
  keep_until(bag.values.size());
  bag.values.resize(kept);
  bag.counts.resize(kept);
}

// The position of the count that takes the running sum past `rank`, which loses those before it.
std::size_t Skip(std::span<const std::int64_t> counts, std::int64_t& rank) {
  constexpr std::size_t kStride = 128;
  std::size_t at = 0;
  for (; at + kStride <= counts.size(); at += kStride) {
    const std::int64_t sum = Sum(counts.subspan(at, kStride));
    if (sum > rank) break;
    rank -= sum;
  }
  for (; at < counts.size() && counts[at] <= rank; ++at) rank -= counts[at];
  return at;
}

}  // namespace

void ValueBag::Add(const ValueBag& other) {
  loose.insert(loose.end(), other.loose.begin(), other.loose.end());
  MergeInto(*this, other.values, other.counts);
  if (!other.tally.empty()) AddTally(other, *this);
  AddGaps(other.gaps, *this);
}

void ValueBag::AddEach(Values more, std::int64_t times) {
  if (more.empty()) return;
  SortValues(more);
  Values repeats(more.size());
  std::int64_t last = more[0];
  std::size_t at = 0;
  for (std::int64_t seen = 0; const std::int64_t value : more) {
    const std::int64_t is_same = value == std::exchange(last, value) ? 1 : 0;
    at += 1 - is_same;
    more[at] = value;
    repeats[at] = seen = (seen & -is_same) + times;
  }
  for (Values* list : {&more, &repeats}) {
    list->resize(at + 1);
    if (list->size() < list->capacity() / 2) list->shrink_to_fit();
  }
  MoveInto(*this, std::move(more), std::move(repeats));
}

void ValueBag::TakeFromEach(std::int64_t times) {
  Separate();
  const auto most = static_cast<std::uint8_t>(std::min(times, Tally::kCarry - 1));
  for (std::uint8_t& cell : tally.bytes) cell = std::max(cell, most) - most;
  std::size_t kept = 0;
  for (const auto [value, count] : std::views::zip(values, counts)) {
    if (count <= times) continue;
    values[kept] = value;
    counts[kept++] = count - times;
  }
  values.resize(kept);
  counts.resize(kept);
}

void ValueBag::Divide(double by) {
  DivideAll(loose, by);
  DivideAll(values, by);
  if (!tally.empty()) divisor = by;
}

void ValueBag::Compact() {
  // Sorting fewer would save little memory.
  constexpr std::size_t kFewestSorted = 4096;
  if (divisor == 0) WidenTally(*this);
  FillTally(*this);
  if (loose.size() >= std::max(kFewestSorted, values.size()) && MostlyRepeat(loose)) {
    AddEach(std::exchange(loose, {}), 1);
  }
}

void ValueBag::Separate() {
  if (divisor != 0) ListTally(std::exchange(tally, {}), std::exchange(divisor, 0), *this);
  FillTally(*this);
  AddEach(std::exchange(loose, {}), 1);
  if (tally.empty()) return;
  for (auto [value, count] : std::views::zip(values, counts)) count += tally.Take(value);
}

void ValueBag::Sort() {
  if (loose.empty() && tally.empty() && gaps.empty()) return;
  Separate();
  ListTally(std::exchange(tally, {}), 0, *this);
  FillGaps(*this);
}

std::int64_t ValueBag::total() const {
  std::int64_t total = std::ssize(loose) + Sum(counts) + tally.Sum();
  for (const Gap& gap : gaps) total += gap.count;
  return total;
}

Value ValueBag::AtRank(std::int64_t rank) const {
  std::size_t at = 0;
  for (const Gap& gap : gaps) {
    const std::size_t end =
        std::lower_bound(values.begin() + at, values.end(), gap.low) - values.begin();
    at += Skip(std::span(counts).subspan(at, end - at), rank);
    if (at < end) return values[at];
    if (rank < gap.count) return gap.low == gap.high ? Value(gap.low) : std::nullopt;
    rank -= gap.count;
  }
  at += Skip(std::span(counts).subspan(at), rank);
  return at < values.size() ? Value(values[at]) : std::nullopt;
}

std::array<std::int64_t, 64> SortedSample(std::span<const std::int64_t> values) {
  std::array<std::int64_t, 64> sample{};
  for (std::size_t i = 0; i < sample.size(); ++i)
    sample[i] = values[i * values.size() / sample.size()];
  SortValues(sample);
  return sample;
}

WorkVector<ValueBag> CutBag(const ValueBag& bag, std::size_t pieces,
                            absl::FunctionRef<std::size_t(std::int64_t)> piece_of) {
  WorkVector<ValueBag> cut(pieces);
  for (const std::int64_t value : bag.loose) cut[piece_of(value)].loose.push_back(value);
  ValueBag counted{.values = bag.values, .counts = bag.counts};
  ListTally(bag.tally, bag.divisor, counted);
  for (const auto [value, count] : std::views::zip(counted.values, counted.counts)) {
    ValueBag& piece = cut[piece_of(value)];
    piece.values.push_back(value);
    piece.counts.push_back(count);
  }
  return cut;
}

}  // namespace shellcube::query
