#include "cube/demand.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>

#include "base/bytes.h"
#include "cube/needs.h"

namespace shellcube::cube {
namespace {

// A cuboid answers for every subset of its dimensions, and matching lists them all.
constexpr std::size_t kMostDimensions = 7;
constexpr double kMostSubsets = 4096;

// These are measured: see journal/people-in-cells.md.
// Of a scan that counts entities too, the share that goes to its other aggregates.
constexpr double kShareOfMeasures = 0.3;
// The same if cells could give that count, which then has the rest. Neither alone spares the scan.
constexpr double kShareBesidePeople = 0.5;
// Of a scan, what is left when it reads only the edges of a range, one level up and two levels up,
// or only the facts that a weak test excludes.
constexpr std::array kEdgeResidues = {0.45, 0.65};
constexpr double kWeakResidue = 0.5;
// A form that was seen once often came with its like, as the steps of one drill-down do.
constexpr double kWeightOfOne = 0.6;

constexpr std::uint64_t NameOf(Prefix prefix) {
  return Mix((prefix.dimension << 8) + prefix.depth);
}

std::uint64_t NameOf(const Combination& levels) {
  std::uint64_t name = 0;
  for (const Prefix prefix : levels) name += NameOf(prefix);
  return name;
}

// Of what a cuboid counts.
std::uint64_t NameOf(const std::optional<pb::People>& people, bool with_latest) {
  if (!people) return 0;
  std::uint64_t name = Mix(~std::uint64_t{with_latest ? people->latest() : 0});
  for (const std::uint32_t level : people->apart()) name = Mix(name + level);
  return name;
}

std::uint64_t NameOf(const Outline& cuboid) {
  return NameOf(cuboid.levels) + NameOf(cuboid.people, true);
}

void Include(Combination& levels, Prefix more) {
  const auto at = std::ranges::lower_bound(levels, more.dimension, {}, &Prefix::dimension);
  if (at == levels.end() || at->dimension != more.dimension) {
    levels.insert(at, more);
  } else {
    at->depth = std::max(at->depth, more.depth);
  }
}

Combination Union(Combination levels, const Combination& more) {
  for (const Prefix prefix : more) Include(levels, prefix);
  return levels;
}

// Gives nothing if they have different latest levels. Requires: they count the same but for that.
std::optional<Outline> Union(Outline cuboid, const Outline& more) {
  cuboid.levels = Union(std::move(cuboid.levels), more.levels);
  if (!cuboid.people || !more.people || more.people->latest() == 0) return cuboid;
  if (cuboid.people->latest() == 0) cuboid.people = more.people;
  if (cuboid.people->latest() != more.people->latest()) return std::nullopt;
  return cuboid;
}

bool IsNarrow(const Outline& cuboid) {
  double subsets = 1;
  for (const Prefix prefix : cuboid.levels) subsets *= static_cast<double>(prefix.depth + 1);
  const std::size_t apart = cuboid.people ? cuboid.people->apart_size() : 0;
  return cuboid.levels.size() + apart <= kMostDimensions && subsets <= kMostSubsets;
}

// A sum is stored with its count, which says when a withdrawal has left it NULL.
std::vector<std::uint32_t> StoredFor(const pb::Form& form) {
  std::vector<std::uint32_t> codes(form.states().begin(), form.states().end());
  for (const StateId state : form.states() | std::views::transform(StateOf)) {
    const std::uint32_t count = CodeOf({.column = state.column});
    if (IsSum(state.kind) && !std::ranges::contains(codes, count)) codes.push_back(count);
  }
  return codes;
}

}  // namespace

Demand::Demand(const pb::Table& table, const pb::Shapes& shapes, Constancy constancy)
    : table_(table), constancy_(std::move(constancy)) {
  for (const pb::DimensionSchema& dimension : table.schema().dimensions()) {
    for (std::size_t depth = 0; const pb::ColumnSchema& level : dimension.levels()) {
      prefixes_[level.id()] = {.dimension = filtered_.size(), .depth = ++depth};
    }
    filtered_.emplace_back(dimension.levels_size());
  }
  ListStates(shapes);
  double requests = 0;
  double scans = 0;
  double scan_ns = 0;
  for (const pb::Shape& shape : shapes.shapes()) {
    if (shape.has_form()) Add(shape);
    requests += shape.requests();
    scans += shape.scans();
    scan_ns += shape.scan_ns();
  }
  AddCensuses(shapes);
  const double usual_ns = scans > 0 ? scan_ns / scans : 1;
  total_ns_ = usual_ns * requests;
  places_.resize(needs_.size());
  PriceUnscanned(usual_ns);
}

void Demand::ListStates(const pb::Shapes& shapes) {
  std::map<std::uint32_t, double> requests;
  double all = 0;
  for (const pb::Shape& shape : shapes.shapes()) {
    if (shape.has_form()) all += shape.requests();
    for (const std::uint32_t code : StoredFor(shape.form())) requests[code] += shape.requests();
  }
  std::vector<std::pair<std::uint32_t, double>> ranked(requests.begin(), requests.end());
  // A count comes before its sum, since it has the lower code and no fewer requests.
  std::ranges::stable_sort(ranked, std::greater(), [](const auto& one) { return one.second; });
  for (const auto& [code, count] : ranked | std::views::take(StateSet().size())) {
    if (!std::ranges::contains(table_.schema().measures(), StateOf(code).column,
                               &pb::ColumnSchema::id)) {
      continue;
    }
    states_.push_back(StateOf(code));
    popularity_.push_back(count / all);
  }
}

// Until PriceUnscanned, a need's weight is only its expected requests times their share.
void Demand::AddNeed(const pb::Shape& shape, StateSet states, double share) {
  needs_.push_back(
      {.states = states,
       .requests = shape.requests(),
       .scan_ns = shape.scans() > 0 ? shape.scan_ns() / shape.scans() : 0,
       .spared = share,
       .weight = share * shape.requests() * (shape.requests() > 1 ? 1 : kWeightOfOne)});
}

bool Demand::FollowsFrom(std::uint32_t level, std::span<const std::uint32_t> apart) const {
  return std::ranges::any_of(apart, std::bind_front(&Constancy::Follows, &constancy_, level));
}

std::optional<Outline> Demand::OutlineOf(const pb::PeopleForm& form) const {
  Combination constant;
  pb::People people;
  std::vector<std::uint32_t> single(form.single().begin(), form.single().end());
  std::erase_if(single, std::bind_front(&Constancy::IsConstant, &constancy_));
  for (const std::uint32_t level : form.levels()) {
    if (FollowsFrom(level, single)) continue;
    if (constancy_.IsConstant(level)) {
      Include(constant, prefixes_.at(level));
    } else if (std::ranges::contains(single, level)) {
      people.add_apart(level);
    } else if (std::ranges::contains(form.since(), level) && people.latest() == 0) {
      people.set_latest(level);
    } else {
      return std::nullopt;
    }
  }
  return Outline{.levels = std::move(constant), .people = std::move(people)};
}

bool Demand::AddPeople(const pb::Shape& shape) {
  const pb::Form& form = shape.form();
  std::vector<std::pair<pb::Form, double>> ways = {{form, 0}};
  for (const std::uint32_t level : form.ranged()) {
    const Prefix prefix = prefixes_.at(level);
    if (prefix.depth == 1) continue;
    const auto& levels = table_.schema().dimensions(static_cast<int>(prefix.dimension)).levels();
    if (auto whole = WithWhole(form, level, levels[static_cast<int>(prefix.depth) - 2].id()))
      ways.emplace_back(*std::move(whole), kEdgeResidues[0]);
  }
  for (const auto& [way, residue] : ways) {
    std::vector<Outline> cuboids;
    for (const pb::PeopleForm& set : way.people()) {
      if (std::optional<Outline> cuboid = OutlineOf(set)) cuboids.push_back(*std::move(cuboid));
    }
    if (cuboids.empty() || std::ssize(cuboids) < way.people_size()) continue;
    for (const Outline& cuboid : cuboids) {
      AddNeed(shape, {}, (1 - kShareBesidePeople) / way.people_size());
      AddMatch(form, cuboid, residue);
    }
    return true;
  }
  return false;
}

void Demand::Add(const pb::Shape& shape) {
  const pb::Form& form = shape.form();
  const std::vector<std::uint32_t> codes = StoredFor(form);
  const std::optional<Combination> levels = CombinationOf(form.levels());
  const StateSet states = StatesOf(codes);
  if (!levels || states.count() < codes.size() || shape.requests() <= 0) return;
  const bool has_people = AddPeople(shape);
  const double beside_entities = has_people ? kShareBesidePeople : kShareOfMeasures;
  AddNeed(shape, states, form.counts_entities() ? beside_entities : 1);
  AddMatch(form, {*levels}, 0);
  for (const std::uint32_t level : form.levels()) {
    const Prefix prefix = prefixes_.at(level);
    if (std::ranges::contains(form.grouped(), level)) continue;
    filtered_[prefix.dimension][prefix.depth - 1] += shape.requests();
  }

  // The entities would need a scan of their own.
  if (form.counts_entities() && !has_people) return;
  const auto without = [&](std::span<const std::uint32_t> spared) {
    std::vector<std::uint32_t> rest(form.levels().begin(), form.levels().end());
    std::erase_if(rest, [&](std::uint32_t level) { return std::ranges::contains(spared, level); });
    return CombinationOf(rest).value_or(Combination());
  };
  for (const std::uint32_t level : form.ranged()) {
    Prefix coarser = prefixes_.at(level);
    for (const double residue : kEdgeResidues) {
      if (--coarser.depth == 0) break;
      AddMatch(form, {Union(without({&level, 1}), {coarser})}, residue);
    }
  }
  if (!form.weak().empty()) AddMatch(form, {without(form.weak())}, kWeakResidue);
}

void Demand::AddMatch(const pb::Form& form, const Outline& cuboid, double residue) {
  if (!IsNarrow(cuboid)) return;
  const std::uint64_t name = NameOf(cuboid);
  Asked& asked = asked_[name];
  asked.cuboid = cuboid;
  asked.weight += needs_.back().weight * (1 - residue);
  asked.matches.emplace_back(needs_.size() - 1, residue);
  const Combination grouped = CombinationOf(form.grouped()).value_or(Combination());
  families_[NameOf(grouped) + NameOf(cuboid.people, false) +
            std::hash<StateSet>()(needs_.back().states)]
      .push_back(name);
}

void Demand::AddCensuses(const pb::Shapes& shapes) {
  std::map<std::uint32_t, double> requests;
  for (const pb::Shape& shape : shapes.shapes()) {
    for (const std::uint32_t level : shape.form().ranged()) requests[level] += shape.requests();
  }
  for (const auto [level, count] : requests) {
    if (!prefixes_.contains(level)) continue;
    needs_.push_back({.requests = count, .weight = count, .is_census = true});
    AddMatch({}, {.levels = {prefixes_.at(level)}}, 0);
  }
}

// A form that a cuboid has always answered costs what that cuboid's others did.
void Demand::PriceUnscanned(double usual_ns) {
  for (const pb::LearnedCuboid& cuboid : table_.layout().learned()) {
    for (const Match match : Matches(OutlineOf(cuboid).value_or(Outline()))) {
      if (needs_[match.need].scan_ns == 0) needs_[match.need].scan_ns = cuboid.scan_ns();
    }
  }
  for (Need& need : needs_) {
    if (need.scan_ns == 0) need.scan_ns = usual_ns;
    // A few timings are noisy, and the nodes' own leave out most of what their messages cost.
    need.weight *= std::midpoint(need.scan_ns, usual_ns);
  }
}

std::span<const Demand::Match> Demand::Matches(const Outline& cuboid) {
  matches_.clear();
  Collect(cuboid.levels, NameOf(cuboid.people, true));
  if (cuboid.people && cuboid.people->latest() != 0)
    Collect(cuboid.levels, NameOf(cuboid.people, false));
  return matches_;
}

void Demand::Collect(std::span<const Prefix> rest, std::uint64_t name) {
  if (const auto asked = asked_.find(name); asked != asked_.end()) {
    for (const Match match : asked->second.matches) {
      std::uint32_t& place = places_[match.need];
      if (place < matches_.size() && matches_[place].need == match.need) {
        matches_[place].residue = std::min(matches_[place].residue, match.residue);
      } else {
        place = static_cast<std::uint32_t>(matches_.size());
        matches_.push_back(match);
      }
    }
  }
  for (std::size_t i = 0; i < rest.size(); ++i) {
    for (Prefix prefix = rest[i]; prefix.depth > 0; --prefix.depth) {
      Collect(rest.subspan(i + 1), name + NameOf(prefix));
    }
  }
}

Outline Demand::Widened(Outline cuboid, Prefix commonest) const {
  const auto& levels = table_.schema().dimensions(static_cast<int>(commonest.dimension)).levels();
  const std::uint32_t level = levels[static_cast<int>(commonest.depth) - 1].id();
  if (!cuboid.people || constancy_.IsConstant(level)) {
    Include(cuboid.levels, commonest);
  } else if (cuboid.people->latest() == 0 && !std::ranges::contains(LevelsOf(cuboid), level)) {
    cuboid.people->set_latest(level);
  }
  return cuboid;
}

std::vector<Outline> Demand::Candidates() const {
  // A page with four controls has 16 sets of filters, for each way of giving its period.
  constexpr std::size_t kJoined = 12;
  constexpr std::size_t kMostUnions = 100;
  std::optional<Prefix>
      commonest;  // The level that is filtered by most, which is usually the year.
  for (double most = 0; const auto [dimension, depths] : std::views::enumerate(filtered_)) {
    const auto best = std::ranges::max_element(depths);
    if (*best <= most) continue;
    most = *best;
    commonest = {.dimension = static_cast<std::size_t>(dimension),
                 .depth = static_cast<std::size_t>(best - depths.begin() + 1)};
  }

  std::map<std::uint64_t, Outline> all;
  for (const auto& [name, asked] : asked_) {
    all[name] = asked.cuboid;
    const Outline wider = commonest ? Widened(asked.cuboid, *commonest) : asked.cuboid;
    all[NameOf(wider)] = wider;
  }
  for (std::vector<std::uint64_t> names : families_ | std::views::values) {
    std::ranges::sort(names, std::greater(),
                      [&](std::uint64_t name) { return std::pair(asked_.at(name).weight, name); });
    names.erase(std::ranges::unique(names).begin(), names.end());
    std::map<std::uint64_t, Outline> unions;
    for (const std::uint64_t name : names | std::views::take(kJoined)) {
      if (unions.size() > kMostUnions) break;
      const Outline& next = asked_.at(name).cuboid;
      for (const Outline& old : std::map(unions) | std::views::values) {
        const std::optional<Outline> joined = Union(old, next);
        if (joined && IsNarrow(*joined)) unions[NameOf(*joined)] = *joined;
      }
      unions[name] = next;
    }
    all.merge(unions);
  }
  all.try_emplace(0);  // The table's totals.
  return std::ranges::to<std::vector>(all | std::views::values | std::views::filter(IsNarrow));
}

std::optional<Combination> Demand::CombinationOf(std::span<const std::uint32_t> levels) const {
  Combination combination;
  for (const std::uint32_t level : levels) {
    const auto found = prefixes_.find(level);
    if (found == prefixes_.end()) return std::nullopt;
    Include(combination, found->second);
  }
  return combination;
}

std::optional<Outline> Demand::OutlineOf(const pb::LearnedCuboid& cuboid) const {
  std::vector<std::uint32_t> levels(cuboid.levels().begin(), cuboid.levels().end());
  const pb::People& people = cuboid.people();
  std::erase_if(levels, [&](std::uint32_t level) {
    return level == people.latest() || std::ranges::contains(people.apart(), level) ||
           FollowsFrom(level, people.apart());
  });
  if (!CombinationOf(cuboid.levels())) return std::nullopt;
  return Outline{.levels = CombinationOf(levels).value_or(Combination()),
                 .people = cuboid.has_people() ? std::optional(people) : std::nullopt};
}

std::vector<std::uint32_t> Demand::LevelsOf(const Outline& cuboid) const {
  const pb::People people = cuboid.people.value_or(pb::People());
  Combination deepest = cuboid.levels;
  for (const std::uint32_t level : people.apart()) Include(deepest, prefixes_.at(level));
  if (people.latest() != 0) Include(deepest, prefixes_.at(people.latest()));
  const auto has = [&](std::uint32_t level) {
    const Prefix its = prefixes_.at(level);
    const auto covers = [&](Prefix one) {
      return one.dimension == its.dimension && one.depth >= its.depth;
    };
    return std::ranges::any_of(cuboid.levels, covers) || level == people.latest() ||
           std::ranges::contains(people.apart(), level) || FollowsFrom(level, people.apart());
  };
  std::ranges::stable_sort(deepest, std::greater(), [&](Prefix prefix) {
    return std::ranges::fold_left(filtered_[prefix.dimension], 0.0, std::plus());
  });
  std::vector<std::uint32_t> levels;
  for (const Prefix prefix : deepest) {
    const auto& all = table_.schema().dimensions(static_cast<int>(prefix.dimension)).levels();
    for (const auto& level : all | std::views::take(prefix.depth)) {
      if (has(level.id())) levels.push_back(level.id());
    }
  }
  return levels;
}

StateSet Demand::StatesOf(std::span<const std::uint32_t> codes) const {
  StateSet set;
  for (const std::uint32_t code : codes) {
    const auto found = std::ranges::find(states_, StateOf(code));
    if (found != states_.end()) set.set(found - states_.begin());
  }
  return set;
}

}  // namespace shellcube::cube
