#include "cube/chooser.h"

#include <algorithm>
#include <cmath>
#include <queue>
#include <ranges>

#include "cube/cuboid_cost.h"
#include "cube/demand.h"
#include "cube/learned.h"
#include "cube/likely_forms.h"
#include "cube/route.h"

namespace shellcube::cube {
namespace {

// A new cuboid must be this much better than one that is built, or noise would swap them.
constexpr double kLoyalty = 1.5;
// Among so many candidates, some suit this many requests by chance, which says little about the
// next ones. They keep a small share of their gain, so that they are still built if there is room.
constexpr double kHindsight = 2;
constexpr double kLeastShareKept = 0.02;
// Of a budget. Cuboids that have fallen out of use are worth dropping once they take this much.
constexpr double kWastedShare = 0.25;
// A shorter log, as after a gateway has lost its file, doesn't show that a cuboid is unused.
constexpr double kTellingRequests = 20'000;

struct Candidate {
  Outline outline;
  CuboidCost cost;
  double cells = 0;
  const pb::LearnedCuboid* built = nullptr;
};

// A candidate with its states.
struct Offer {
  const Candidate* candidate = nullptr;
  StateSet states;
  Cost cost;
  double gain = 0;
  double worth = 0;  // The gain for its price.
};

class Chooser {
 public:
  Chooser(const pb::Table& table, const pb::Shapes& shapes, const fragment::Facts& facts,
          const ChoiceOptions& options)
      : table_(table),
        options_(options),
        facts_(static_cast<double>(Router(table).facts())),
        sample_(facts, static_cast<std::uint64_t>(facts_)),
        model_(sample_),
        demand_(table, shapes, Constancy(facts, table.layout())),
        given_up_(GivenUp(table)),
        without_learned_(demand_.needs().size(), 1) {
    for (const StateId state : demand_.states()) state_bytes_.push_back(model_.StateBytes(state));
    CountGroups();
    ListCandidates(shapes);
  }

  Choice Choose(bool keeps_unused) {
    Choice choice;
    for (const Candidate& candidate : candidates_) {
      if (candidate.built != nullptr) taken_.push_back(OfferOf(candidate));
    }
    const std::vector<Offer> built = taken_;
    choice.saved_before = Saved();

    choice.saved_after = TakeBest();
    if (options_.must_pay) {
      most_new_ns_ = std::max(choice.saved_after - choice.saved_before, 0.0) * demand_.total_ns();
      if (new_ns_ > most_new_ns_) choice.saved_after = TakeBest();
    }

    Cost wasted;
    for (const Offer& old : built) {
      if (std::ranges::contains(taken_, old.candidate, &Offer::candidate)) continue;
      if (keeps_unused && Fits(old.cost)) {
        spent_ = spent_ + old.cost;
      } else {
        choice.dropped.push_back(old.candidate->built->id());
        wasted = wasted + old.cost;
      }
    }
    choice.drops_waste = !lacking_.empty() || wasted.bytes > kWastedShare * budget_.bytes ||
                         wasted.build_ns > kWastedShare * budget_.build_ns ||
                         wasted.people_ns > kWastedShare * budget_.people_ns;
    std::ranges::stable_sort(taken_, std::greater(), &Offer::worth);
    for (const Offer& offer : taken_) {
      if (offer.candidate->built == nullptr) choice.added.push_back(Describe(offer));
    }
    choice.dropped.insert(choice.dropped.end(), lacking_.begin(), lacking_.end());
    return choice;
  }

 private:
  // Gives the share of the scanning that they save.
  double TakeBest() {
    // Each pass learns which budget binds, and what the last cuboid that fits is worth.
    constexpr int kPasses = 3;
    for (int pass = 0; pass < kPasses; ++pass) {
      if (pass > 0) Reprice();
      taken_.clear();
      Fill();
      DropOvertaken(last_worth_);
      least_worth_ = Fill();
      DropOvertaken(last_worth_ / 2);
      Recount();
      if (least_worth_ == 0) break;
    }
    return Saved();
  }

