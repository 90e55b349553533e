#include "cube/route.h"

#include <algorithm>
#include <bit>

#include "cube/cells.h"
#include "cube/learned.h"
#include "cube/needs.h"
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

Router::Router(const pb::Table& table) : table_(table) {
  for (const pb::Shard& shard : table.shards()) {
    for (const pb::File& file : shard.files()) {
      if (shard.key().kind() == pb::SHARD_KIND_SLICE) facts_ += file.rows();
      if (shard.key().kind() == pb::SHARD_KIND_CUBE) {
        files_[shard.key().id()].push_back(std::max(static_cast<double>(file.rows()), 1.0));
      }
    }
  }
  facts_ -= table.erasing().marked_rows();
  for (const pb::LearnedCuboid& cuboid : ReadyCuboids(table.layout())) {
    if (files_.contains(cuboid.fragment())) by_size_.push_back(&cuboid);
  }
  std::ranges::stable_sort(by_size_, {}, &pb::LearnedCuboid::cells);
  for (const pb::LearnedCuboid* cuboid : by_size_) learned_.Add(cuboid->levels(), cuboid->states());
  for (const pb::CubeGroup& group : table.layout().groups())
    groups_.Add(ColumnsOf(AxesOf(group)), {});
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

std::optional<CubeRoute> Router::Route(const pb::Form& form, double most_share) const {
  std::optional<CubeRoute> best;
  const auto& groups = table_.layout().groups();
  for (const std::size_t place : groups_.Find(form.levels(), {}, groups.size())) {
    const pb::CubeGroup& group = groups[static_cast<int>(place)];
    const auto files = files_.find(group.fragment());
    if (files == files_.end()) continue;
    CubeRoute route{.fragment = group.fragment(), .group = static_cast<std::uint32_t>(place)};
    const double cells = CellsFor(group, form.levels());
    for (const double in_file : files->second) route.cells += std::min(in_file, cells);
    if (!best || route.cells < best->cells) best = route;
  }
  for (const std::size_t place : learned_.Find(form.levels(), form.states(), 1)) {
    const pb::LearnedCuboid* learned = by_size_[place];
    const std::vector<double>& files = files_.at(learned->fragment());
    const double cells = static_cast<double>(learned->cells()) *
                         std::ranges::fold_left(files, 0.0, std::plus()) / std::ranges::max(files);
    // A group may have lost some of its extremes to an erasure.
    const bool has_extremes = std::ranges::any_of(
        form.states(), [](std::uint32_t code) { return IsExtreme(StateOf(code).kind); });
    if (!best || cells < best->cells ||
        (has_extremes && ReadShare(cells, static_cast<double>(facts_)) <= most_share)) {
      best = {.fragment = learned->fragment(), .group = learned->id(), .cells = cells};
    }
  }
  if (best && ReadShare(best->cells, static_cast<double>(facts_)) > most_share) return std::nullopt;
  return best;
}

}  // namespace shellcube::cube
