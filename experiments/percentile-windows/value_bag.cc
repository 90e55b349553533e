#include "query/aggregate/value_bag.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <ranges>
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

// Adds the values that are within the bag's window to its loose ones, and counts the others.
void AddLoose(ValueBag& bag, std::span<const std::int64_t> values) {
  const std::size_t before = bag.loose.size();
  bag.loose.resize(before + values.size());
  std::int64_t* kept = bag.loose.data() + before;
  std::int64_t below = 0;
  for (const std::int64_t low = bag.low, high = bag.high; const std::int64_t value : values) {
    *kept = value;
    kept += (value >= low ? 1 : 0) & (value <= high ? 1 : 0);
    below += value < low ? 1 : 0;
  }
  bag.below += below;
  bag.above += (bag.loose.data() + bag.loose.size() - kept) - below;
  bag.loose.resize(kept - bag.loose.data());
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
  AddLoose(bag, std::exchange(bag.loose, {}));
}

// Adds the values and counts to those of `bag`.
void MergeInto(ValueBag& bag, std::span<const std::int64_t> more_values,
               std::span<const std::int64_t> more_counts) {
  if (more_values.empty()) return;
  if (bag.values.empty()) {
    bag.values.assign(more_values.begin(), more_values.end());
    bag.counts.assign(more_counts.begin(), more_counts.end());
    return;
  }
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

// Narrows a bag whose values are all loose. Selecting leaves the lower values before a rank, and
// the higher ones after it, but some on the far side may equal the window's end.
void NarrowLoose(ValueBag& bag, std::int64_t first, std::int64_t last) {
  std::vector<std::int64_t>& loose = bag.loose;
  if (const std::int64_t rank = last - bag.below; rank >= 0 && rank < std::ssize(loose)) {
    bag.high = Select(loose, rank);
    const auto kept = rank + std::count(loose.begin() + rank, loose.end(), bag.high);
    bag.above += std::ssize(loose) - kept;
    loose.resize(rank);
    loose.resize(kept, bag.high);
  }
  if (const std::int64_t rank = first - bag.below; rank > 0 && rank < std::ssize(loose)) {
    bag.low = Select(loose, rank);
    const auto ties = std::count(loose.begin(), loose.begin() + rank, bag.low);
    bag.below += rank - ties;
    loose.erase(loose.begin(), loose.begin() + (rank - ties));
    std::fill_n(loose.begin(), ties, bag.low);
  }
}

bool HasSorted(const ValueBag& bag) { return !bag.counts.empty(); }

// It wraps around.
std::int64_t Step(std::uint64_t to, std::uint64_t from) {
  return static_cast<std::int64_t>(to - from);
}

// What a bag has besides its lists.
constexpr std::array kPackedFields{&ValueBag::low, &ValueBag::high, &ValueBag::below,
                                   &ValueBag::above};

// Each bag's list's size, and then all the lists.
void PackLists(std::span<const ValueBag> bags, std::vector<std::int64_t> ValueBag::* list,
               Packer& out) {
  std::vector<std::int64_t> sizes;
  for (const ValueBag& bag : bags) sizes.push_back(std::ssize(bag.*list));
  out.Ints(sizes);
  std::vector<std::int64_t> all;
  all.reserve(Sum(sizes));
  for (const ValueBag& bag : bags) all.insert(all.end(), (bag.*list).begin(), (bag.*list).end());
  out.Ints(all);
}

void UnpackLists(std::span<ValueBag> bags, std::vector<std::int64_t> ValueBag::* list,
                 Unpacker& in) {
  constexpr std::int64_t kMostValues = std::int64_t{1} << 31;
  const std::vector<std::int64_t> sizes = in.Ints(bags.size());
  const auto is_a_size = [](std::int64_t size) { return size >= 0 && size < kMostValues; };
  if (!in.Require(std::ranges::all_of(sizes, is_a_size))) return;
  const std::vector<std::int64_t> all = in.Ints(Sum(sizes));
  if (!in.ok()) return;
  for (auto next = all.begin(); auto [bag, size] : std::views::zip(bags, sizes)) {
    (bag.*list).assign(next, next + size);
    next += size;
  }
}

}  // namespace