  // The layout's groups have every state, and their coarser cuboids.
  void CountGroups() {
    for (const auto [place, group] : std::views::enumerate(table_.layout().groups())) {
      if (given_up_.contains(place)) continue;
      const auto levels = demand_.CombinationOf(ColumnsOf(AxesOf(group)));
      const double share = ReadShare(static_cast<double>(group.cells()), facts_);
      for (const auto [need, residue] : demand_.Matches({levels.value_or(Combination())})) {
        without_learned_[need] = std::min(without_learned_[need], residue + share);
      }
    }
  }

  [[nodiscard]] Candidate Study(Outline outline) const {
    const auto levels = demand_.CombinationOf(demand_.LevelsOf(outline));
    const CuboidCost cost(model_, levels.value_or(Combination()), facts_, options_.nodes);
    return {.outline = std::move(outline), .cost = cost, .cells = cost.cells()};
  }

  void ListCandidates(const pb::Shapes& shapes) {
    const std::map<std::uint32_t, Growth> growths = GrowthOfFragments(table_);
    for (const pb::LearnedCuboid& cuboid : table_.layout().learned()) {
      const std::optional<Outline> outline = demand_.OutlineOf(cuboid);
      const Growth growth = growths.at(cuboid.fragment());
      const bool awaits_files = LagOf(table_.layout(), KindOf(cuboid)).has_value();
      if (!outline || (growth.bytes == 0 && !awaits_files) || given_up_.contains(cuboid.id()) ||
          std::ranges::contains(shapes.lacking(), cuboid.id())) {
        lacking_.push_back(cuboid.id());
        continue;
      }
      Candidate& candidate = candidates_.emplace_back(Study(*outline));
      candidate.cells =
          static_cast<double>(cuboid.cells()) * (growth.bytes == 0 ? 1 : growth.cells);
      candidate.built = &cuboid;
    }
    for (Outline& outline : demand_.Candidates()) {
      Candidate candidate = Study(std::move(outline));
      if (candidate.cost.IsFeasible() &&
          !IsOversized(demand_.LevelsOf(candidate.outline), table_.layout())) {
        candidates_.push_back(std::move(candidate));
      }
    }
  }

  [[nodiscard]] double BytesOf(const StateSet& states) const {
    double bytes = 0;
    for (std::size_t i = 0; i < state_bytes_.size(); ++i) bytes += states[i] ? state_bytes_[i] : 0;
    return bytes;
  }

  [[nodiscard]] double PriceOf(Cost cost) const {
    return (bytes_price_ * cost.bytes / budget_.bytes) +
           ((1 - bytes_price_) * cost.build_ns / budget_.build_ns);
  }

  [[nodiscard]] bool Fits(Cost cost) const {
    const Cost all = spent_ + cost;
    return all.bytes <= budget_.bytes && all.build_ns <= budget_.build_ns &&
           all.people_ns <= budget_.people_ns;
  }

  // The needs that the candidate would make cheaper if it had their states, and by how much.
  void ListGains(const Candidate& candidate) {
    constexpr double kRounding = 1e-9;
    gains_.clear();
    const double share = ReadShare(candidate.cells, facts_);
    for (const auto [need, residue] : demand_.Matches(candidate.outline)) {
      const double spared = left_[need] - residue - share;
      const Demand::Need& its = demand_.needs()[need];
      if (spared > kRounding) gains_.emplace_back(&its, spared * its.weight);
    }
  }

