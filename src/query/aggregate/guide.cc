#include "query/aggregate/guide.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>
#include <ranges>

#include "base/bytes.h"
#include "query/aggregate/value_aggregates.h"
#include "query/merge/grouping.h"

namespace shellcube::query {
namespace {

using Limits = std::numeric_limits<std::int64_t>;

// Every node is sent the guide, so it lists only groups that are worth it.
constexpr std::int64_t kFewestSampled = 24;
constexpr int kMostGuideEdges = 1 << 19;

struct Window {
  std::int64_t low = 0;
  std::int64_t high = 0;
};

// How many values of a sorted bag are at most `value`.
double CountUpTo(const ValueBag& bag, std::int64_t value) {
  const auto end = std::ranges::upper_bound(bag.values, value) - bag.values.begin();
  return static_cast<double>(std::reduce(bag.counts.begin(), bag.counts.begin() + end));
}

// A participant's rows are alike and share a slice, so a sample of slices strays further than one
// of independent rows would. How far its two halves differ shows by how much.
class Straying {
 public:
  // A few groups say enough.
  [[nodiscard]] bool is_known() const { return freedom_ >= kEnoughFreedom; }

  void Compare(ValueBag& half, ValueBag& whole) {
    const auto some = static_cast<double>(half.total());
    const auto all = static_cast<double>(whole.total());
    if (std::min(some, all - some) < kFewestSampled) return;
    half.Sort();
    whole.Sort();
    for (const double fraction : {0.25, 0.75}) {
      const std::int64_t value =
          whole.AtRank(static_cast<std::int64_t>(fraction * all)).value_or(0);
      const double share = CountUpTo(whole, value) / all;
      if (share <= 0 || share >= 1) continue;
      const double excess = CountUpTo(half, value) - (share * some);
      squares_ += excess * excess / (share * (1 - share) * some * (1 - (some / all)));
      ++freedom_;
    }
  }

  // The margin within which all of so many ranks should fall.
  [[nodiscard]] double MarginFor(std::size_t windows) const {
    // Against any window's missing its rank, which costs another scan. Wider ones keep more values.
    constexpr double kOdds = 20;
    constexpr double kMostDoubt = 16;
    const double square = 2 * std::log(kOdds * static_cast<double>(windows + 1));
    if (freedom_ == 0) return std::sqrt(square * kMostDoubt);
    // Student's t, roughly, since few comparisons leave the variance itself in doubt.
    const double doubt = std::min(kMostDoubt, std::expm1(square / freedom_) * freedom_ / square);
    return std::sqrt(square * doubt * std::max(1.0, squares_ / freedom_));
  }

 private:
  static constexpr double kEnoughFreedom = 400;

