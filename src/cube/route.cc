#include "cube/route.h"

#include <algorithm>
#include <bit>

#include "cube/cells.h"
#include "cube/needs.h"
#include "cube/people.h"
#include "cube/state_id.h"

namespace shellcube::cube {
namespace {

// Reading a cell costs about as much as scanning this many rows, whether few or most of both pass
// the filter. Asking every slice costs as much as scanning kRowsPerFanOut.
constexpr double kRowsPerCell = 10;
constexpr double kRowsPerFanOut = 400'000;

// About how many cells the group's smallest cuboid with these levels has.
double CellsFor(const pb::CubeGroup& group, std::span<const std::uint32_t> levels) {
  const bool is_split = std::ranges::find_first_of(levels, group.split_columns()) != levels.end();
  double cells = is_split ? group.split_members() : 1;
  for (const pb::CubeAxis& axis : group.axes()) {
    std::uint32_t members = 1;
    for (int level = 0; level < std::min(axis.columns_size(), axis.members_size()); ++level) {
      if (std::ranges::contains(levels, axis.columns(level))) members = axis.members(level);
    }
    cells *= members;
  }
  return std::min(cells, static_cast<double>(group.cells()));
}

}  // namespace

double ReadShare(double cells, double facts) {
  return cells * kRowsPerCell / (facts + kRowsPerFanOut);
}

Router::Router(const pb::Table& table) : table_(table), given_up_(GivenUp(table)) {
  for (const pb::Shard& shard : table.shards()) {
    for (const pb::File& file : shard.files()) {
      if (shard.key().kind() == pb::SHARD_KIND_SLICE) facts_ += file.rows();
      if (shard.key().kind() == pb::SHARD_KIND_CUBE) {
        files_[shard.key().id()].push_back(std::max(static_cast<double>(file.rows()), 1.0));
      }
    }
  }
  facts_ -= table.erasing().marked_rows();
  totals_ = ListLearned(Kind::kTotals);
  people_ = ListLearned(Kind::kPeople);
  for (const pb::CubeGroup& group : table.layout().groups())
    groups_.Add(ColumnsOf(AxesOf(group)), {});
}

Router::Learned Router::ListLearned(Kind kind) const {
  Learned learned{.lag = LagOf(table_.layout(), kind).value_or(LagFrom(0, facts_))};
  // The batches that they lack may be empty, or have been retracted.
  if (learned.lag.facts() == facts_) learned.lag.clear_first_batch();
  if (kind == Kind::kPeople && learned.lag.first_batch() != 0) return learned;
  for (const pb::LearnedCuboid& cuboid : table_.layout().learned()) {
    if (KindOf(cuboid) == kind && files_.contains(cuboid.fragment()) &&
        !given_up_.contains(cuboid.id())) {
      learned.by_size.push_back(&cuboid);
    }
  }
  std::ranges::stable_sort(learned.by_size, {}, &pb::LearnedCuboid::cells);
  for (const auto* cuboid : learned.by_size) learned.index.Add(cuboid->levels(), cuboid->states());
  return learned;
}

void Router::Index::Add(std::span<const std::uint32_t> levels,
                        std::span<const std::uint32_t> states) {
  const auto mark = [&](Bits& bits) {
    bits.resize((size_ / 64) + 1);
    bits.back() |= std::uint64_t{1} << (size_ % 64);
  };
  for (const std::uint32_t level : levels) mark(with_level_[level]);
  for (const std::uint32_t state : states) mark(with_state_[state]);
  ++size_;
}

std::vector<std::size_t> Router::Index::Find(std::span<const std::uint32_t> levels,
                                             std::span<const std::uint32_t> states,
                                             std::size_t most) const {
  std::vector<const Bits*> needed;
  std::size_t words = (size_ + 63) / 64;
  for (const auto& [ids, index] : {std::pair(levels, &with_level_), {states, &with_state_}}) {
    for (const std::uint32_t id : ids) {
      const auto found = index->find(id);
      if (found == index->end()) return {};
      words = std::min(words, needed.emplace_back(&found->second)->size());
    }
  }
  std::vector<std::size_t> places;
  for (std::size_t word = 0; word < words; ++word) {
    std::uint64_t fit = ~std::uint64_t{0};
    for (const Bits* bits : needed) fit &= (*bits)[word];
    for (; fit != 0; fit &= fit - 1) {
      const std::size_t place = (64 * word) + std::countr_zero(fit);
      if (place >= size_ || places.size() == most) return places;
      places.push_back(place);
    }
  }
  return places;
}

std::optional<CubeRoute> Router::Route(const pb::Cuboid& cuboid, double most_share) const {
  const std::optional<pb::Form> form = FormOf(table_.schema(), cuboid);
  return form && !form->counts_entities() ? Route(*form, most_share) : std::nullopt;
}

double Router::ShareOf(const CubeRoute& route) const {
  const auto facts = static_cast<double>(facts_);
  return ReadShare(route.cells, facts) +
         (route.first_lacked_batch == 0 ? 0 : 1 - (static_cast<double>(route.facts) / facts));
}

CubeRoute Router::RouteTo(const Learned& learned, std::size_t place) const {
  const pb::LearnedCuboid& cuboid = *learned.by_size[place];
  const std::vector<double>& files = files_.at(cuboid.fragment());
  return {.fragment = cuboid.fragment(),
          .group = cuboid.id(),
          .cells = static_cast<double>(cuboid.cells()) *
                   std::ranges::fold_left(files, 0.0, std::plus()) / std::ranges::max(files),
          .facts = learned.lag.facts(),
          .first_lacked_batch = learned.lag.first_batch()};
}

std::optional<CubeRoute> Router::RouteToGroup(const pb::Form& form) const {
  std::optional<CubeRoute> best;
  const auto& groups = table_.layout().groups();
  for (const std::size_t place : groups_.Find(form.levels(), {}, groups.size())) {
    const pb::CubeGroup& group = groups[static_cast<int>(place)];
    const auto files = files_.find(group.fragment());
    CubeRoute route{
        .fragment = group.fragment(), .group = static_cast<std::uint32_t>(place), .facts = facts_};
    if (files == files_.end() || given_up_.contains(route.group)) continue;
    const double cells = CellsFor(group, form.levels());
    for (const double in_file : files->second) route.cells += std::min(in_file, cells);
    if (!best || route.cells < best->cells) best = route;
  }
  return best;
}

std::optional<CubeRoute> Router::Route(const pb::Form& form, double most_share) const {
  std::optional<CubeRoute> best = RouteToGroup(form);
  if (best && ShareOf(*best) > most_share) best.reset();
  for (const std::size_t place : totals_.index.Find(form.levels(), form.states(), 1)) {
    const CubeRoute learned = RouteTo(totals_, place);
    if (ShareOf(learned) > most_share) break;
    // A group may have lost some of its extremes to an erasure.
    const bool has_extremes = std::ranges::any_of(
        form.states(), [](std::uint32_t code) { return IsExtreme(StateOf(code).kind); });
    if (!best || (learned.first_lacked_batch == 0 && (has_extremes || learned.cells < best->cells)))
      best = learned;
  }
  return best;
}

std::optional<CubeRoute> Router::RouteToPeople(const pb::PeopleForm& form) const {
  for (const std::size_t place : people_.index.Find(form.levels(), {}, people_.by_size.size())) {
    if (AddsUp(people_.by_size[place]->people(), form)) return RouteTo(people_, place);
  }
  return std::nullopt;
}

std::optional<CellPlan> Router::Plan(const pb::Cuboid& cuboid) const {
  const std::optional<pb::Form> form = FormOf(table_.schema(), cuboid);
  return form ? Plan(*form, NeedsTotals(cuboid), 1) : std::nullopt;
}

std::optional<CellPlan> Router::Plan(const pb::Form& form, bool needs_totals,
                                     double most_share) const {
  if (form.counts_entities() && form.people().empty()) return std::nullopt;
  CellPlan plan;
  for (const pb::PeopleForm& set : form.people()) {
    const std::optional<CubeRoute> route = RouteToPeople(set);
    if (!route || ShareOf(*route) > most_share) return std::nullopt;
    plan.people.push_back(*route);
  }
  if (!needs_totals) return plan;
  plan.totals = Route(form, most_share);
  if (!plan.totals || (plan.lags() && !plan.people.empty())) return std::nullopt;
  return plan;
}

}  // namespace shellcube::cube