  // Each state that pays for itself. Where requests seldom repeat their states, as when people
  // explore, the next ones are expected to ask for those that are popular anywhere.
  StateSet ChooseStates(const Candidate& candidate) {
    double all = 0;
    double novel = 0;
    StateSet asked;
    absl::flat_hash_map<StateSet, std::pair<double, double>, std::hash<StateSet>> by_states;
    for (const auto& [need, gain] : gains_) {
      auto& [requests, its_gain] = by_states[need->states];
      requests += need->requests;
      its_gain += gain;
    }
    std::vector<double> seen(state_bytes_.size());
    for (const auto& [states, tally] : by_states) {
      constexpr double kOneSession = 4;  // A drill-down keeps its aggregates for so many requests.
      all += tally.second;
      novel += tally.first <= kOneSession ? tally.second : 0;
      asked |= states;
      for (std::size_t i = 0; i < seen.size(); ++i) seen[i] += states[i] ? tally.second : 0;
    }
    if (least_worth_ == 0 || by_states.size() == 1) return asked;
    StateSet chosen;
    const Cost bare = candidate.cost.With(0, 0);
    for (std::size_t i = 0; i < seen.size(); ++i) {
      const double expected =
          (seen[i] * (1 - (novel / all / 2))) + (novel / 2 * demand_.Popularity(i));
      // A request needs several states, and each can claim only its part.
      if (expected / 2 < least_worth_ * PriceOf(candidate.cost.With(1, state_bytes_[i]) - bare))
        continue;
      const StateId state = demand_.states()[i];
      chosen.set(i);
      if (IsSum(state.kind))
        chosen |= demand_.StatesOf(std::array{CodeOf({.column = state.column})});
    }
    return chosen;
  }

  Offer OfferOf(const Candidate& candidate) {
    Offer offer{.candidate = &candidate};
    if (left_.empty()) left_ = without_learned_;
    ListGains(candidate);
    offer.states =
        candidate.built ? demand_.StatesOf(candidate.built->states()) : ChooseStates(candidate);
    offer.cost = candidate.cost.With(offer.states.count(), BytesOf(offer.states));
    if (candidate.outline.people) offer.cost.people_ns = offer.cost.build_ns;
    if (candidate.built != nullptr) {
      offer.cost.bytes = static_cast<double>(candidate.built->bytes()) * (candidate.cells + 1) /
                         static_cast<double>(candidate.built->cells() + 1);
    }
    Appraise(offer);
    return offer;
  }

  // Requires: ListGains was last called for its candidate.
  void Appraise(Offer& offer) const {
    double best_one = 0;
    offer.gain = 0;
    for (const auto& [need, gain] : gains_) {
      if ((need->states & ~offer.states).any()) continue;
      offer.gain += gain;
      best_one = std::max(best_one, gain / std::max(need->requests, 1.0));
    }
    offer.gain = std::max(offer.gain - (kHindsight * best_one), kLeastShareKept * offer.gain);
    const bool is_built = offer.candidate->built != nullptr;
    const bool fits_a_node =
        Footprint(std::llround(offer.cost.bytes), std::llround(offer.candidate->cells)) <=
        options_.memory.most_footprint();
    if (!is_built && !fits_a_node) offer.gain = 0;
    offer.worth = offer.gain * (is_built ? kLoyalty : 1) / PriceOf(offer.cost);
  }

  // Calls visit(need, share) with the share of its scan that the offer would leave to each need.
  template <class Visit>
  void ForEachServed(const Offer& offer, Visit visit) {
    const double share = ReadShare(offer.candidate->cells, facts_);
    for (const auto [need, residue] : demand_.Matches(offer.candidate->outline)) {
      if ((demand_.needs()[need].states & ~offer.states).none()) visit(need, residue + share);
    }
  }

  static double NewNs(const Offer& offer) {
    return offer.candidate->built == nullptr ? offer.cost.build_ns : 0;
  }

  void Count(const Offer& offer) {
    spent_ = spent_ + offer.cost;
    new_ns_ += NewNs(offer);
    ForEachServed(offer, [&](std::uint32_t need, double share) {
      left_[need] = std::min(left_[need], share);
    });
  }

  void Recount() {
    left_ = without_learned_;
    spent_ = {};
    new_ns_ = 0;
    for (const Offer& offer : taken_) Count(offer);
  }

  double Saved() {
    Recount();
    double saved = 0;
    for (const auto& [need, left] : std::views::zip(demand_.needs(), left_)) {
      if (!need.is_census) saved += need.weight * (1 - left);
    }
    return saved > 0 ? std::min(1.0, saved / demand_.total_ns()) : 0;
  }

