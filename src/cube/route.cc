#include "cube/route.h"

#include <algorithm>
#include <bit>

#include "cube/needs.h"

namespace shellcube::cube {
namespace {

// Reading a cell costs about as much as scanning this many rows, whether few or most of both pass
// the filter. Asking every slice costs as much as scanning kRowsPerFanOut.
constexpr double kRowsPerCell = 10;
constexpr double kRowsPerFanOut = 400'000;

}  // namespace

double ReadShare(double cells, double facts) {
  return cells * kRowsPerCell / (facts + kRowsPerFanOut);
}

std::optional<double> CellsFor(const pb::CubeGroup& group, std::span<const std::uint32_t> levels) {
  std::size_t covered = 0;
  for (const std::uint32_t level : levels)
    covered += std::ranges::count(group.split_columns(), level);
  double cells = covered > 0 ? group.split_members() : 1;
  for (const pb::CubeAxis& axis : group.axes()) {
    std::uint32_t members = 1;
    for (int level = 0; level < std::min(axis.columns_size(), axis.members_size()); ++level) {
      if (!std::ranges::contains(levels, axis.columns(level))) continue;
      ++covered;
      members = axis.members(level);
    }
    cells *= members;
  }
  if (covered < levels.size()) return std::nullopt;
  return std::min(cells, static_cast<double>(group.cells()));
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
  for (const pb::LearnedCuboid& cuboid : table.layout().learned()) {
    if (files_.contains(cuboid.fragment())) by_size_.push_back(&cuboid);
  }
  std::ranges::stable_sort(by_size_, {}, &pb::LearnedCuboid::cells);
  for (std::size_t rank = 0; rank < by_size_.size(); ++rank) {
    const auto mark = [&](Bits& bits) {
      bits.resize((by_size_.size() + 63) / 64);
      bits[rank / 64] |= std::uint64_t{1} << (rank % 64);
    };
    for (const std::uint32_t level : by_size_[rank]->levels()) mark(with_level_[level]);
    for (const std::uint32_t state : by_size_[rank]->states()) mark(with_state_[state]);
  }
}

const pb::LearnedCuboid* Router::Smallest(std::span<const std::uint32_t> levels,
                                          std::span<const std::uint32_t> states) const {
  std::vector<const Bits*> needed;
  for (const auto& [ids, index] : {std::pair(levels, &with_level_), {states, &with_state_}}) {
    for (const std::uint32_t id : ids) {
      const auto found = index->find(id);
      if (found == index->end()) return nullptr;
      needed.push_back(&found->second);
    }
  }
  for (std::size_t word = 0; 64 * word < by_size_.size(); ++word) {
    std::uint64_t fit = ~std::uint64_t{0};
    for (const Bits* bits : needed) fit &= (*bits)[word];
    if (fit != 0) return by_size_[(64 * word) + std::countr_zero(fit)];
  }
  return nullptr;
}

std::optional<CubeRoute> Router::Route(const pb::Cuboid& cuboid, double most_share) const {
  const std::optional<pb::Form> form = FormOf(table_.schema(), cuboid);
  return form && !form->counts_entities() ? Route(*form, most_share) : std::nullopt;
}

std::optional<CubeRoute> Router::Route(const pb::Form& form, double most_share) const {
  std::optional<CubeRoute> best;
  for (std::uint32_t index = 0; const pb::CubeGroup& group : table_.layout().groups()) {
    CubeRoute route{.fragment = group.fragment(), .group = index++};
    const std::optional<double> cells = CellsFor(group, form.levels());
    const auto files = cells ? files_.find(group.fragment()) : files_.end();
    if (files == files_.end()) continue;
    for (const double in_file : files->second) route.cells += std::min(in_file, *cells);
    if (!best || route.cells < best->cells) best = route;
  }
  if (const pb::LearnedCuboid* learned = Smallest(form.levels(), form.states())) {
    const std::vector<double>& files = files_.at(learned->fragment());
    const double cells = static_cast<double>(learned->cells()) *
                         std::ranges::fold_left(files, 0.0, std::plus()) / std::ranges::max(files);
    if (!best || cells < best->cells) {
      best = {.fragment = learned->fragment(), .group = learned->id(), .cells = cells};
    }
  }
  if (best && ReadShare(best->cells, static_cast<double>(facts_)) > most_share) return std::nullopt;
  return best;
}

}  // namespace shellcube::cube