void ValueBag::Sort() {
  if (loose.empty()) return;
  std::vector<std::int64_t> more = std::exchange(loose, {});
  hwy::VQSort(more.data(), more.size(), hwy::SortAscending());
  std::size_t distinct = 1;
  for (std::size_t i = 1; i < more.size(); ++i) distinct += more[i] != more[i - 1] ? 1 : 0;
  std::vector<std::int64_t> ends(distinct);
  std::int64_t last = more[0];
  std::size_t at = 0;
  for (std::int64_t seen = 0; const std::int64_t value : more) {
    at += value != std::exchange(last, value) ? 1 : 0;
    more[at] = value;
    ends[at] = ++seen;
  }
  std::adjacent_difference(ends.begin(), ends.end(), ends.begin());
  MergeInto(*this, std::span(more).first(distinct), ends);
}

void ValueBag::Add(const ValueBag& other) {
  SetWindow(*this, std::max(low, other.low), std::min(high, other.high));
  const auto [first, end] = Within(other, low, high);
  const std::span more_counts(other.counts);
  below += other.below + Sum(more_counts.first(first));
  above += other.above + Sum(more_counts.subspan(end));
  MergeInto(*this, std::span(other.values).subspan(first, end - first),
            more_counts.subspan(first, end - first));
  AddLoose(*this, other.loose);
}

void ValueBag::Narrow(const pb::Aggregate& wanted) {
  constexpr std::size_t kFewLoose = 4096;
  if (wanted.margin() == 0) return Sort();
  const auto [first, last] = RanksToKeep(wanted, total());
  if (values.empty()) {
    NarrowLoose(*this, first, last);
    // A window that stays much longer than was asked for has many ties.
    if (loose.size() > kFewLoose && std::ssize(loose) > 2 * (last - first)) Sort();
    return;
  }
  Sort();
  SetWindow(*this, AtRank(first).value_or(low), AtRank(last).value_or(high));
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

std::int64_t ValueBag::total() const { return below + Sum(counts) + std::ssize(loose) + above; }

Value ValueBag::AtRank(std::int64_t rank) const {
  rank -= below;
  for (std::size_t at = 0; rank >= 0 && at < values.size(); ++at) {
    rank -= counts[at];
    if (rank < 0) return values[at];
  }
  return std::nullopt;
}

// Each field of every bag; the loose values; the counts; each bag's first value, if it has any; and
// the steps from there to its others.
void PackBags(std::span<const ValueBag> bags, Packer& out) {
  std::vector<std::int64_t> numbers(bags.size());
  for (const auto field : kPackedFields) {
    std::ranges::transform(bags, numbers.begin(), field);
    out.Ints(numbers);
  }
  PackLists(bags, &ValueBag::loose, out);
  PackLists(bags, &ValueBag::counts, out);

  std::vector<std::int64_t> firsts;
  std::size_t later = 0;
  for (const ValueBag& bag : bags | std::views::filter(HasSorted)) {
    firsts.push_back(bag.values[0]);
    later += bag.values.size() - 1;
  }
  std::vector<std::int64_t> steps(later);
  for (auto next = steps.begin(); const ValueBag& bag : bags | std::views::filter(HasSorted)) {
    next = std::transform(bag.values.begin() + 1, bag.values.end(), bag.values.begin(), next, Step);
  }
  out.Ints(firsts);
  out.Ints(steps);
}

std::vector<ValueBag> UnpackBags(std::size_t count, Unpacker& in) {
  std::vector<ValueBag> bags;
  for (const auto field : kPackedFields) {
    const std::vector<std::int64_t> numbers = in.Ints(count);
    bags.resize(numbers.size());
    for (auto [bag, number] : std::views::zip(bags, numbers)) bag.*field = number;
  }
  UnpackLists(bags, &ValueBag::loose, in);
  UnpackLists(bags, &ValueBag::counts, in);

  std::size_t values = 0;
  for (const ValueBag& bag : bags) values += bag.counts.size();
  const std::vector<std::int64_t> firsts = in.Ints(std::ranges::count_if(bags, HasSorted));
  const std::vector<std::int64_t> steps = in.Ints(values - firsts.size());
  if (!in.ok()) return {};
  auto first = firsts.begin();
  auto step = steps.begin();
  for (ValueBag& bag : bags | std::views::filter(HasSorted)) {
    bag.values.resize(bag.counts.size());
    bag.values[0] = *first++;
    const auto end = step + (std::ssize(bag.counts) - 1);
    std::inclusive_scan(std::exchange(step, end), end, bag.values.begin() + 1, std::plus(),
                        static_cast<std::uint64_t>(bag.values[0]));
  }
  return bags;
}

}  // namespace shellcube::query