  // Takes the best offers that fit. Returns the worth at which a budget ran out, or 0. A worth only
  // falls as others are taken, so it is worked out again only when it heads the queue.
  double Fill() {
    Recount();
    std::priority_queue<std::pair<double, const Candidate*>> queue;
    for (const Candidate& candidate : candidates_) {
      if (const double worth = OfferOf(candidate).worth; worth > 0)
        queue.emplace(worth, &candidate);
    }
    double least = 0;
    while (!queue.empty() && queue.top().first >= least / 2) {
      const Offer offer = OfferOf(*queue.top().second);
      queue.pop();
      if (offer.worth <= 0 || new_ns_ + NewNs(offer) > most_new_ns_) continue;
      if (!queue.empty() && offer.worth < queue.top().first) {
        queue.emplace(offer.worth, offer.candidate);
      } else if (Fits(offer.cost)) {
        Count(taken_.emplace_back(offer));
        last_worth_ = offer.worth;
      } else if (!Fits({budget_.bytes / 20, budget_.build_ns / 20})) {
        least = std::max(least, offer.worth);
      }
    }
    return least;
  }

  // Small cuboids are taken first, and many then add little to the larger ones that follow.
  void DropOvertaken(double least_worth) {
    std::vector<std::vector<std::pair<double, std::size_t>>> servers(left_.size());
    for (std::size_t i = 0; i < taken_.size(); ++i) {
      ForEachServed(taken_[i],
                    [&](auto need, double share) { servers[need].emplace_back(share, i); });
    }
    for (std::size_t i = 0; i < taken_.size(); ++i) {
      ForEachServed(taken_[i], [&](std::uint32_t need, double /*share*/) {
        left_[need] = without_learned_[need];
        for (const auto [share, other] : servers[need]) {
          if (other != i && taken_[other].worth > 0) left_[need] = std::min(left_[need], share);
        }
      });
      Offer alone = taken_[i];
      ListGains(*alone.candidate);
      Appraise(alone);
      if (alone.worth < least_worth || alone.worth <= 0) taken_[i].worth = 0;
    }
    std::erase_if(taken_, [](const Offer& offer) { return offer.worth == 0; });
  }

  // What is left over of one budget makes it cheaper.
  void Reprice() {
    const double bytes = bytes_price_ * std::pow(spent_.bytes / budget_.bytes, 2);
    const double work = (1 - bytes_price_) * std::pow(spent_.build_ns / budget_.build_ns, 2);
    const double before = PriceOf(spent_);
    bytes_price_ = std::clamp(bytes / (bytes + work), 0.01, 0.99);
    least_worth_ *= before / PriceOf(spent_);
  }

  NewCuboid Describe(const Offer& offer) {
    NewCuboid added{.build_ns = offer.cost.build_ns,
                    .merge_ns = offer.candidate->cost.MergeNs(BytesOf(offer.states))};
    pb::LearnedCuboid& cuboid = added.cuboid;
    const std::vector<std::uint32_t> levels = demand_.LevelsOf(offer.candidate->outline);
    if (const auto& people = offer.candidate->outline.people) *cuboid.mutable_people() = *people;
    cuboid.mutable_levels()->Assign(levels.begin(), levels.end());
    for (std::size_t i = 0; i < state_bytes_.size(); ++i) {
      if (offer.states[i]) cuboid.add_states(CodeOf(demand_.states()[i]));
    }
    std::ranges::sort(*cuboid.mutable_states());
    cuboid.set_cells(static_cast<std::uint64_t>(offer.candidate->cells));
    cuboid.set_bytes(static_cast<std::uint64_t>(offer.cost.bytes));
    double requests = 0;
    double scan_ns = 0;
    ForEachServed(offer, [&](std::uint32_t index, double /*share*/) {
      const Demand::Need& need = demand_.needs()[index];
      requests += need.requests;
      scan_ns += need.requests * need.scan_ns;
    });
    cuboid.set_scan_ns(static_cast<float>(scan_ns / requests));
    return added;
  }

