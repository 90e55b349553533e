#include "query/plan/solve_values.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <optional>
#include <ranges>

#include "query/aggregate/guide.h"
#include "query/aggregate/value_aggregates.h"
#include "query/merge/finish.h"
#include "query/plan/estimates.h"

namespace shellcube::query {
namespace {

// Each miss costs a scan, so the windows widen quickly.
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
  // A tally of so few values is small enough to keep whole, which saves the first scan.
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
    std::map<Place, WorkVector<double>> fractions;
    for (const auto& [index, recipe] : std::views::zip(set.aggregates(), recipes.aggregates)) {
      const pb::Aggregate& aggregate = bagged.request.aggregates(static_cast<int>(index));
      if (!NeedsValues(aggregate)) continue;
      const Place place{static_cast<int>(recipe.table), static_cast<int>(recipe.states[0])};
      if (!IsPercentile(aggregate) || HasFewValues(aggregate.args(0), layout)) {
        whole.push_back(place);
      }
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

// It has a set for each wanted bag, with an aggregate for each half of the sample, if it has
// halves.
pb::Cuboid CuboidOfSample(const pb::Cuboid& whole, const Wants& wants, const pb::Sample& sample) {
  pb::Cuboid cuboid = whole;
  cuboid.clear_aggregates();
  cuboid.clear_sets();
  *cuboid.mutable_sample() = sample;
  for (const Place& place : wants | std::views::keys) {
    pb::GroupingSet& set = *cuboid.add_sets();
    *set.mutable_keys() = whole.sets(place.set).keys();
    for (const std::uint32_t half : sample.halvings() == 0 ? std::vector{0} : std::vector{1, 2}) {
      set.add_aggregates(cuboid.aggregates_size());
      pb::Aggregate& values = *cuboid.add_aggregates();
      values = whole.aggregates(static_cast<int>(whole.sets(place.set).aggregates(place.position)));
      values.set_half(half);
    }
  }
  return cuboid;
}

// One for each wanted bag.
Result<std::vector<Guesser>> Guess(const pb::Cuboid& whole, const Wants& wants,
                                   const pb::Sample& sample, const ScanAll& scan) {
  const pb::Cuboid cuboid = CuboidOfSample(whole, wants, sample);
  Partial sampled = SC_TRY(scan(cuboid));
  std::vector<Guesser> guessers;
  for (auto [set, table, ranks] :
       std::views::zip(cuboid.sets(), sampled.tables, wants | std::views::values)) {
    const pb::Expr& value = cuboid.aggregates(static_cast<int>(set.aggregates(0))).args(0);
    table.aggregates.resize(2);
    guessers.emplace_back(
        table.keys, Bins{.bits = sample.bin_bits(), .of_doubles = value.is_double()},
        std::move(table.aggregates[0].bags), std::move(table.aggregates[1].bags), ranks);
  }
  return guessers;
}

Result<std::vector<Guesser>> GuessFinely(const pb::Cuboid& whole, const Wants& wants,
                                         pb::Sample sample, const ScanAll& scan) {
  if (wants.empty()) return {};
  std::vector<Guesser> guessers = SC_TRY(Guess(whole, wants, sample, scan));
  const std::uint32_t missing =
      std::ranges::max(guessers | std::views::transform(&Guesser::MissingBits));
  if (missing == 0) return guessers;
  sample.set_bin_bits(sample.bin_bits() + missing);
  return Guess(whole, wants, sample, scan);
}

// An estimate for the largest set. Keys may be levels of one dimension or be unrelated, so it is
// halfway between the two.
double MostGroups(const pb::Cuboid& cuboid, const pb::Layout& layout) {
  // A formula is there to make few groups out of many values.
  constexpr double kMostValuesOfAFormula = 200;
  double most = 1;
  for (const pb::GroupingSet& set : cuboid.sets()) {
    double product = 1;
    double largest = 1;
    for (const std::uint32_t index : set.keys()) {
      const pb::Expr& key = cuboid.keys(static_cast<int>(index));
      double values = ValuesOf(key, layout);
      if (key.op() != pb::Expr::COLUMN) values = std::min(values, kMostValuesOfAFormula);
      product *= values;
      largest = std::max(largest, values);
    }
    most = std::max(most, std::sqrt(product * largest));
  }
  return most;
}

// Gives nothing if the groups are too small to guide. journal/value-bags.md derives the formulas.
std::optional<pb::Sample> SampleFor(const Lowered& bagged, const pb::Layout& layout) {
  const auto rows = static_cast<double>(layout.planned_rows());
  const double groups = MostGroups(bagged.cuboid, layout);
  const auto windows =
      static_cast<double>(std::ranges::count_if(bagged.request.aggregates(), IsPercentile));
  // Windows would leave out hardly any of so small a group's values.
  constexpr double kSmallGroupRows = 8;
  if (windows == 0 || kSmallGroupRows * groups > rows) return std::nullopt;

  pb::Sample sample;
  // Keeping a value costs as much as scanning a dozen rows, and all that are kept meet in one
  // process. Where a sample would keep too many, the bins of all the slices are counted.
  const double most_kept = std::min(rows / 16, 3e6);
  constexpr double kManyRows = 128e6;  // Fewer rows may well have too few slices for a sixteenth.
  for (int halvings = rows >= kManyRows ? 4 : 2; halvings > 0; halvings -= 2) {
    if (3.6 * windows * std::sqrt(std::ldexp(groups * rows, halvings)) > most_kept) continue;
    sample.set_halvings(halvings);
    break;
  }
  // Finer bins leave fewer values to keep, but every thread clears and merges them for each group.
  // A sample's own error hides the finest.
  const double bins =
      std::sqrt(300 * std::sqrt(rows) * windows / groups) / (sample.halvings() == 0 ? 1 : 2);
  sample.set_bin_bits(static_cast<std::uint32_t>(std::clamp(std::log2(bins), 3.0, 12.0)));
  // Different statements take different slices, and so spread over the nodes.
  sample.set_seed(std::hash<std::string>()(bagged.cuboid.SerializeAsString()));
  return sample;
}

}  // namespace

Result<Answer> SolveWithSample(Lowered bagged, const pb::Layout& layout, const pb::Sample& sample,
                               double caution, const ScanAll& scan) {
  const Wants wants = WantsOf(bagged, layout);
  const std::vector<Guesser> guessers = SC_TRY(GuessFinely(bagged.cuboid, wants, sample, scan));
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
  const Lowered bagged = WithBags(lowered);
  const std::optional<pb::Sample> sample = SampleFor(bagged, layout);
  return sample ? SolveWithSample(bagged, layout, *sample, 1, scan)
                : Finish(bagged, SC_TRY(scan(bagged.cuboid)));
}

}  // namespace shellcube::query
