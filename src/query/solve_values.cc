#include "query/solve_values.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "query/finish.h"
#include "query/guide.h"
#include "query/narrowing.h"
#include "query/value_aggregates.h"

namespace shellcube::query {
namespace {

constexpr double kCautionGrowth = 3;

// A VALUES aggregate in one of the lowered sets.
struct Place {
  int set = 0;
  int position = 0;
  auto operator<=>(const Place&) const = default;
};
using Wants = std::map<Place, std::vector<WantedRanks>>;

// Counting so few is quicker than guessing where to look.
bool HasFewValues(const pb::Expr& expr, const pb::Layout& layout) {
  constexpr std::uint32_t kFewValues = 2048;
  if (expr.op() == pb::Expr::LOOKUP || expr.op() == pb::Expr::TO_DOUBLE) {
    return HasFewValues(expr.args(0), layout);
  }
  if (expr.op() != pb::Expr::COLUMN || expr.value() >= layout.values_size()) return false;
  const std::uint32_t values = layout.values(static_cast<int>(expr.value()));
  return values != 0 && values <= kFewValues;
}

// The bags that can do without most of their values.
Wants WantsOf(const Lowered& bagged, const pb::Layout& layout) {
  Wants wants;
  std::vector<Place> whole;
  for (const auto& [set, recipes] : std::views::zip(bagged.request.sets(), bagged.sets)) {
    std::map<Place, std::vector<double>> fractions;
    for (const auto& [index, recipe] : std::views::zip(set.aggregates(), recipes.aggregates)) {
      const pb::Aggregate& aggregate = bagged.request.aggregates(static_cast<int>(index));
      if (!NeedsValues(aggregate)) continue;
      const Place place{static_cast<int>(recipe.table), static_cast<int>(recipe.states[0])};
      if (!IsPercentile(aggregate) || HasFewValues(aggregate.args(0), layout))
        whole.push_back(place);
      fractions[place].push_back(aggregate.descending() ? 1 - aggregate.fraction()
                                                        : aggregate.fraction());
    }
    for (auto& [place, some] : fractions) {
      WantedRanks& ranks = wants[place].emplace_back(WantedRanks{.fractions = std::move(some)});
      const auto& keys = bagged.cuboid.sets(place.set).keys();
      for (const std::uint32_t key : set.keys()) {
        ranks.keys.push_back(std::ranges::find(keys, bagged.key_of[key]) - keys.begin());
      }
    }
  }
  for (const Place& place : whole) wants.erase(place);
  return wants;
}

// It has a set for each wanted bag, with an aggregate for each half of the sample.
pb::Cuboid CuboidOfSample(const pb::Cuboid& whole, const Wants& wants, const pb::Sample& sample) {
  pb::Cuboid cuboid = whole;
  cuboid.clear_aggregates();
  cuboid.clear_sets();
  *cuboid.mutable_sample() = sample;
  for (const Place& place : wants | std::views::keys) {
    pb::GroupingSet& set = *cuboid.add_sets();
    *set.mutable_keys() = whole.sets(place.set).keys();
    for (const std::uint32_t half : {1, 2}) {
      set.add_aggregates(cuboid.aggregates_size());
      pb::Aggregate& values = *cuboid.add_aggregates();
      values = whole.aggregates(static_cast<int>(whole.sets(place.set).aggregates(place.position)));
      values.set_half(half);
    }
  }
  return cuboid;
}

// A sample of m of the n rows leaves about n * sqrt(groups / m) values in each window. The least
// that both add up to is at this m.
double BestSampleRows(const Lowered& lowered, const pb::Layout& layout) {
  constexpr double kMostRows = 16e6;
  constexpr double kLargestShare = 1.0 / 8;
  double groups = 1;
  for (const pb::GroupingSet& set : lowered.cuboid.sets()) {
    double own = 1;
    for (const std::uint32_t key : set.keys()) {
      own *= ValuesOf(lowered.cuboid.keys(static_cast<int>(key)), layout);
    }
    groups = std::max(groups, own);
  }
  const auto windows =
      static_cast<double>(std::ranges::count_if(lowered.request.aggregates(), IsPercentile));
  const auto rows = static_cast<double>(layout.planned_rows());
  return std::min({std::pow(1.5 * windows * std::sqrt(groups) * rows, 2.0 / 3),
                   kLargestShare * rows, kMostRows});
}

// Leaving out a slice saves all of its work, and leaving out rows only some. But the fewer the
// slices, the fewer the participants.
pb::Sample SampleFor(const Lowered& bagged, const pb::Layout& layout) {
  constexpr double kMostSliceHalvings = 4;
  constexpr double kSmallTableRows = 500'000;
  const auto rows = static_cast<double>(layout.planned_rows());
  const double halvings =
      std::round(std::log2(std::max(1.0, rows / std::max(1.0, BestSampleRows(bagged, layout)))));
  const double of_slices = std::floor(std::log2(std::max(1.0, rows / kSmallTableRows)) / 2);
  pb::Sample sample;
  sample.set_slice_halvings(
      static_cast<std::uint32_t>(std::min({of_slices, halvings, kMostSliceHalvings})));
  sample.set_row_halvings(static_cast<std::uint32_t>(halvings) - sample.slice_halvings());
  // Different statements take different slices, and so spread over the nodes.
  sample.set_seed(std::hash<std::string>()(bagged.cuboid.SerializeAsString()));
  return sample;
}

}  // namespace

Result<Answer> SolveWithSample(Lowered bagged, const pb::Layout& layout, const pb::Sample& sample,
                               double caution, const ScanAll& scan) {
  const Wants wants = WantsOf(bagged, layout);
  std::vector<Guesser> guessers;
  if (!wants.empty()) {
    Partial sampled = SC_TRY(scan(CuboidOfSample(bagged.cuboid, wants, sample)));
    for (auto [table, ranks] : std::views::zip(sampled.tables, wants | std::views::values)) {
      guessers.emplace_back(table.keys, std::move(table.aggregates[0].bags),
                            std::move(table.aggregates[1].bags), ranks);
    }
  }
  for (;; caution *= kCautionGrowth) {
    bool is_guided = false;
    for (pb::GroupingSet& set : *bagged.cuboid.mutable_sets()) set.clear_guides();
    for (const auto& [place, guesser] : std::views::zip(wants | std::views::keys, guessers)) {
      pb::Guide guide = guesser.MakeGuide(caution);
      if (guide.groups().empty()) continue;
      is_guided = true;
      guide.set_position(place.position);
      *bagged.cuboid.mutable_sets(place.set)->add_guides() = std::move(guide);
    }
    Result<Answer> answer = Finish(bagged, SC_TRY(scan(bagged.cuboid)));
    if (answer || !is_guided || !answer.error().Is(kRankInGap)) return answer;
  }
}

Result<Answer> SolveValues(const Lowered& lowered, const pb::Layout& layout, const ScanAll& scan) {
  Lowered bagged = WithBags(lowered);
  const pb::Sample sample = SampleFor(bagged, layout);
  Result<Answer> answer = SolveWithSample(std::move(bagged), layout, sample, 1, scan);
  // During an upgrade, some nodes may not know of these bags.
  if (answer || !answer.error().Is(code::kProtocol)) return answer;
  return Finish(lowered, SC_TRY(scan(lowered.cuboid)));
}

}  // namespace shellcube::query