  const pb::Table& table_;
  const ChoiceOptions options_;
  const double facts_;
  const Sample sample_;
  const CellModel model_;
  Demand demand_;
  const std::set<std::uint32_t> given_up_;
  std::vector<double> state_bytes_;
  const Cost budget_ = BudgetOf(table_, options_.threads);
  std::vector<Candidate> candidates_;
  std::vector<std::uint32_t> lacking_;   // Built cuboids that can't be used.
  std::vector<double> without_learned_;  // As `left_`, with only the groups.

  double bytes_price_ = 0.5;  // Of their whole budget. The budget of work costs the rest of 1.
  double least_worth_ = 0;    // Where the last pass ran out.
  double last_worth_ = 0;
  std::vector<Offer> taken_;
  Cost spent_;
  double new_ns_ = 0;  // The part of that which is yet to be built.
  double most_new_ns_ = std::numeric_limits<double>::infinity();
  std::vector<double> left_;  // For each need, the share of its scan that it still costs.
  std::vector<std::pair<const Demand::Need*, double>> gains_;
};

}  // namespace

Choice ChooseCuboids(const pb::Table& table, const pb::Shapes& shapes,
                     const fragment::Facts& sample, const ChoiceOptions& options) {
  double requests = 0;
  for (const pb::Shape& shape : shapes.shapes()) requests += shape.requests();
  return Chooser(table, WithLikelyForms(table.schema(), shapes), sample, options)
      .Choose(requests < kTellingRequests);
}

void AddCuboids(std::span<const NewCuboid> added, std::size_t fragments, pb::Layout& layout,
                std::size_t spread) {
  if (added.empty()) return;
  const std::uint32_t first =
      added.front().cuboid.has_people() ? kFirstPeopleFragment : kFirstLearnedFragment;
  std::vector<const NewCuboid*> order;
  double merge_ns = 0;
  double bytes = 1;
  for (const NewCuboid& one : added) {
    order.push_back(&one);
    merge_ns += one.merge_ns;
    bytes += static_cast<double>(one.cuboid.bytes());
  }
  std::ranges::stable_sort(order, std::greater(), &NewCuboid::merge_ns);
  std::vector<double> burdens(fragments);
  for (const pb::LearnedCuboid& old : layout.learned()) {
    const std::size_t place = old.fragment() - first;
    if (place < fragments) burdens[place] += static_cast<double>(old.bytes()) * merge_ns / bytes;
  }
  const auto burden_of = [&](std::size_t place) { return burdens[place]; };
  auto places = std::views::iota(0UZ, fragments) | std::ranges::to<std::vector>();
  std::ranges::stable_sort(places, {}, burden_of);
  places.resize(std::min(fragments, spread));
  for (const NewCuboid* one : order) {
    const std::size_t lightest = std::ranges::min(places, {}, burden_of);
    burdens[lightest] += one->merge_ns;
    pb::LearnedCuboid& cuboid = *layout.add_learned() = one->cuboid;
    cuboid.set_fragment(first + lightest);
    cuboid.set_id(std::max(kFirstLearnedId, layout.last_cuboid_id() + 1));
    layout.set_last_cuboid_id(cuboid.id());
  }
}

bool IsOversized(std::span<const std::uint32_t> levels, const pb::Layout& layout) {
  return std::ranges::any_of(layout.oversized(), [&](const pb::OversizedCuboid& known) {
    return std::ranges::all_of(
        known.levels(), [&](std::uint32_t level) { return std::ranges::contains(levels, level); });
  });
}

void NoteOversized(std::span<const std::uint32_t> levels, pb::Layout& layout) {
  constexpr int kMostRemembered = 1024;  // About 12 kB of the state.
  if (IsOversized(levels, layout)) return;
  auto& oversized = *layout.mutable_oversized();
  if (oversized.size() == kMostRemembered) oversized.erase(oversized.begin());
  oversized.Add()->mutable_levels()->Assign(levels.begin(), levels.end());
}

}  // namespace shellcube::cube
