#include "query/value_bag.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

namespace shellcube::query {
namespace {

std::int64_t Sum(std::span<const std::int64_t> counts) {
  return std::reduce(counts.begin(), counts.end());
}

// The first and last ranks to keep of `total`. They may lie beyond the ends.
std::pair<std::int64_t, std::int64_t> RanksToKeep(const pb::Aggregate& wanted, std::int64_t total) {
  const auto all = static_cast<double>(total);
  const double rank = wanted.fraction() * all;
  const double deviation = std::sqrt(rank * (1 - wanted.fraction()));
  const double reach =
      wanted.margin() == 0 ? all : std::min(all, wanted.margin() * (deviation + 2));
  return {static_cast<std::int64_t>(rank - reach) - 1, static_cast<std::int64_t>(rank + reach) + 1};
}

// The positions of the bag's values that are from `low` to `high`.
std::pair<std::size_t, std::size_t> Within(const ValueBag& bag, std::int64_t low,
                                           std::int64_t high) {
  const auto first = std::ranges::lower_bound(bag.values, low);
  const auto end = std::upper_bound(first, bag.values.end(), high);
  return {first - bag.values.begin(), end - bag.values.begin()};
}

// Requires: the new window is within the old one.
void SetWindow(ValueBag& bag, std::int64_t low, std::int64_t high) {
  if (low == bag.low && high == bag.high) return;
  const auto [first, end] = Within(bag, low, high);
  bag.below += Sum(std::span(bag.counts).first(first));
  bag.above += Sum(std::span(bag.counts).subspan(end));
  for (std::vector<std::int64_t>* list : {&bag.values, &bag.counts}) {
    *list = {list->data() + first, list->data() + end};
  }
  bag.low = low;
  bag.high = high;
}

// Adds the values and counts to those of `bag`.
void MergeInto(ValueBag& bag, std::span<const std::int64_t> more_values,
               std::span<const std::int64_t> more_counts) {
  if (more_values.empty()) return;
  const std::vector<std::int64_t> old_values = std::exchange(bag.values, {});
  const std::vector<std::int64_t> old_counts = std::exchange(bag.counts, {});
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

std::int64_t Select(std::span<std::int64_t> values, std::int64_t rank) {
  hwy::VQSelect(values.data(), values.size(), rank, hwy::SortAscending());
  return values[rank];
}

// What a bag has besides its lists.
constexpr std::array kPackedFields{&ValueBag::low, &ValueBag::high, &ValueBag::below,
                                   &ValueBag::above};

}  // namespace

ValueBag ValueBag::Of(std::span<std::int64_t> loose) {
  ValueBag bag;
  if (loose.empty()) return bag;
  hwy::VQSort(loose.data(), loose.size(), hwy::SortAscending());
  std::size_t distinct = 1;
  for (std::size_t i = 1; i < loose.size(); ++i) distinct += loose[i] != loose[i - 1] ? 1 : 0;
  bag.values.resize(distinct);
  bag.counts.resize(distinct);
  std::int64_t* values = bag.values.data();
  std::int64_t* ends = bag.counts.data();
  std::int64_t last = loose[0];
  std::size_t at = 0;
  for (std::int64_t seen = 0; const std::int64_t value : loose) {
    at += value != std::exchange(last, value) ? 1 : 0;
    values[at] = value;
    ends[at] = ++seen;
  }
  std::adjacent_difference(ends, ends + distinct, ends);
  return bag;
}

void ValueBag::Add(const ValueBag& other) {
  SetWindow(*this, std::max(low, other.low), std::min(high, other.high));
  const auto [first, end] = Within(other, low, high);
  const std::span more_counts(other.counts);
  below += other.below + Sum(more_counts.first(first));
  above += other.above + Sum(more_counts.subspan(end));
  MergeInto(*this, std::span(other.values).subspan(first, end - first),
            more_counts.subspan(first, end - first));
}

void ValueBag::Add(ValueBag&& other) {
  ValueBag smaller = std::move(other);
  if (values.size() < smaller.values.size()) std::swap(*this, smaller);
  Add(smaller);
}

void ValueBag::Narrow(const pb::Aggregate& wanted) {
  if (wanted.margin() == 0) return;
  const auto [first, last] = RanksToKeep(wanted, total());
  SetWindow(*this, AtRank(first).value_or(low), AtRank(last).value_or(high));
}

void ValueBag::Narrow(const pb::Aggregate& wanted, std::vector<std::int64_t>& loose) {
  const auto [first, last] = RanksToKeep(wanted, below + std::ssize(loose) + above);
  // Selecting leaves the lower values before the rank, and the higher ones after it.
  std::span<std::int64_t> kept = loose;
  if (const std::int64_t rank = last - below; rank >= 0 && rank < std::ssize(kept)) {
    high = Select(kept, rank);
    std::int64_t* ties = std::ranges::remove_if(kept.subspan(rank), [&](auto value) {
                           return value != high;
                         }).data();
    above += kept.data() + kept.size() - ties;
    kept = {kept.data(), ties};
  }
  loose.resize(kept.size());
  if (const std::int64_t rank = first - below; rank > 0 && rank < std::ssize(kept)) {
    low = Select(kept, rank);
    const std::int64_t* ties =
        std::ranges::remove_if(kept.first(rank), [&](auto value) { return value != low; }).data();
    below += kept.data() + rank - ties;
    loose.erase(loose.begin() + (ties - kept.data()), loose.begin() + rank);
  }
}

bool ValueBag::Answers(const pb::Aggregate& wanted) const {
  if (below + above == 0) return true;
  // Definitions of a percentile, and the two directions, differ by a rank or two.
  constexpr std::int64_t kSlack = 3;
  const std::int64_t all = total();
  const auto rank = static_cast<std::int64_t>(wanted.fraction() * static_cast<double>(all));
  return below <= std::max<std::int64_t>(rank - kSlack, 0) &&
         all - above > std::min(rank + kSlack, all - 1);
}

std::int64_t ValueBag::total() const { return below + Sum(counts) + above; }

Value ValueBag::AtRank(std::int64_t rank) const {
  rank -= below;
  for (std::size_t at = 0; rank >= 0 && at < values.size(); ++at) {
    rank -= counts[at];
    if (rank < 0) return values[at];
  }
  return std::nullopt;
}

// Each field and the size of every bag. Then for each bag with values, the first; the steps from
// there to the others; and all the counts.
void PackBags(std::span<const ValueBag> bags, Packer& out) {
  std::vector<std::int64_t> numbers(bags.size());
  for (const auto field : kPackedFields) {
    std::ranges::transform(bags, numbers.begin(), field);
    out.Ints(numbers);
  }
  std::ranges::transform(bags, numbers.begin(), [](auto& bag) { return std::ssize(bag.values); });
  out.Ints(numbers);

  std::vector<std::int64_t> firsts;
  std::vector<std::int64_t> rest(Sum(numbers));
  auto next = rest.begin();
  for (const ValueBag& bag : bags) {
    if (bag.values.empty()) continue;
    firsts.push_back(bag.values[0]);
    next = std::transform(bag.values.begin() + 1, bag.values.end(), bag.values.begin(), next,
                          std::minus<std::uint64_t>());
  }
  out.Ints(firsts);
  out.Ints({rest.begin(), next});
  next = rest.begin();
  for (const ValueBag& bag : bags) next = std::ranges::copy(bag.counts, next).out;
  out.Ints(rest);
}

std::vector<ValueBag> UnpackBags(std::size_t count, Unpacker& in) {
  constexpr std::int64_t kMostValues = std::int64_t{1} << 31;
  std::array<std::vector<std::int64_t>, kPackedFields.size()> fields;
  for (std::vector<std::int64_t>& field : fields) field = in.Ints(count);
  const std::vector<std::int64_t> sizes = in.Ints(count);
  const auto is_a_size = [](std::int64_t size) { return size >= 0 && size < kMostValues; };
  if (!in.Require(std::ranges::all_of(sizes, is_a_size))) return {};
  const std::vector<std::int64_t> firsts = in.Ints(count - std::ranges::count(sizes, 0));
  const std::vector<std::int64_t> steps = in.Ints(Sum(sizes) - firsts.size());
  const std::vector<std::int64_t> counts = in.Ints(Sum(sizes));
  if (!in.ok()) return {};

  std::vector<ValueBag> bags(count);
  auto first = firsts.begin();
  auto step = steps.begin();
  auto next_count = counts.begin();
  for (std::size_t row = 0; row < count; ++row) {
    ValueBag& bag = bags[row];
    for (std::size_t i = 0; i < fields.size(); ++i) bag.*kPackedFields[i] = fields[i][row];
    if (sizes[row] == 0) continue;
    bag.values.resize(sizes[row]);
    bag.values[0] = *first++;
    std::inclusive_scan(step, step + (sizes[row] - 1), bag.values.begin() + 1, std::plus(),
                        static_cast<std::uint64_t>(bag.values[0]));
    bag.counts.assign(next_count, next_count + sizes[row]);
    step += sizes[row] - 1;
    next_count += sizes[row];
  }
  return bags;
}

}  // namespace shellcube::query