  double squares_ = 0;
  double freedom_ = 0;
};

Window WindowFor(const ValueBag& sample, Bins bins, double fraction, double margin, double slack) {
  const auto all = static_cast<double>(sample.total());
  const double rank = fraction * all;
  // The constant allows for the long tail of a rank that is near either end.
  const double reach = (margin * (std::sqrt(rank * (1 - fraction)) + 0.5)) + slack;
  const auto at = [&](double place) {
    return sample.AtRank(static_cast<std::int64_t>(place)).value_or(0);
  };
  return {.low = rank - reach < 1 ? Limits::min() : bins.Least(at(rank - reach - 1)),
          .high = rank + reach >= all ? Limits::max() : bins.Greatest(at(rank + reach))};
}

// Joins the windows that touch. The least value is never in one, as no edge can be below it, but
// a gap of one value hides nothing.
WorkVector<std::int64_t> EdgesOf(std::vector<Window>& windows) {
  std::ranges::sort(windows, {}, &Window::low);
  WorkVector<std::int64_t> edges;
  for (const Window& window : windows) {
    const std::int64_t before = std::max(window.low, Limits::min() + 1) - 1;
    if (edges.empty() || before > edges.back()) {
      edges.push_back(before);
      edges.push_back(window.high);
    }
    edges.back() = std::max(edges.back(), window.high);
  }
  return edges;
}

}  // namespace

WorkVector<std::uint64_t> HashGroups(std::span<const Column> keys, std::size_t rows) {
  WorkVector<std::uint64_t> hashes(rows);
  for (const Column& key : keys) {
    for (std::size_t row = 0; row < rows; ++row) {
      hashes[row] = Mix(Mix(hashes[row] + 1 + key.nulls[row]) + key[row].value_or(0));
    }
  }
  return hashes;
}

Guesser::Guesser(std::span<const Column> keys, Bins bins, WorkVector<ValueBag> first_half,
                 WorkVector<ValueBag> second_half, std::span<const WantedRanks> wanted)
    : bins_(bins), hashes_(HashGroups(keys, first_half.size())), finest_(std::move(first_half)) {
  Straying straying;
  for (auto [whole, half] : std::views::zip(finest_, second_half)) {
    whole.Add(half);
    if (!straying.is_known()) straying.Compare(half, whole);
  }
  WorkVector<std::int64_t> totals;
  for (ValueBag& bag : finest_) {
    if (totals.emplace_back(bag.total()) < kFewestSampled) continue;
    listed_.push_back(totals.size() - 1);
    bag.Sort();
  }
  std::ranges::stable_sort(listed_, std::greater(), [&](auto group) { return totals[group]; });

  std::size_t windows = 0;
  for (const WantedRanks& ranks : wanted) {
    std::vector<const Column*> own_keys;
    for (const std::size_t key : ranks.keys) own_keys.push_back(&keys[key]);
    Grouping grouping = GroupRows(own_keys, finest_.size());
    Level& level = levels_.emplace_back(ranks.fractions, std::move(grouping.ids));
    if (grouping.groups() < finest_.size()) {
      level.bags = RollUpBags(finest_, level.ids, grouping.groups());
      std::ranges::for_each(level.bags, &ValueBag::Sort);
    }
    windows += grouping.groups() * ranks.fractions.size();
  }
  if (!second_half.empty()) margin_ = straying.MarginFor(windows);
}

std::uint32_t Guesser::MissingBits() const {
  // Bins are planned for values that span several doublings.
  constexpr std::int64_t kPlannedDoublings = 8;
  constexpr std::int64_t kCrowd = 1000;
  if (listed_.empty()) return 0;
  const ValueBag& largest = finest_[listed_[0]];
  const auto is_one_value = [&](std::int64_t bin) {
    return bins_.Least(bin) == bins_.Greatest(bin);
  };
  const std::int64_t used = std::ssize(largest.values);
  if (used == 0 || used >> bins_.bits != 0 || largest.total() < kCrowd * used ||
      std::ranges::all_of(largest.values, is_one_value)) {
    return 0;
  }
  const auto finer = static_cast<std::uint64_t>((kPlannedDoublings << bins_.bits) / used);
  return std::min<std::uint32_t>(std::bit_width(finer), Bins::kMostBits - bins_.bits);
}

pb::Guide Guesser::MakeGuide(double caution) const {
  // For each level, then each of its bags.
  std::vector<std::vector<std::vector<Window>>> known;
  for (const Level& level : levels_) known.emplace_back(BagsOf(level).size());

  // Definitions of a percentile, and the two directions, differ by a rank or two.
  const double slack = 1.5 * caution;
  pb::Guide guide;
  std::vector<Window> windows;
  for (const std::uint32_t group : listed_) {
    if (guide.edges().size() >= kMostGuideEdges) break;
    windows.clear();
    for (auto [level, of_bags] : std::views::zip(levels_, known)) {
      std::vector<Window>& own = of_bags[level.ids[group]];
      if (own.empty()) {
        const ValueBag& sample = BagsOf(level)[level.ids[group]];
        for (const double fraction : level.fractions) {
          own.push_back(WindowFor(sample, bins_, fraction, caution * margin_, slack));
        }
      }
      windows.insert(windows.end(), own.begin(), own.end());
    }
    const WorkVector<std::int64_t> edges = EdgesOf(windows);
    if (edges.size() > kMostGroupEdges ||
        (edges[0] == Limits::min() && edges[1] == Limits::max())) {
      continue;
    }
    guide.add_groups(hashes_[group]);
    guide.add_sizes(edges.size());
    guide.mutable_edges()->Add(edges.begin(), edges.end());
  }
  return guide;
}

}  // namespace shellcube::query
